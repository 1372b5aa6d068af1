"""The `eth_getLogs` call beside the receipts of new blocks, and what it adds to them.

For proven blocks it can only add logs of other transactions, show a stale bloom, and decide the numbering, so
that it is the backfill's. No chain id rules those out, so it is always sent. Where it is the only evidence of
some logs, the `CheckedQueries` replace it.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import Sequence

import numpy as np
from msgspec import structs

from chainfill.ingest.blocks.block_logs import is_filter_allowed, renumber_receipt_logs
from chainfill.ingest.blocks.block_query import check_block_hash_support, has_omitted_logs, has_system_logs
from chainfill.ingest.head.empty_responses import EmptyResponses
from chainfill.ingest.head.evidence import get_transaction_keys
from chainfill.ingest.head.log_queries import CheckedQueries, QueriedLogs
from chainfill.ingest.head.plain_queries import query_blocks
from chainfill.ingest.head.reads import BlockRead, HeadRequest
from chainfill.model.logs import LogBatch
from chainfill.model.logs.content import have_equal_rows
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.observations import ObservedProfile
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_comparison import find_renumbered, match_any_hash, match_logs, merge_responses
from chainfill.rpc.log_filter import UNFILTERED
from chainfill.runtime.offloading import run_kernels
from chainfill.runtime.tasks import discard_task
from chainfill.verification.verdicts import Proven

OUTAGE_SECONDS = 30.0
"""Proven blocks are served without `eth_getLogs` only once it has been failing for this long."""
OPTIONAL_QUERY_SECONDS = 1.5
"""For how long, beyond two round trips, they wait for it from then on."""


class BlockQueries:
    """Of one endpoint."""

    def __init__(self, client: EndpointClient) -> None:
        self.has_receipts = True
        """As of the last block that needed them."""
        self._client = client
        self._checked = CheckedQueries(client)
        self._empty_responses = EmptyResponses()
        self._has_compared_numbering = False
        self._outage_start_time = math.inf
        """Of the first query since the last one that was answered."""
        self._has_other_numbering = False
        """The receipts and `eth_getLogs` have numbered a block differently."""

    async def query_logs(self, read: BlockRead, receipts: asyncio.Task[None]) -> None:
        """Send `eth_getLogs` where the receipts may lack logs. Raises `RpcError`."""
        client, request, profile = self._client, read.request, read.profile
        needs_checks = client.has_system_logs or not self.has_receipts
        is_optional = profile.receipt_encoding is not None and not self._has_other_numbering
        if needs_checks or client.limits.admission.workaround.reads_blocks:
            return await self.query_with_checks(read)
        if request.log_filter.addresses is None and not is_filter_allowed(client, UNFILTERED):
            return None
        self._outage_start_time = min(self._outage_start_time, time.monotonic())
        outage_time = self._outage_start_time + OUTAGE_SECONDS
        query = asyncio.create_task(self._query_without_checks(request))
        try:
            if is_optional:
                await asyncio.wait([query, receipts], return_when=asyncio.FIRST_COMPLETED)
                if not query.done():
                    timeout = max(OPTIONAL_QUERY_SECONDS + 2 * client.latency, outage_time - time.monotonic())
                    await asyncio.wait([query], timeout=timeout)
            logs = await query if query.done() or not is_optional else None
        finally:
            discard_task(query)
        if logs is not None:
            read.queried = QueriedLogs(logs, is_checked=False)
        elif is_optional and time.monotonic() >= outage_time:
            read.has_failed_query = True
            return None
        else:
            await self.query_with_checks(read)
        self._outage_start_time = math.inf
        return None

    async def repeat_short_query(self, read: BlockRead) -> None:
        """Replace an unchecked response that may lack logs outside the receipts. Raises `RpcError`."""
        client, request, queried = self._client, read.request, read.queried
        if queried is None or queried.is_checked:
            return
        witness_block = max((number for number, block in read.blocks.items() if block.logs), default=-1)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(OPTIONAL_QUERY_SECONDS + 4 * client.latency):
                for repeat_count in itertools.count():
                    last_block = int(queried.logs.block_number.max(initial=-1))
                    if client.has_system_logs or not self._empty_responses.needs_repeat(
                        last_block, witness_block, repeat_count, has_omitted_logs(client)
                    ):
                        break
                    queried.logs = await self._query_without_checks(request) or queried.logs
        # A concurrent read may have found the first such log.
        client.has_system_logs |= has_system_logs(queried.logs, request.headers)
        if client.has_system_logs:
            await self.query_with_checks(read)
        else:
            read.has_failed_query = self._empty_responses.is_in_doubt and not queried.logs

    async def query_with_checks(self, read: BlockRead) -> None:
        client, request = self._client, read.request
        while read.queried is None or not read.queried.is_checked:
            findings = client.limits.admission.workaround, client.has_system_logs
            queried = await self._checked.fetch_logs(
                request.headers, request.log_filter, request.max_log_count
            )
            client.has_system_logs |= has_system_logs(queried.logs, request.headers)
            if findings == (client.limits.admission.workaround, client.has_system_logs):
                read.queried, read.has_failed_query = queried, False

    async def merge_logs(self, read: BlockRead) -> tuple[LogBatch, bool]:
        """Return the logs of the receipts and of the query, and whether a later query may show more."""
        blocks, client = read.blocks.values(), self._client
        batches = [block.logs for block in blocks]
        byte_count = sum(batch.nbytes for batch in batches)
        reason = read.explain_unproven()
        may_gain_logs = read.has_failed_query
        if read.queried is None:
            logs = await run_kernels(byte_count, LogBatch.concatenate, batches)
        elif await run_kernels(byte_count, _is_concatenation, read.queried.logs, batches):
            logs = read.queried.logs
            self._has_compared_numbering |= bool(logs)
        else:
            logs = LogBatch.concatenate(batches)
            queried = self._drop_disproved_logs(read, read.queried.logs, logs)
            matches = match_any_hash(logs, queried)
            is_partial = bool((matches < 0).any())
            if logs and not is_partial:
                self._has_compared_numbering = True
                self._has_other_numbering |= bool(len(find_renumbered(logs, queried, matches)))
            may_gain_logs |= is_partial
            logs = merge_responses(queried, logs)
            if is_partial and (reason or self._has_other_numbering or not self._has_compared_numbering):
                logs = await self._renumber_added_logs(read.request, queried, logs)
        return logs, may_gain_logs or client.has_system_logs

    async def _query_without_checks(self, request: HeadRequest) -> LogBatch | None:
        with contextlib.suppress(RpcError):
            await check_block_hash_support(self._client)
            return await query_blocks(self._client, request.headers, request.log_filter)
        return None

    def _drop_disproved_logs(self, read: BlockRead, queried: LogBatch, receipt_logs: LogBatch) -> LogBatch:
        """A root has all logs of its transactions. Any other log of its block shows logs outside the root."""
        is_kept = np.ones(len(queried), np.bool_)
        has_content = match_any_hash(queried, receipt_logs) >= 0
        for row in np.flatnonzero(match_logs(queried, receipt_logs) < 0).tolist():
            block = read.blocks.get(queried.block_number.item(row))
            if block is not None and isinstance(block.verdict, Proven):
                # The receipt of a system transaction may lack its logs, and no root shows that.
                keys = block.transaction_keys if read.profile.has_logs_outside_root else block.receipt_keys
                is_covered = has_content[row] or get_transaction_keys(queried)[row] in keys
                is_kept[row] = not is_covered
                if is_kept[row] and not read.profile.has_logs_outside_root:
                    read.profile = structs.replace(read.profile, has_logs_outside_root=True)
                    self._client.has_system_logs = True
                    self._client.report(ObservedProfile(read.profile))
        return queried if is_kept.all() else queried.take(is_kept)

    async def _renumber_added_logs(
        self, request: HeadRequest, queried: LogBatch, merged: LogBatch
    ) -> LogBatch:
        async def renumber_block(header: BlockHeader) -> LogBatch:
            logs = merged.slice_blocks(header.number, header.number)
            if len(logs) > len(queried.slice_blocks(header.number, header.number)):
                with contextlib.suppress(RpcError):
                    renumbered = await renumber_receipt_logs(self._client, header, request.log_filter, logs)
                    return renumbered if len(renumbered) == len(logs) else logs
            return logs

        return LogBatch.concatenate(await asyncio.gather(*map(renumber_block, request.headers)))


def _is_concatenation(logs: LogBatch, batches: Sequence[LogBatch]) -> bool:
    """Tell whether `logs` has just the rows of `batches`, at the same positions. Timestamps may differ."""
    start = 0
    for batch in filter(None, batches):
        part, start = logs.slice(start, start + len(batch)), start + len(batch)
        if not have_equal_rows(part, batch):
            return False
    return start == len(logs)
