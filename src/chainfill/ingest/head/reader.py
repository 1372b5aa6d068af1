"""The complete logs of new blocks, for the head follower and for repairs of unfinalized blocks."""

import math
from collections.abc import Sequence
from functools import partial

from chainfill.ingest.blocks.block_query import has_system_logs
from chainfill.ingest.head.fallback import HeadFallback
from chainfill.ingest.head.head_audit import HeadAudit
from chainfill.ingest.head.log_queries import HeadLogReader
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import ChainClient
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import LogFilter


class HeadReader:
    def __init__(self, client: ChainClient) -> None:
        self._clients = [client.get_head_client(index) for index in range(len(client.chain.endpoints))]
        self._log_readers = [HeadLogReader(item) for item in self._clients]
        self._fallback = HeadFallback(self._clients)
        self._audits = [
            HeadAudit(item, reader.report_truncation, client.transport.start_background_task)
            for item, reader in zip(self._clients, self._log_readers, strict=True)
        ]

    def start_due_checks(self, endpoint_index: int) -> None:
        self._audits[endpoint_index].start_due_checks()

    async def fetch_logs(
        self,
        headers: Sequence[BlockHeader],
        log_filter: LogFilter,
        endpoint_index: int,
        max_log_count: float = math.inf,
    ) -> LogBatch:
        """Return all logs of consecutive blocks, sorted and with timestamps. Fails past `max_log_count`."""
        read_logs = partial(self._read_logs, headers, log_filter, max_log_count)
        return await self._fallback.fetch_logs(endpoint_index, headers, read_logs)

    async def _read_logs(
        self, headers: Sequence[BlockHeader], log_filter: LogFilter, max_log_count: float, endpoint_index: int
    ) -> LogBatch:
        client, audit = self._clients[endpoint_index], self._audits[endpoint_index]
        audit.start_due_checks(has_new_blocks=True)
        findings = None
        while findings != (findings := (client.limits.audit.workaround, client.has_system_logs)):
            checked = await self._log_readers[endpoint_index].fetch_logs(headers, log_filter, max_log_count)
            client.has_system_logs |= has_system_logs(checked.logs, headers)
        audit.record_blocks(headers, log_filter, checked)
        return checked.logs
