"""The timelines of rows that a provider returns for stored logs: transaction fields and contract calls.

No I/O and no clock. Rules:

- A timeline's pages are disjoint, and a page has the rows for all stored logs of its blocks.
- A reorg above the base deletes the abandoned rows. Any other entry that may change logs *retires* their
  rows: it moves them to a timeline that no query reads, from which the unchanged ones are copied back.
- Retired rows are deleted by the mutation that saves their blocks again.
- A timeline's key covers the parts of its sources, so rows are never joined to logs of another fetch.
- No timeline holds the watermark back.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Collection, Mapping, Sequence
from hashlib import sha256
from operator import attrgetter
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from chainfill.metastore.coverage import BlockSet, limit_ranges
from chainfill.metastore.manifest import (
    Change,
    ChangeReason,
    DerivedPage,
    DropTimelines,
    RecordKind,
    RetireDerivedRows,
    RetireLostPages,
    SaveDerivedPages,
    TimelineIdentity,
)
from chainfill.metastore.object_catalog import ObjectCatalog
from chainfill.model.abi.model import Event
from chainfill.model.config.derived import TRANSACTION_FIELDS, CallDefinition
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, Source

MAX_CACHED_DEFINITIONS = 1024
MAX_CHANGED_RANGES = 1024
_RETIRED_SUFFIX = ".retired"


class TimelineSpec(NamedTuple):
    """A timeline that a definition needs."""

    key: str
    identity: TimelineIdentity
    source_names: tuple[str, ...]
    start_block: int
    call: CallDefinition | None = None
    """None for transaction fields."""
    source_events: tuple[Event, ...] = ()
    """Of the call's source."""

    @property
    def is_volatile(self) -> bool:
        """A second fetch may return other rows."""
        return self.call is not None and self.call.timing == "latest"

    @property
    def label(self) -> str:
        return "transaction_fields" if self.call is None else f"calls.{self.call.name}"


class DerivedTimeline(Struct, frozen=True):
    identity: TimelineIdentity
    pages: tuple[DerivedPage, ...] = ()
    ranges: tuple[tuple[int, int], ...] = ()
    """The blocks of `pages`."""
    revision: int = 0
    """Rises whenever blocks are removed."""
    changed_ranges: tuple[tuple[int, int], ...] = ()
    """The hashes on which rows depend may have changed there, so only rows with a checksum can be copied."""

    def get_pages(self, first_block: int, last_block: int) -> tuple[DerivedPage, ...]:
        return self.pages[self.find_pages(first_block, last_block)]

    def find_pages(self, first_block: int, last_block: int) -> slice:
        start = bisect_left(self.pages, first_block, key=attrgetter("last_block"))
        return slice(start, bisect_right(self.pages, last_block, key=attrgetter("first_block")))

    def list_gaps(self, first_block: int, last_block: int) -> list[tuple[int, int]]:
        return BlockSet(self.ranges).list_gaps(first_block, last_block) if first_block <= last_block else []

    def list_object_ranges(self, object_key: str) -> list[tuple[int, int]]:
        pages = (page for page in self.pages if any(blob.key == object_key for blob in page.object_blobs))
        return [(page.first_block, page.last_block) for page in pages]

    def slice_blocks(self, first_block: int, last_block: int) -> "DerivedTimeline":
        """Keep only the pages that intersect the range."""
        pages = self.get_pages(first_block, last_block)
        ranges = BlockSet((page.first_block, page.last_block) for page in pages)
        return replace(self, pages=pages, ranges=tuple(ranges))


Timelines = Mapping[str, DerivedTimeline]
"""By key. A change creates a new mapping."""

_specs: dict[tuple[str, str], tuple[TimelineSpec, ...]] = {}


def list_timeline_specs(definition: ChainDefinition) -> tuple[TimelineSpec, ...]:
    """Return the timeline of the transaction fields, if there are any, and then one for each call."""
    if (specs := _specs.get(definition.cache_key)) is None:
        if len(_specs) >= MAX_CACHED_DEFINITIONS:
            _specs.clear()
        by_name = {source.name: source for source in definition.sources}
        sources = [source for source in definition.sources if source.transaction_fields]
        specs = _specs[definition.cache_key] = (
            *([_build_spec(definition, sources, None)] if sources else []),
            *(_build_spec(definition, [by_name[call.source_name]], call) for call in definition.calls or ()),
        )
    return specs


def get_transaction_spec(definition: ChainDefinition) -> TimelineSpec | None:
    specs = list_timeline_specs(definition)
    return specs[0] if specs and specs[0].call is None else None


def _build_spec(
    definition: ChainDefinition, sources: Sequence[Source], call: CallDefinition | None
) -> TimelineSpec:
    parts = frozenset(part.fingerprint for source in sources for part in definition.list_parts(source))
    used_fields = {name for source in sources for name in source.transaction_fields or ()}
    fields = () if call else tuple(name for name in TRANSACTION_FIELDS if name in used_fields)
    key = sha256(" ".join([call.fingerprint if call else "", *fields, *sorted(parts)]).encode())
    function = f"{call.function.inputs.signature}{' latest' * (call.timing == 'latest')}" if call else ""
    identity = TimelineIdentity(parts, call is not None and call.timing != "every_event", fields, function)
    names, start_block = tuple(item.name for item in sources), min(item.start_block for item in sources)
    return TimelineSpec(key.hexdigest()[:16], identity, names, start_block, call, sources[0].events)


def get_timeline(timelines: Timelines, spec: TimelineSpec) -> DerivedTimeline:
    return timelines.get(spec.key) or DerivedTimeline(spec.identity)


def get_frontier(timelines: Timelines, specs: Collection[TimelineSpec], watermark: int | None) -> int | None:
    """Return the block at or below `watermark` through which all `specs` are complete. None without any."""
    if watermark is None or not specs:
        return None
    gaps = (get_timeline(timelines, spec).list_gaps(spec.start_block, watermark)[:1] for spec in specs)
    first_block = min((first for items in gaps for first, _ in items), default=watermark + 1)
    return first_block - 1 if first_block else None


def find_unused_timelines(timelines: Timelines, definitions: Sequence[ChainDefinition]) -> frozenset[str]:
    return frozenset(timelines) - {spec.key for item in definitions for spec in list_timeline_specs(item)}


def can_copy_rows(origin: TimelineIdentity, target: TimelineIdentity) -> bool:
    if target.function:
        return origin.function == target.function
    return not set(origin.transaction_fields).isdisjoint(target.transaction_fields)


def list_origins(timelines: Timelines, spec: TimelineSpec) -> list[DerivedTimeline]:
    """Return the other timelines from which that of `spec` can copy rows. Its retired one comes first."""
    keys = sorted(timelines.keys() - {spec.key}, key=lambda key: (not key.startswith(spec.key), key))
    return [timelines[key] for key in keys if can_copy_rows(timelines[key].identity, spec.identity)]


def find_changed_blocks(identity: TimelineIdentity, change: Change) -> tuple[int, int] | None:
    """Return the blocks of a timeline that `change` may make stale. A config change gives it another key."""
    if change.reason is ChangeReason.CONFIG or change.kind is RecordKind.CHILDREN:
        return None
    if change.sources is not None and change.sources.isdisjoint(identity.parts):
        return None
    return change.ancestor_block + 1, MAX_BLOCK if identity.is_ordered else change.last_block


def apply_change(timelines: Timelines, change: Change, objects: ObjectCatalog) -> Timelines:
    """Delete the rows that a reorg, or an entry of format 4, makes stale. Retired ones stay."""
    updated = {
        key: _add_changed_ranges(timeline, [blocks])
        if key.endswith(_RETIRED_SUFFIX)
        else _remove_blocks(timeline, *blocks, objects)
        for key, timeline in timelines.items()
        if (blocks := find_changed_blocks(timeline.identity, change))
    }
    return {**timelines, **updated} if updated else timelines


def apply_mutation(
    timelines: Timelines,
    mutation: SaveDerivedPages | RetireDerivedRows | RetireLostPages | DropTimelines,
    objects: ObjectCatalog,
) -> Timelines:
    if isinstance(mutation, RetireDerivedRows):
        return _retire_rows(timelines, mutation, objects)
    if isinstance(mutation, RetireLostPages):
        objects.mark_absent(mutation.object_key)
        for key, timeline in timelines.items():
            timelines = _retire_blocks(
                timelines, key, timeline.list_object_ranges(mutation.object_key), objects
            )
        return timelines
    if isinstance(mutation, DropTimelines):
        for key in timelines.keys() & mutation.keys:
            _remove_blocks(timelines[key], 0, MAX_BLOCK, objects)
        return {key: timeline for key, timeline in timelines.items() if key not in mutation.keys}
    timeline = timelines.get(mutation.key) or DerivedTimeline(mutation.identity)
    for blocks in mutation.lost_ranges:
        timeline = _remove_blocks(timeline, *blocks, objects)
    updated = {**timelines, mutation.key: _add_pages(timeline, mutation.pages, objects)}
    if retired := updated.pop(mutation.key + _RETIRED_SUFFIX, None):
        for page in mutation.pages:
            retired = _remove_blocks(retired, page.first_block, page.last_block, objects)
        if retired.pages:
            updated[mutation.key + _RETIRED_SUFFIX] = retired
    return updated


def _retire_rows(timelines: Timelines, mutation: RetireDerivedRows, objects: ObjectCatalog) -> Timelines:
    for key, timeline in timelines.items():
        if mutation.parts is None or not mutation.parts.isdisjoint(timeline.identity.parts):
            ranges = [(mutation.ranges[0][0], MAX_BLOCK)] if timeline.identity.is_ordered else mutation.ranges
            timelines = _retire_blocks(timelines, key, ranges, objects)
    # A call depends only on its block. The logs of the other sources may be of the same wrong fetch.
    transaction_ranges = mutation.forked_ranges + mutation.replaced_ranges
    return {
        key: _add_changed_ranges(
            item, mutation.forked_ranges if item.identity.function else transaction_ranges
        )
        for key, item in timelines.items()
    }


def _retire_blocks(
    timelines: Timelines, key: str, ranges: Sequence[tuple[int, int]], objects: ObjectCatalog
) -> Timelines:
    timeline = timelines[key]
    pages = [
        replace(page, first_block=max(page.first_block, first), last_block=min(page.last_block, last))
        for first, last in ranges
        for page in timeline.get_pages(first, last)
    ]
    if not pages or key.endswith(_RETIRED_SUFFIX):
        return timelines
    retired = timelines.get(key + _RETIRED_SUFFIX) or DerivedTimeline(timeline.identity)
    retired = _add_changed_ranges(_add_pages(retired, pages, objects), timeline.changed_ranges)
    for blocks in ranges:
        timeline = _remove_blocks(timeline, *blocks, objects)
    return {**timelines, key: timeline, key + _RETIRED_SUFFIX: retired}


def _add_changed_ranges(timeline: DerivedTimeline, ranges: Sequence[tuple[int, int]]) -> DerivedTimeline:
    stored = BlockSet(timeline.ranges)
    added = (blocks for item in ranges for blocks in stored.list_overlaps(*item))
    return replace(
        timeline, changed_ranges=limit_ranges([*timeline.changed_ranges, *added], MAX_CHANGED_RANGES)
    )


def _add_pages(
    timeline: DerivedTimeline, pages: Sequence[DerivedPage], objects: ObjectCatalog
) -> DerivedTimeline:
    for page in pages:
        first_block = page.first_block
        if page.blob is None:  # A run of blocks without rows is one page.
            previous = timeline.get_pages(first_block - 1, first_block - 1)
            first_block = next((item.first_block for item in previous if item.blob is None), first_block)
        added = replace(page, first_block=first_block)
        timeline = _replace_pages(timeline, first_block, page.last_block, [added], objects)
    ranges = BlockSet([*timeline.ranges, *((page.first_block, page.last_block) for page in pages)])
    return replace(timeline, ranges=tuple(ranges))


def _remove_blocks(
    timeline: DerivedTimeline, first_block: int, last_block: int, objects: ObjectCatalog
) -> DerivedTimeline:
    if not (ranges := BlockSet(timeline.ranges)).overlaps(first_block, last_block):
        return timeline
    ranges.remove(first_block, last_block)
    timeline = _replace_pages(timeline, first_block, last_block, [], objects)
    return replace(timeline, ranges=tuple(ranges), revision=timeline.revision + 1)


def _replace_pages(
    timeline: DerivedTimeline,
    first_block: int,
    last_block: int,
    added: list[DerivedPage],
    objects: ObjectCatalog,
) -> DerivedTimeline:
    """The pages at both ends keep their blobs, for their blocks outside the range."""
    indexes = timeline.find_pages(first_block, last_block)
    removed = timeline.pages[indexes]
    pages = (
        *(
            replace(page, last_block=first_block - 1)
            for page in removed[:1]
            if page.first_block < first_block
        ),
        *added,
        *(replace(page, first_block=last_block + 1) for page in removed[-1:] if page.last_block > last_block),
    )
    for page in pages:
        objects.add_references(page)
    for page in removed:
        objects.remove_references(page)
    return replace(timeline, pages=timeline.pages[: indexes.start] + pages + timeline.pages[indexes.stop :])
