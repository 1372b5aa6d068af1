"""Samples a range block by block, where the endpoint answers no query without a filter."""

import asyncio
import math
import random

from chainfill.ingest.audit.block_check import (
    MAX_BLOOM_ADDRESS_COUNT,
    MAX_FALSE_MATCH_PROBABILITY,
    estimate_false_matches,
)
from chainfill.ingest.audit.index_lag import has_any_receipts, may_have_events
from chainfill.ingest.audit.reader import (
    REGION_BATCH_SIZE,
    WINDOW_LOG_COUNT,
    AuditReader,
    SampledHeader,
    unite_logs,
)
from chainfill.ingest.audit.sampling import STRATUM_COUNT, Query, divide_blocks
from chainfill.model.logs import LogBatch
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import LogFilter, compute_bloom_bits, pack_addresses

MAX_HEADER_COUNT = 256
MAX_READ_BLOCK_COUNT = 8
MAX_RECEIPT_COUNT = 64
"""All three are for each stratum. The last applies only without `eth_getBlockReceipts`."""


class BlockSample:
    def __init__(self, reader: AuditReader, query: Query, served_logs: LogBatch) -> None:
        self._reader = reader
        self._query = query
        self._served_logs = served_logs
        addresses = query.log_filter.addresses
        self._addresses = [] if addresses is None else list(map(bytes, addresses[:MAX_BLOOM_ADDRESS_COUNT]))
        self._lacks_headers = False
        self._unexplained_count = 0
        """The blocks whose bloom has one of `_addresses`, although no route shows a log of it."""
        self._expected_unexplained_count = 0.0

    async def is_inconclusive(self) -> bool:
        """Whether the sample's headers are unavailable, or show logs that no route has returned."""
        count = self._unexplained_count
        probability = self._expected_unexplained_count**count / math.factorial(count)
        if self._lacks_headers or probability > MAX_FALSE_MATCH_PROBABILITY:
            return self._lacks_headers
        # On some chains a failed transaction has bloom bits and no receipt, while the others have receipts.
        return not await has_any_receipts(self._reader.client, self._query, self._served_logs)

    async def read_logs(self) -> LogBatch:
        strata = divide_blocks(self._query.blocks, STRATUM_COUNT)
        return LogBatch.concatenate(await asyncio.gather(*map(self._read_stratum, strata)))

    async def _read_stratum(self, blocks: range) -> LogBatch:
        reader, logs, receipt_count = self._reader, LogBatch.empty(), 0
        headers = await self._choose_blocks(blocks)
        readings = await asyncio.gather(*(reader.read_block(sampled, logs) for sampled in headers))
        for sampled, reading in zip(headers, readings, strict=True):
            block_logs = reading.logs
            if reading.receipt_logs is None and not reading.has_exact_bloom:
                if receipt_count < MAX_RECEIPT_COUNT:
                    receipt_count += len(sampled.transaction_hashes)
                    block_logs = (await reader.add_all_receipts(reading, sampled.transaction_hashes)).logs
                if reading.has_unexplained_transaction and not block_logs:
                    block_logs = await self._explain_bloom(sampled.header)
            logs = unite_logs(logs, block_logs)
        return logs

    async def _choose_blocks(self, blocks: range) -> list[SampledHeader]:
        """Read as many headers as a window would have blocks. Prefer the blocks that seem to lack a log."""
        numbers = random.sample(blocks, min(len(blocks), MAX_HEADER_COUNT))
        matches: list[SampledHeader] = []
        suspects: list[SampledHeader] = []
        # The blocks of a busy contract say nothing about the filter's other addresses.
        counted, transaction_count = suspects if len(self._addresses) > 1 else matches, 0
        while numbers and len(counted) < MAX_READ_BLOCK_COUNT and transaction_count < WINDOW_LOG_COUNT:
            batch, numbers = sorted(numbers[:REGION_BATCH_SIZE]), numbers[REGION_BATCH_SIZE:]
            for sampled in await self._read_headers(batch):
                transaction_count += len(sampled.transaction_hashes)
                bloom = int.from_bytes(sampled.header.logs_bloom or b"")
                self._expected_unexplained_count += estimate_false_matches(bloom, len(self._addresses))
                if may_have_events(sampled.header, self._query.log_filter):
                    matches.append(sampled)
                    if self._is_suspect(sampled.header):
                        suspects.append(sampled)
        return sorted(matches, key=lambda sampled: sampled not in suspects)[:MAX_READ_BLOCK_COUNT]

    def _is_suspect(self, header: BlockHeader) -> bool:
        served_logs = self._served_logs.slice_blocks(header.number, header.number)
        return not served_logs or bool(self._list_unserved_addresses(header))

    def _list_unserved_addresses(self, header: BlockHeader) -> list[bytes]:
        """Return the addresses that the bloom has, but no served log of the block."""
        bloom = int.from_bytes(header.logs_bloom or b"")
        served = set(map(bytes, self._served_logs.slice_blocks(header.number, header.number).address))
        return [
            address
            for address in self._addresses
            if not (compute_bloom_bits(address) & ~bloom or address in served)
        ]

    async def _read_headers(self, numbers: list[int]) -> list[SampledHeader]:
        if self._lacks_headers:
            return []
        if headers := await self._reader.read_headers(numbers):
            return headers
        try:
            # Unlike `read_headers`, this tells a failure from headers that are pruned or skipped.
            resolved = await self._reader.client.get_headers(numbers, raises_if_pruned=False)
        except RpcError:
            self._lacks_headers = True
            return []
        return [SampledHeader(header, []) for header in resolved if header and not header.is_skipped]

    async def _explain_bloom(self, header: BlockHeader) -> LogBatch:
        """Return the logs of the addresses in the bloom, which may be of undeclared events."""
        if not (addresses := self._list_unserved_addresses(header)):
            return LogBatch.empty()
        query = Query(LogFilter(None, pack_addresses(addresses)), range(header.number, header.number + 1))
        result = await self._reader.send_query(query)
        self._unexplained_count += not (result.logs or result.invalid_log_count)
        return result.logs or LogBatch.empty()
