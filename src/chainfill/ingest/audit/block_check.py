"""Reads finalized blocks one by one, by the routes that need no range query.

Samples miss a fault of few blocks. See journal/bug-faults-between-samples.md.
"""

import asyncio
from collections.abc import Sequence

from chainfill.ingest.audit.bisection import bisect_boundary
from chainfill.ingest.audit.diagnosis import diagnose_omission
from chainfill.ingest.audit.reader import AuditReader, SampledHeader, merge_copies
from chainfill.ingest.audit.sampling import Query
from chainfill.ingest.audit.verdicts import BlockReading, Verdict
from chainfill.model.config.model import Source
from chainfill.model.logs import LogBatch
from chainfill.model.matching import ChildSet
from chainfill.rpc.calls import Call
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.endpoints.audit_findings import Omission
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.headers import BLOOM_BYTES
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, build_head_filter, compute_bloom_bits
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log
from chainfill.rpc.request_context import wait_before_retry

ATTEMPT_COUNT = 4
CONCURRENT_RECEIPT_COUNT = 8
DIAGNOSED_BLOCK_COUNT = 256
MAX_BLOOM_ADDRESS_COUNT = 1_000
MAX_FALSE_MATCH_PROBABILITY = 1e-7

CheckedBlock = tuple[SampledHeader, BlockReading]


class BlockReader:
    def __init__(self, client: EndpointClient, sources: Sequence[Source]) -> None:
        self.client = client
        self._head_filter = build_head_filter(sources)
        self.reader = AuditReader(client, self._head_filter)
        self._receipt_slots = asyncio.Semaphore(CONCURRENT_RECEIPT_COUNT)

    async def read_blocks(self, numbers: Sequence[int]) -> dict[int, CheckedBlock]:
        """Return by number those whose header the endpoint serves, with the logs that its routes show."""
        blocks: dict[int, CheckedBlock] = {}
        for attempt in range(ATTEMPT_COUNT):
            await wait_before_retry(4 * attempt)
            headers = await self.reader.read_headers(numbers)
            results = await self._query_blocks(headers)
            readings = await asyncio.gather(*map(self._add_receipts, headers, results))
            numbers = [number for number in numbers if number not in {item.header.number for item in headers}]
            for sampled, logs, reading in zip(headers, results, readings, strict=True):
                blocks[sampled.header.number] = sampled, reading
                if logs is None and not reading.is_whole:
                    numbers.append(sampled.header.number)
            if not numbers:
                break
        return blocks

    async def has_header(self, number: int) -> bool:
        """Also if the chain skips `number`, but not the few numbers before it."""
        for block in range(number, -1, -1)[: 4 * ATTEMPT_COUNT]:
            if await self.reader.read_headers([block]):
                return True
        return False

    async def find_first_header(self, blocks: range) -> int:
        """The endpoint lacks the header of the first of `blocks`, and has that of the last."""
        return await bisect_boundary(blocks[-1], blocks.start, self.has_header)

    async def is_pruned(self, sampled: SampledHeader, lowest_row: LogBatch) -> bool:
        """Whether the endpoint lacks logs of a block, and did so when `lowest_row` of the source was saved.

        Pruning removes the oldest logs first, so a node that has pruned since then lacks the oldest one
        that it has served. A node that refuses a pruned block has not served it as empty.
        """
        number, known = sampled.header.number, self.client.limits.lowest_reference_log
        query = Query(self._choose_filter() or UNFILTERED, range(number, number + 1))
        if (failure := (await self.reader.send_query(query)).failure) and failure.outcome is Outcome.PRUNED:
            return False
        known = known or self.client.limits.highest_reference_log
        known_blocks = [*lowest_row.block_number.tolist(), *([known.block_number] if known else [])]
        for control in await self.reader.read_headers(sorted(known_blocks)[:1]):
            reading = await self.reader.read_block(control, LogBatch.empty())
            # A gateway may send null for a method that it lacks, and a node may index only recent receipts.
            calls = [Call("eth_getTransactionReceipt", (value,)) for value in control.transaction_hashes[:1]]
            has_receipt = any(result.value for result in await self.client.call(calls, is_conclusive))
            if has_receipt and self.reader.judge_block(reading) is Verdict.COMPLETE:
                return await self.reader.judge_repeatedly(sampled, LogBatch.empty()) is Verdict.PRUNED
        return False

    async def diagnose_missing_logs(self, missing: LogBatch, first_block: int) -> Omission | None:
        """Return why the endpoint's range queries omit `missing`, which are of one block, if they do."""
        log, limits = build_reference_log(missing, 0), self.client.limits
        workaround = limits.audit.workaround
        width = min(DIAGNOSED_BLOCK_COUNT, limits.max_range or DIAGNOSED_BLOCK_COUNT)
        start = max(first_block, limits.history_start, log.block_number - width // 2)
        blocks = range(start, max(log.block_number, min(start + width - 1, limits.lowest_head)) + 1)
        missing = missing.take(build_reference_filter(log).match(missing))
        parts = [part for part in self._head_filter.partition(limits) if part.match(missing).all()]
        for log_filter in () if workaround.reads_blocks else (build_reference_filter(log), *parts):
            query = Query(
                log_filter.apply_workaround(workaround), workaround.clip_range(blocks, log.block_number)
            )
            # The range is not proven, so a hidden cap may explain the response.
            if omission := await diagnose_omission(self.reader, query, missing, missing, is_proven=False):
                return omission
        return None

    def _choose_filter(self) -> LogFilter | None:
        """Return one filter for all sources that the endpoint accepts."""
        limits = self.client.limits
        log_filter = self._head_filter.apply_workaround(limits.audit.workaround)
        for item in log_filter, LogFilter(log_filter.topics, None), UNFILTERED:
            if not (item.exceeds(limits) or (item.addresses is None and limits.requires_address)):
                return item
        return None

    async def _query_blocks(self, headers: Sequence[SampledHeader]) -> list[LogBatch | None]:
        """Ask by hash, since some nodes show system logs in no other way. None stands for a failure."""
        if (log_filter := self._choose_filter()) is None:
            return [LogBatch.empty()] * len(headers)
        calls = [log_filter.build_block_call(sampled.header.hash) for sampled in headers]
        results = [result.logs for result in await self.client.call(calls, is_conclusive)]
        numbers = [sampled.header.number for sampled in headers]
        # A backend may refuse or ignore the hash.
        indexes = [
            index
            for index, logs in enumerate(results)
            if logs is None or (logs.block_number != numbers[index]).any()
        ]
        calls = [log_filter.build_range_call(numbers[index], numbers[index]) for index in indexes]
        for index, result in zip(indexes, await self.client.call(calls, is_conclusive), strict=True):
            results[index] = result.logs
        return [
            logs and merge_copies(logs.take(logs.block_number == number))
            for logs, number in zip(results, numbers, strict=True)
        ]

    async def _add_receipts(self, sampled: SampledHeader, logs: LogBatch | None) -> BlockReading:
        header, logs = sampled.header, logs or LogBatch.empty()
        if header.logs_bloom is None:
            may_match = header.has_transactions
        else:
            may_match = self._head_filter.may_match_bloom(header.logs_bloom)
        if may_match:
            async with self._receipt_slots:
                reading = await self.reader.read_block(sampled, logs)
                if (
                    reading.receipt_logs is None
                    or reading.lacks_block_receipts
                    or reading.lacks_transaction_receipt
                ):
                    return await self.reader.add_all_receipts(reading, sampled.transaction_hashes)
                return reading
        return BlockReading(header, logs, is_whole=False)


def estimate_false_matches(bloom: int, value_count: int) -> float:
    """Return how many of `value_count` values are expected to be in `bloom` by chance."""
    return value_count * (bloom.bit_count() / (8 * BLOOM_BYTES)) ** 3


def has_source_bloom(reading: BlockReading, source: Source, children: ChildSet | None) -> bool:
    """Whether the bloom has an event and an address of `source`, by no chance and by no log of `reading`."""
    bloom = int.from_bytes(reading.header.logs_bloom or b"")
    number, addresses = reading.header.number, list(source.addresses)
    if children is not None and children.count_children(number) <= MAX_BLOOM_ADDRESS_COUNT:
        addresses += map(bytes, children.get_addresses(number))
    topics = [event.topic0 for event in source.events if not event.anonymous]
    probability, unexplained_bits = 1.0, 0
    for values in (topics,) if source.matches_any_address else (topics, addresses[:MAX_BLOOM_ADDRESS_COUNT]):
        matches = [bits for bits in map(compute_bloom_bits, values) if not bits & ~bloom]
        if not matches:
            return False
        probability *= estimate_false_matches(bloom, len(values))
        unexplained_bits = max(bits & ~reading.rebuilt_bloom for bits in matches)
    return bool(unexplained_bits) and probability <= MAX_FALSE_MATCH_PROBABILITY
