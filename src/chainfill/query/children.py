"""Lists children: the creation logs of CHILDREN records, reduced to each child's first creation.

An indexed scan finds the blocks that may hold results. Those blocks are then read whole, because a
creation that passes the filter does not count if an earlier log of its block announced the same child.
"""

from bisect import bisect_left
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.metastore.manifest import RecordKind
from chainfill.metastore.snapshot import Snapshot
from chainfill.model import abi
from chainfill.model.abi.model import Event
from chainfill.model.config.model import ChainDefinition, FactoryRule
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Matcher
from chainfill.query.errors import UnavailableError
from chainfill.query.filters import (
    ArgumentTest,
    EventFilter,
    EventTest,
    InvalidFilterError,
    ValueSet,
    build_argument_clauses,
    build_clause,
    build_event_filter,
    build_event_tests,
    find_sources,
    list_argument_values,
    parse_hex_values,
)
from chainfill.query.positions import (
    ORDINAL_RANK_BITS,
    Position,
    ScanRange,
    get_block_end,
    get_block_start,
    get_position,
)
from chainfill.query.scan.scanner import Scanner
from chainfill.query.scan.timestamps import count_timed_rows, create_missing_error
from chainfill.query.segments.row_filter import match_logs
from chainfill.storage.cache.lru import LruCache
from chainfill.storage.child_index import ChildIndex

MAX_SCANS_PER_PAGE = 4
MAX_PAGE_DATA_BYTES = 4 << 20
"""A page ends once its logs have this much data. A log that creates n children is in it n times."""


@dataclass(frozen=True)
class ChildFilter:
    log_filter: EventFilter
    """A superset of the creation logs. Its source bits are those of the child sources."""
    event_tests: Mapping[Event, EventTest]
    addresses: ValueSet | None


class ChildPage(NamedTuple):
    logs: LogBatch
    """Row i is the creation log of child i, with the bit of the parent's source."""
    address: NDArray[np.uint8]
    source_index: NDArray[np.uint8]
    resume: Position | None


_CREATION = np.dtype(
    [
        ("row", np.int64),
        ("ordinal", np.int64),
        ("address", "V20"),
        ("source", np.uint8),
        ("parent", np.uint8),
        ("is_match", bool),
    ]
)


def _list_rules(definition: ChainDefinition, source_mask: int) -> list[tuple[int, FactoryRule]]:
    sources = enumerate(definition.sources)
    return [
        (index, rule) for index, source in sources if source_mask >> index & 1 for rule in source.factories
    ]


def build_child_filter(
    definition: ChainDefinition,
    *,
    sources: Sequence[str] = (),
    parents: Sequence[str] = (),
    addresses: Sequence[str] = (),
    arguments: Mapping[str, Sequence[str]] | None = None,
    from_time: int | None = None,
    to_time: int | None = None,
) -> ChildFilter:
    """`sources` names child sources, `parents` holds the creating contracts and `addresses` the children."""
    source_indexes = find_sources(definition, sources)
    for index in source_indexes:
        if sources and not definition.sources[index].factories:
            raise InvalidFilterError(
                f"source {definition.sources[index].name!r} has no factories, so no children"
            )
    source_mask = sum(1 << index for index in source_indexes if definition.sources[index].factories)
    rules = [rule for _, rule in _list_rules(definition, source_mask)]
    parse_hex_values("parent", parents, 20)
    address_set = parse_hex_values("address", addresses, 20)
    tests = build_event_tests((rule.event for rule in rules), arguments or {})

    log_filter = build_event_filter(definition, addresses=parents, from_time=from_time, to_time=to_time)
    clauses = build_argument_clauses(list(tests.values())) if tests else []
    if addresses and rules:
        clauses += build_clause(
            (rule.event, list_argument_values(rule.event, ArgumentTest(rule.path, "eq", tuple(addresses))))
            for rule in rules
        )
    log_filter = replace(
        log_filter,
        source_mask=source_mask,
        clauses=(*clauses, *log_filter.clauses),
        needs_timestamps=log_filter.has_time_bounds,
    )
    return ChildFilter(log_filter, tests, address_set)


def _get_addresses(creations: NDArray[np.void]) -> NDArray[np.uint8]:
    return creations["address"].copy().view(np.uint8).reshape(-1, 20)


def _find_creations(logs: LogBatch, child_filter: ChildFilter, matcher: Matcher) -> NDArray[np.void]:
    """Return the first creations among `logs`, which are whole blocks, that pass the filter, in order."""
    definition = matcher.definition
    rules = _list_rules(definition, child_filter.log_filter.source_mask)
    parent_masks = matcher.match(logs, sum({1 << rule.parent_index for _, rule in rules}))
    is_match = match_logs(logs, child_filter.log_filter) != 0
    parts = []
    for source_index, rule in rules:
        is_creation = (
            logs.source_mask >> np.uint64(source_index) & parent_masks >> np.uint64(rule.parent_index) & 1
        )
        rows, addresses = abi.extract_addresses(logs, is_creation.nonzero()[0], rule.event, rule.path)
        child_set = matcher.child_sets[definition.sources[source_index].fingerprint]
        part = np.zeros(len(rows), _CREATION)
        part["row"], part["address"] = rows, addresses.view("V20")[:, 0]
        part["source"], part["parent"] = source_index, rule.parent_index
        if test := child_filter.event_tests.get(rule.event):
            part["is_match"] = np.isin(rows, test.filter_rows(logs, np.unique(rows[is_match[rows]])))
        parts.append(part[child_set.get_creation_blocks(addresses) == logs.block_number[rows]])

    creations = np.concatenate(parts)
    creations = creations[np.lexsort((creations["source"], creations["row"]))]
    identities = np.column_stack([_get_addresses(creations), creations["source"]]).view("S21")[:, 0]
    creations = creations[np.sort(np.unique(identities, return_index=True)[1])]
    groups = creations["row"] << 8 | creations["source"]
    ranks = np.arange(len(groups)) - groups.searchsorted(groups)
    creations["ordinal"] = creations["source"].astype(np.int64) << ORDINAL_RANK_BITS | ranks
    if child_filter.addresses:
        creations["is_match"] &= child_filter.addresses.contains(_get_addresses(creations))
    matches: NDArray[np.void] = creations[creations["is_match"]]
    return matches


def _get_creation_position(logs: LogBatch, creation: np.void) -> Position:
    return get_position(logs, int(creation["row"]))._replace(ordinal=int(creation["ordinal"]))


async def load_children(index: ChildIndex, snapshot: Snapshot, last_block: int) -> None:
    """`index` has the children through `last_block` only until the next await: another request may cut it."""
    await index.synchronize(snapshot)
    if index.coverage.get_frontier(snapshot.definition.parts, -1) < last_block:
        raise UnavailableError("the children are being loaded again after a rollback")


class ChildLister:
    def __init__(self, scanner: Scanner) -> None:
        self._scanner = scanner
        self._matchers = LruCache[Matcher]()

    async def read_page(
        self,
        snapshot: Snapshot,
        child_filter: ChildFilter,
        scan_range: ScanRange,
        limit: int,
        index: ChildIndex,
        *,
        allows_short_page: bool = False,
    ) -> ChildPage:
        """Return up to `limit` children, ordered by their first creation logs. See `Scanner.read_page`."""
        descending, after = scan_range.descending, scan_range.after
        get_block_entry, get_block_exit = (get_block_start, get_block_end)[:: -1 if descending else 1]
        resume = after
        # The log at `after` may have more children, so the scan starts again at its block.
        if after is not None and after != get_block_exit(after.block_number):
            resume = get_block_entry(after.block_number)
        pages: list[tuple[LogBatch, NDArray[np.void]]] = []
        missing_count, free_bytes = limit, MAX_PAGE_DATA_BYTES
        for _ in range(MAX_SCANS_PER_PAGE):
            candidates, resume = await self._scanner.read_page(
                snapshot,
                child_filter.log_filter,
                scan_range._replace(after=resume),
                max(2 * missing_count, 1000) if pages else limit + 1,
                RecordKind.CHILDREN,
                allows_short_page=allows_short_page,
            )
            blocks = np.unique(candidates.block_number)
            if resume is not None:
                blocks = np.union1d(blocks, [resume.block_number])
                resume = get_block_exit(resume.block_number)
            if len(blocks):
                logs = await self._scanner.read_blocks(snapshot, RecordKind.CHILDREN, blocks)
                matcher = await self._get_matcher(snapshot, scan_range.last_block, index)
                creations = _find_creations(logs, child_filter, matcher)[:: -1 if descending else 1]
                if after is not None:
                    creations = creations[_count_creations_through(logs, creations, after, descending) :]
                data_stops = np.diff(logs.data_offsets)[creations["row"]].cumsum()
                max_count = min(missing_count, int(data_stops.searchsorted(free_bytes)) + 1)
                if len(creations) > max_count:
                    creations = creations[:max_count]
                    resume = _get_creation_position(logs, creations[-1])
                pages.append((logs.take(creations["row"]), creations))
                missing_count -= len(creations)
                free_bytes -= len(pages[-1][0].data)
            if resume is None or missing_count == 0 or free_bytes <= 0 or allows_short_page:
                break
        creations = np.concatenate([np.empty(0, _CREATION), *(creations for _, creations in pages)])
        logs = LogBatch.concatenate([logs for logs, _ in pages])
        if (count := count_timed_rows(logs)) < len(logs):
            if not (count and allows_short_page):
                raise create_missing_error(snapshot, child_filter.log_filter, logs)
            logs, creations = logs.slice(0, count), creations[:count]
            resume = get_position(logs, count - 1)._replace(ordinal=int(creations["ordinal"][-1]))
        logs = replace(logs, source_mask=np.uint64(1) << creations["parent"].astype(np.uint64))
        return ChildPage(logs, _get_addresses(creations), creations["source"].copy(), resume)

    async def _get_matcher(self, snapshot: Snapshot, last_block: int, index: ChildIndex) -> Matcher:
        await load_children(index, snapshot, last_block)
        key = index, snapshot.definition.cache_key
        if (matcher := self._matchers.get(key)) is None:
            matcher = self._matchers.put(key, index.create_matcher(snapshot.definition))
        return matcher


def _count_creations_through(
    logs: LogBatch, creations: NDArray[np.void], after: Position, descending: bool
) -> int:
    def is_following(creation: np.void) -> bool:
        position = _get_creation_position(logs, creation)
        return position < after if descending else position > after

    return bisect_left(creations, True, key=is_following)
