"""Compares stored events with a second reading of the chain: another endpoint's logs, or block receipts."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator, Mapping, Sequence
from contextlib import aclosing
from dataclasses import dataclass, field, replace
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.ingest.log_source import FetchedRange
from chainfill.ingest.sources.get_logs.merge_memory import MergeBudget
from chainfill.ingest.sources.get_logs.planner import FetchHint
from chainfill.ingest.sources.get_logs.range_fetcher import RangeFetcher
from chainfill.ingest.sources.receipts.source import ReceiptsSource
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.logs import LogBatch
from chainfill.model.logs.block_timestamps import BlockTimestamps
from chainfill.model.matching import ChildSet, Matcher
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoints.unconfirmed_ranges import BlockRange
from chainfill.rpc.log_comparison import find_renumbered, match_logs

CONCURRENT_RANGE_COUNT = 8
MAX_LISTED_DIFFERENCES = 100
MAX_REPAIR_GAP = 1_000

DifferenceKind = Literal["missing", "unexpected", "duplicate", "different"]


class Difference(NamedTuple):
    block_number: int
    transaction_index: int
    log_index: int
    kind: DifferenceKind
    transaction_hash: bytes
    address: bytes
    fields: tuple[str, ...] = ()


class ChildDifference(NamedTuple):
    block_number: int
    """Of its first creation."""
    kind: DifferenceKind
    source: str
    address: bytes


@dataclass
class VerificationReport:
    block_count: int = 0
    proven_block_count: int | None = None
    """Those whose reference is proven complete. None unless it is receipts."""
    event_count: int = 0
    difference_count: int = 0
    renumbered_count: int = 0
    """Events to which the reference gives another position. They are no differences."""
    differences: list[Difference] = field(default_factory=list)
    """The lowest `MAX_LISTED_DIFFERENCES`."""
    child_differences: list[ChildDifference] = field(default_factory=list)
    """The same of the children, in blocks whose events are right."""
    different_blocks: set[int] = field(default_factory=set)

    def list_repair_ranges(self) -> list[BlockRange]:
        ranges: list[BlockRange] = []
        for block in sorted(self.different_blocks):
            is_near = ranges and block - ranges[-1][1] <= MAX_REPAIR_GAP
            ranges.append((ranges.pop()[0] if is_near else block, block))
        return ranges


class Verifier:
    """`matcher` starts with the stored children of the unchecked blocks, and gains those of the reference."""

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
        """Receipts that fail their root are never compared: the source waits for right ones."""
        mask = self._source_mask
        child_mask = sum(1 << index for index, source in enumerate(self._sources) if source.factories)
        self.report.proven_block_count = 0
        for blocks in ranges:
            source = ReceiptsSource(
                self._client, self._matcher, mask, child_mask, *blocks, required_level=None
            )
            async with aclosing(aiter(source)) as fetched_ranges:
                async for fetched in fetched_ranges:
                    logs, first_block, last_block = fetched.logs, fetched.first_block, fetched.last_block
                    for _ in range(max(source.depth for source in self._sources)):
                        self._add_children(logs)
                    await self._compare(logs.select(self._matcher.match(logs, mask)), first_block, last_block)
                    if fetched.level is AssuranceLevel.PROVEN:
                        self.report.proven_block_count += last_block - first_block + 1

    def compare_children(self, stored: Mapping[str, ChildSet], ranges: Sequence[BlockRange]) -> None:
        """Call it last. Children are fetched apart from their creation events, so only they may be wrong."""
        report, differences = self.report, []
        for source in (source for source in self._sources if source.factories):
            expected, actual = (
                _list_creations(child_sets[source.fingerprint], ranges)
                for child_sets in (self._matcher.child_sets, stored)
            )
            differences += [
                ChildDifference(
                    block, "missing" if (block, address) in expected else "unexpected", source.name, address
                )
                for block, address in expected ^ actual
                if block not in report.different_blocks
            ]
        report.difference_count += len(differences)
        report.child_differences = sorted(differences)[:MAX_LISTED_DIFFERENCES]
        report.different_blocks.update(difference.block_number for difference in differences)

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

    def _add_children(self, logs: LogBatch) -> None:
        _, children = self._matcher.find_children(logs, self._source_mask)
        for index in np.unique(children.source_index).tolist():
            own = children.take(children.source_index == index)
            self._matcher.child_sets[self._sources[index].fingerprint].add(own.address, own.block_number)

    async def _fill_timestamps(self, logs: LogBatch) -> LogBatch:
        """`blockTimestamp` is optional in a log."""
        if not (is_untimed := logs.block_timestamp == 0).any():
            return logs
        headers = await self._client.get_finalized_headers(np.unique(logs.block_number[is_untimed]).tolist())
        known = BlockTimestamps.from_pairs((header.number, header.timestamp) for header in headers)
        timestamps = np.where(is_untimed, known.get_timestamps(logs.block_number), logs.block_timestamp)
        return replace(logs, block_timestamp=timestamps)

    async def _compare(self, reference: LogBatch, first_block: int, last_block: int) -> None:
        stored = await self._read_stored_logs(first_block, last_block)
        has_timestamps = self._matcher.definition.block_timestamps
        if has_timestamps:
            reference = await self._fill_timestamps(reference)
        differences, renumbered_count = compare_logs(stored, reference, has_timestamps)
        report = self.report
        report.block_count += last_block - first_block + 1
        report.event_count += len(reference)
        report.renumbered_count += renumbered_count
        report.difference_count += len(differences)
        report.differences = sorted(report.differences + differences)[:MAX_LISTED_DIFFERENCES]
        report.different_blocks.update(difference.block_number for difference in differences)


def compare_logs(stored: LogBatch, reference: LogBatch, has_timestamps: bool) -> tuple[list[Difference], int]:
    """Return the differences of two sorted batches, and how many logs differ only in their numbering.

    `missing` means that only `reference` has the log, and `duplicate` that `stored` has it more often.
    """
    matches = match_logs(reference, stored)
    rows = np.flatnonzero(matches >= 0)
    is_different = (reference.block_hash[rows] != stored.block_hash[matches[rows]]).any(axis=1)
    if has_timestamps:
        is_different |= reference.block_timestamp[rows] != stored.block_timestamp[matches[rows]]
    different_rows = {row: int(matches[row]) for row in rows[is_different].tolist()}

    differences = []
    unexpected_rows = {}
    for row in np.setdiff1d(np.arange(len(stored)), matches).tolist():
        position = _get_position(stored, row)
        if match_logs(stored.slice(row, row + 1), reference.slice_blocks(position[0], position[0]))[0] >= 0:
            differences.append(_build_difference(stored, row, "duplicate"))
        else:
            unexpected_rows[position] = row
    for row in np.flatnonzero(matches < 0).tolist():
        if (position := _get_position(reference, row)) in unexpected_rows:
            different_rows[row] = unexpected_rows.pop(position)
        else:
            differences.append(_build_difference(reference, row, "missing"))
    differences += [_build_difference(stored, row, "unexpected") for row in unexpected_rows.values()]
    for row, stored_row in different_rows.items():
        expected = _get_fields(reference, row, has_timestamps)
        actual = _get_fields(stored, stored_row, has_timestamps)
        fields = tuple(name for name in expected if expected[name] != actual[name])
        differences.append(_build_difference(reference, row, "different")._replace(fields=fields))
    return sorted(differences), len(find_renumbered(reference, stored, matches))


def exclude_children(child_set: ChildSet, ranges: Sequence[BlockRange]) -> ChildSet:
    """Return the children that were created outside the ascending `ranges`."""
    addresses, blocks, is_inside = _locate_children(child_set, ranges)
    (others := ChildSet()).add(addresses[~is_inside], blocks[~is_inside])
    return others


def _list_creations(child_set: ChildSet, ranges: Sequence[BlockRange]) -> set[tuple[int, bytes]]:
    addresses, blocks, is_inside = _locate_children(child_set, ranges)
    return set(zip(blocks[is_inside].tolist(), map(bytes, addresses[is_inside]), strict=True))


def _locate_children(
    child_set: ChildSet, ranges: Sequence[BlockRange]
) -> tuple[NDArray[np.uint8], NDArray[np.int64], NDArray[np.bool_]]:
    """Return their addresses, their creation blocks, and whether those are in `ranges`."""
    blocks = child_set.get_creation_blocks(addresses := child_set.get_addresses(ranges[-1][1]))
    bounds = [block for first_block, last_block in ranges for block in (first_block, last_block + 1)]
    return addresses, blocks, np.searchsorted(bounds, blocks, "right") % 2 == 1


def draw_sample(
    first_block: int, last_block: int, range_count: int, block_count: int, seed: int | None
) -> list[BlockRange]:
    """Draw up to `range_count` disjoint ranges of `block_count` blocks, in ascending order."""
    starts = range(first_block, last_block + 1, block_count)
    chosen = random.Random(seed).sample(starts, min(range_count, len(starts)))
    return [(start, min(start + block_count - 1, last_block)) for start in sorted(chosen)]


def _get_position(logs: LogBatch, row: int) -> tuple[int, int, int]:
    return int(logs.block_number[row]), int(logs.transaction_index[row]), int(logs.log_index[row])


def _get_fields(logs: LogBatch, row: int, has_timestamps: bool) -> dict[str, object]:
    return {
        "block_hash": logs.block_hash[row].tobytes(),
        "transaction_hash": logs.transaction_hash[row].tobytes(),
        "address": logs.address[row].tobytes(),
        "topics": logs.get_topics(row),
        "data": logs.get_data(row),
        "block_timestamp": int(logs.block_timestamp[row]) * has_timestamps,
    }


def _build_difference(logs: LogBatch, row: int, kind: DifferenceKind) -> Difference:
    transaction_hash, address = logs.transaction_hash[row].tobytes(), logs.address[row].tobytes()
    return Difference(*_get_position(logs, row), kind, transaction_hash, address)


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
