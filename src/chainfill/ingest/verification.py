"""Compares stored events with a second reading of the chain: another endpoint's logs, or block receipts."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator, Sequence
from contextlib import aclosing
from dataclasses import dataclass, field, replace
from typing import Any, Literal, NamedTuple

import numpy as np

from chainfill.ingest.sources.get_logs.merge_memory import MergeBudget
from chainfill.ingest.sources.get_logs.planner import FetchHint
from chainfill.ingest.sources.get_logs.range_fetcher import FetchedRange, RangeFetcher
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Matcher
from chainfill.rpc.block_query import fetch_receipt_logs
from chainfill.rpc.client import BlockHeader, ChainClient
from chainfill.rpc.endpoints.unconfirmed_ranges import BlockRange
from chainfill.rpc.errors import RpcError
from chainfill.rpc.request_context import wait_before_retry

CONCURRENT_RANGE_COUNT = 8
RECEIPT_WINDOW_BLOCKS = 32
MAX_RECEIPT_ATTEMPTS = 12
MAX_LISTED_DIFFERENCES = 100
MAX_REPAIR_GAP = 1_000
_FIELDS = ("block_hash", "transaction_hash", "address", "topics", "data", "block_timestamp")


class Difference(NamedTuple):
    block_number: int
    transaction_index: int
    log_index: int
    kind: Literal["missing", "unexpected", "different"]
    transaction_hash: bytes
    address: bytes
    fields: tuple[str, ...] = ()


@dataclass
class VerificationReport:
    block_count: int = 0
    event_count: int = 0
    difference_count: int = 0
    differences: list[Difference] = field(default_factory=list)
    """The lowest `MAX_LISTED_DIFFERENCES`."""
    different_blocks: set[int] = field(default_factory=set)

    def list_repair_ranges(self) -> list[BlockRange]:
        ranges: list[BlockRange] = []
        for block in sorted(self.different_blocks):
            is_near = ranges and block - ranges[-1][1] <= MAX_REPAIR_GAP
            ranges.append((ranges.pop()[0] if is_near else block, block))
        return ranges


class Verifier:
    """`matcher` starts with the stored children, and gains those that only the reference announces."""

    def __init__(
        self,
        client: ChainClient,
        matcher: Matcher,
        head_block: int,
        read_stored_logs: Callable[[int, int], Awaitable[LogBatch]],
    ) -> None:
        self.report = VerificationReport()
        self._client = client
        self._matcher = matcher
        self._head_block = head_block
        self._read_stored_logs = read_stored_logs
        self._sources = matcher.definition.sources
        self._source_mask = (1 << len(self._sources)) - 1
        self._hint: FetchHint | None = None
        self._merge_budget = MergeBudget()

    async def compare_with_logs(self, ranges: Sequence[BlockRange]) -> None:
        async def add_children(fetched: FetchedRange) -> None:
            self._add_children(fetched.logs)

        async def compare(fetched: FetchedRange) -> None:
            await self._compare(fetched.logs, fetched.first_block, fetched.last_block)

        parts = list(_split_ranges(ranges, self._matcher.definition.chunk_size))
        for depth in sorted({source.depth for source in self._sources if source.factories}):
            rules = (rule for source in self._sources if source.depth == depth for rule in source.factories)
            parent_mask = sum({1 << rule.parent_index for rule in rules})
            await _run_concurrently(self._fetch(part, parent_mask, True, add_children) for part in parts)
        await _run_concurrently(self._fetch(part, self._source_mask, False, compare) for part in parts)

    async def compare_with_receipts(self, ranges: Sequence[BlockRange]) -> None:
        for first_block, last_block in _split_ranges(ranges, RECEIPT_WINDOW_BLOCKS):
            headers = await self._client.get_finalized_headers(range(first_block, last_block + 1))
            logs = LogBatch.concatenate(await asyncio.gather(*map(self._fetch_receipts, headers)))
            for _ in range(max(source.depth for source in self._sources)):
                self._add_children(logs)
            await self._compare(
                logs.select(self._matcher.match(logs, self._source_mask)), first_block, last_block
            )

    async def _fetch(
        self,
        blocks: BlockRange,
        source_mask: int,
        creation_only: bool,
        consume: Callable[[FetchedRange], Awaitable[None]],
    ) -> None:
        fetcher = RangeFetcher(
            self._client,
            self._matcher,
            source_mask,
            0,
            *blocks,
            self._head_block,
            self._hint,
            creation_only=creation_only,
            merge_budget=self._merge_budget,
        )
        async with aclosing(aiter(fetcher)) as fetched_ranges:
            async for fetched in fetched_ranges:
                self._hint = fetcher.hint
                await consume(fetched)

    async def _fetch_receipts(self, header: BlockHeader) -> LogBatch:
        endpoint_count = len(self._client.chain.endpoints)
        for attempt in range(MAX_RECEIPT_ATTEMPTS):
            client = self._client.select_endpoint((header.number + attempt) % endpoint_count, header.number)
            try:
                logs = await fetch_receipt_logs(client, header)
            except RpcError as error:
                failure = error
                await wait_before_retry(attempt)
                continue
            if logs is not None:
                logs.block_timestamp[:] = header.timestamp
                return logs
            failure = client.build_error(f"it has no receipts for block {header.number}")
        raise failure

    def _add_children(self, logs: LogBatch) -> None:
        _, children = self._matcher.find_children(logs, self._source_mask)
        for index in np.unique(children.source_index).tolist():
            own = children.take(children.source_index == index)
            self._matcher.child_sets[self._sources[index].fingerprint].add(own.address, own.block_number)

    async def _compare(self, reference: LogBatch, first_block: int, last_block: int) -> None:
        stored = await self._read_stored_logs(first_block, last_block)
        differences = compare_logs(stored, reference, self._matcher.definition.block_timestamps)
        report = self.report
        report.block_count += last_block - first_block + 1
        report.event_count += len(reference)
        report.difference_count += len(differences)
        report.differences = sorted(report.differences + differences)[:MAX_LISTED_DIFFERENCES]
        report.different_blocks.update(difference.block_number for difference in differences)


def compare_logs(stored: LogBatch, reference: LogBatch, has_timestamps: bool) -> list[Difference]:
    """Both batches are sorted. `missing` means that only `reference` has the log."""
    if _clear_labels(stored, has_timestamps) == _clear_labels(reference, has_timestamps):
        return []
    stored_rows, reference_rows = _index_rows(stored, has_timestamps), _index_rows(reference, has_timestamps)
    differences = []
    for key in sorted(stored_rows.keys() | reference_rows.keys()):
        if key not in stored_rows:
            differences.append(Difference(*key, "missing", *reference_rows[key][1:3]))
        elif key not in reference_rows:
            differences.append(Difference(*key, "unexpected", *stored_rows[key][1:3]))
        elif stored_rows[key] != reference_rows[key]:
            values = zip(_FIELDS, stored_rows[key], reference_rows[key], strict=True)
            fields = tuple(name for name, left, right in values if left != right)
            differences.append(Difference(*key, "different", *reference_rows[key][1:3], fields))
    return differences


def draw_sample(
    first_block: int, last_block: int, range_count: int, block_count: int, seed: int | None
) -> list[BlockRange]:
    """Draw up to `range_count` disjoint ranges of `block_count` blocks, in ascending order."""
    starts = range(first_block, last_block + 1, block_count)
    chosen = random.Random(seed).sample(starts, min(range_count, len(starts)))
    return [(start, min(start + block_count - 1, last_block)) for start in sorted(chosen)]


def _clear_labels(logs: LogBatch, has_timestamps: bool) -> LogBatch:
    return replace(
        logs,
        source_mask=np.zeros_like(logs.source_mask),
        block_timestamp=logs.block_timestamp * has_timestamps,
    )


def _index_rows(
    logs: LogBatch, has_timestamps: bool
) -> dict[tuple[int, int, int], tuple[bytes, bytes, bytes, Any, bytes, int]]:
    keys = zip(
        logs.block_number.tolist(), logs.transaction_index.tolist(), logs.log_index.tolist(), strict=True
    )
    return {
        key: (
            logs.block_hash[row].tobytes(),
            logs.transaction_hash[row].tobytes(),
            logs.address[row].tobytes(),
            logs.get_topics(row),
            logs.get_data(row),
            int(logs.block_timestamp[row]) * has_timestamps,
        )
        for row, key in enumerate(keys)
    }


def _split_ranges(ranges: Iterable[BlockRange], block_count: int) -> Iterator[BlockRange]:
    for first_block, last_block in ranges:
        for start in range(first_block, last_block + 1, block_count):
            yield start, min(start + block_count - 1, last_block)


async def _run_concurrently(coroutines: Iterator[Coroutine[Any, Any, None]]) -> None:
    async def drain() -> None:
        for coroutine in coroutines:
            await coroutine

    async with asyncio.TaskGroup() as group:
        for _ in range(CONCURRENT_RANGE_COUNT):
            group.create_task(drain())
