"""The typed operations, which are the only way to change a chain's commit log. No I/O and no clock.

An operation states an intent and carries the evidence that `preconditions` checks. Only the mutations
that it expands to are stored.
"""

from collections.abc import Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field

from msgspec import Struct

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.change_feed import FeedPosition, limit_changes
from chainfill.metastore.copied_assurance import list_inherited_evidence
from chainfill.metastore.coverage import BlockSet, limit_ranges
from chainfill.metastore.derived import TimelineSpec, find_unused_timelines, list_timeline_specs
from chainfill.metastore.derived_retention import list_deletable_ranges
from chainfill.metastore.manifest import (
    PRUNE_REASON,
    ActivateDefinition,
    AddCheckpoint,
    AddRecord,
    AddTimestamps,
    AppendBlocks,
    BlockId,
    Change,
    ChangeReason,
    ClearAssurance,
    DeactivateDefinitions,
    DerivedPage,
    DiscardFetches,
    DiscardSources,
    DiscardTimestamps,
    DisputeBlocks,
    DropTimelines,
    FinalityMode,
    ManifestEntry,
    MarkWrongBlocks,
    Mutation,
    PrependBlocks,
    ProposeDefinition,
    PublishChanges,
    RaiseObjectGeneration,
    RecordKind,
    RejectLogs,
    RelabelDefinition,
    RemoveRecords,
    ReportHead,
    RequireTimestamps,
    ResetChildren,
    RetireDerivedRows,
    RetireLostPages,
    Rollback,
    SaveDerivedPages,
    SaveTimestampPage,
    SetAssurance,
    SetBase,
    SetChildDigests,
    SetEndBlock,
    SetFinalized,
    SetGenesisHash,
    SetObjectNamespace,
    SetPlacements,
    SetReplication,
    SetStallReason,
    SetSuspectRanges,
    SetUncheckedBlocks,
    SkipEpochs,
    StartLog,
    TimestampPage,
)
from chainfill.metastore.needed_blocks import find_last_needed_block
from chainfill.metastore.refetched_rows import find_proposal_changes, find_row_changes
from chainfill.metastore.source_dependencies import (
    find_dependent_fingerprints,
    find_unused_fingerprints,
    mark_removed_sources,
)
from chainfill.metastore.timestamps import TimestampTimeline
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs.block_timestamps import BlockTimestamps

MAX_PUBLISHED_CHANGES = 256
MAX_RETIRED_RANGES = 256
"""For each source of a repair."""
MAX_PROPOSAL_CHANGES = 16
"""They share their log entry with a definition, which may nearly fill it."""


class ChildSetChange(Struct, frozen=True):
    """The stored children of one source are wrong in `block_number`."""

    fingerprint: str
    block_number: int
    description: str
    is_forked: bool = False
    """The stored creation events include some of a block with another hash."""


class RemovedLog(Struct, frozen=True, array_like=True):
    """A stored log that the fetched rows of its block have less often, whatever its position."""

    block_number: int
    block_hash: bytes
    content_digest: int
    """Of its address, topics and data."""
    kept_count: int
    """Of the fetched logs with that content."""
    is_in_served_history: bool
    """The fetched record has a log in this block or an earlier one, so the endpoint has not pruned it."""


class RecordDifference(Struct, frozen=True):
    """How a record that was fetched again differs from the stored one."""

    changes: tuple[Change, ...] = ()
    child_set_change: ChildSetChange | None = None
    removed_timestamps: frozenset[tuple[int, int]] = frozenset()
    """The blocks and timestamps of the rows that have one only in the stored record."""
    added_timestamps: frozenset[tuple[int, int]] = frozenset()
    """Likewise for the fetched record. The leader compares both with the timeline or the headers."""
    is_presumed: bool = False
    """The stored rows could not be read, so `changes` names all of them."""
    changed_log_blocks: dict[str, tuple[tuple[int, int], ...]] | None = None
    """By fingerprint, the block ranges whose logs differ in more than timestamps. None if unknown."""
    removed_logs: tuple[RemovedLog, ...] = ()
    """One for each of the lowest few blocks that have any."""
    replaced_ranges: tuple[tuple[int, int], ...] = ()
    """The blocks in which a stored pair of a transaction index and its hash is gone."""
    forked_ranges: tuple[tuple[int, int], ...] = ()
    """Those of them that have, or may have, another block hash."""


@dataclass(frozen=True)
class FetchContext:
    """The state under which the rows of a record were fetched and filtered."""

    definition_version: str
    branch_epoch: int
    frontier: int
    """The child sets that filtered the rows were complete through this block."""
    fetch_epoch: int | None = None
    """None if the rows were checked against stored block hashes."""
    input_fingerprints: tuple[str, ...] = ()
    """The stored sources from which the rows were copied instead."""
    input_ids: tuple[str, ...] = ()
    """Of the records from which they were copied."""


@dataclass(frozen=True)
class Append:
    """Add a record for blocks that its sources don't cover yet."""

    record: ManifestEntry
    context: FetchContext
    is_head: bool = False
    """The head follower fetched the rows, from blocks of the stored header chain."""
    level: AssuranceLevel = AssuranceLevel.FETCHED
    """At `FETCHED`, the second read of a head record is due."""


@dataclass(frozen=True)
class Compact:
    """Replace a run of adjacent records with one that has the same rows, and no void ones."""

    record: ManifestEntry
    replaced_ids: tuple[str, ...]


@dataclass(frozen=True)
class Repair:
    """Replace a record's rows with rows that were fetched again. Sources that `record` lacks keep theirs."""

    record: ManifestEntry
    context: FetchContext
    replaced_id: str
    difference: RecordDifference
    may_remove_rows: bool = False
    """An operator has asked for the repair."""
    earlier_digests: frozenset[int] = frozenset()
    """Of the rows that earlier attempts have fetched for the replaced record."""
    settled_blocks: tuple[int, ...] = ()
    """If set, `record` has the stored rows, except for these blocks, whose logs verification has settled."""


@dataclass(frozen=True)
class Assure:
    """Save the result of a comparison with the stored rows."""

    evidence: SetAssurance
    sequence: int
    """Of the log entry as of which the rows were read."""
    fetch_epoch: int | None = None
    """None if the logs were checked against stored block hashes."""


@dataclass(frozen=True)
class InvalidateSources:
    """Discard the sources in use that depend on a wrong child set, from the block of `change` on."""

    change: ChildSetChange
    branch_epoch: int
    """Under which `change` was found."""
    fingerprints: frozenset[str]
    prefixes: tuple[ManifestEntry, ...]
    """For each of `find_straddling_records`, the part below the block, which is kept."""
    unix_time: float

    @property
    def reason(self) -> str:
        return (
            f"{self.change.description}; the sources that depend on it are fetched again"
            f" from block {self.change.block_number}"
        )


@dataclass(frozen=True)
class Prune:
    """Remove sources that no definition uses from the records that intersect the block range."""

    fingerprints: frozenset[str]
    first_block: int = 0
    last_block: int = MAX_BLOCK
    derived_ranges: Mapping[str, Sequence[tuple[int, int]]] = field(default_factory=dict)
    """By timeline key, the blocks that an operator's command has listed. Needed ones are kept."""
    record_ids: tuple[str, ...] = ()
    """Records of sources in use, which lose their blocks above the last one that a definition needs."""


@dataclass(frozen=True)
class ActivateConfig:
    """Make the pending definition the active one."""

    unix_time: float


@dataclass(frozen=True)
class Reorg:
    """Cut the header chain and all records back to `ancestor`."""

    ancestor: BlockId
    reason: str
    unix_time: float
    prefixes: tuple[ManifestEntry, ...] = field(default=(), kw_only=True)
    """For `list_unclippable_records`, the parts through `ancestor`, which are kept."""
    lost_record_ids: frozenset[str] = field(default=frozenset(), kw_only=True)
    """Those of them that get no prefix, because their objects are lost."""
    is_chain_id_checked: bool = False
    """This field and those below are the evidence that only a reorg below finality needs."""
    disagreeing_endpoints: tuple[str, ...] = ()
    branch_hash: bytes = b""
    """Of a block of the new branch, by which an operator can accept it."""
    is_accepted: bool = False
    has_ancestor_rows: bool = False
    """Stored events have the hash of `ancestor`, which the header chain and the records may lack."""


@dataclass(frozen=True)
class Finalize:
    """Raise the finalized block."""

    block_number: int
    mode: FinalityMode
    head_block: int
    block_hash: bytes | None = None
    """None if the block follows from a depth."""


@dataclass(frozen=True)
class AppendTimestamps:
    """Add timestamps that were fetched under these epochs."""

    timestamps: BlockTimestamps
    branch_epoch: int
    fetch_epoch: int
    is_derived: bool = False


@dataclass(frozen=True)
class CompactTimestamps:
    """Move the timestamps of one page into its blob."""

    source: TimestampTimeline
    page: TimestampPage | None
    completed_range: tuple[int, int] | None
    record_ids: frozenset[str]
    """The records whose rows in `completed_range` all have their timestamps in `page`."""
    remainders: tuple[TimestampPage, ...] = ()
    """What lies beside `page` of the pages that it replaces."""


@dataclass(frozen=True)
class InvalidateTimestamps:
    """Discard the timestamps of a block range, so that they are fetched again."""

    first_block: int
    last_block: int
    are_wrong: bool = False
    """False if they were only lost."""
    drops_rule: bool = False


@dataclass(frozen=True)
class AppendDerivedRows:
    """Save the rows for the logs of some blocks, in place of any that the timeline has for them."""

    spec: TimelineSpec
    pages: tuple[DerivedPage, ...]
    """Ascending."""
    position: FeedPosition
    """As of which the logs were read."""
    fetch_epoch: int
    are_changed: bool = False
    """They may differ from rows that consumers have read."""


@dataclass(frozen=True)
class DiscardDerivedRows:
    """Delete blocks of a timeline that no definition needs."""

    key: str
    ranges: tuple[tuple[int, int], ...]


TimestampOperation = AppendTimestamps | CompactTimestamps | InvalidateTimestamps

Bookkeeping = (
    AppendBlocks
    | PrependBlocks
    | SetBase
    | SetGenesisHash
    | SetChildDigests
    | AddCheckpoint
    | DiscardFetches
    | RejectLogs
    | ReportHead
    | DisputeBlocks
    | SetEndBlock
    | ProposeDefinition
    | RelabelDefinition
    | DeactivateDefinitions
    | SetStallReason
    | SetSuspectRanges
    | SetUncheckedBlocks
    | MarkWrongBlocks
    | RaiseObjectGeneration
    | SetObjectNamespace
    | SetReplication
    | SetPlacements
    | StartLog
    | SkipEpochs
)
"""Mutations that add, remove and relabel no row. Each is its own operation."""

Operation = (
    Append
    | Compact
    | Repair
    | Assure
    | InvalidateSources
    | Prune
    | ActivateConfig
    | Reorg
    | Finalize
    | TimestampOperation
    | AppendDerivedRows
    | DiscardDerivedRows
    | RetireLostPages
    | Bookkeeping
)


def find_straddling_records(
    state: ChainState, fingerprints: Set[str], block_number: int
) -> list[ManifestEntry]:
    """Return the records that cover `block_number` and the block before it, reduced to `fingerprints`."""
    return [
        record.remove_sources(set(record.sources) - fingerprints)
        for kind in RecordKind
        for record in state.get_records(kind, block_number, block_number)
        if record.first_block < block_number and not fingerprints.isdisjoint(record.sources)
    ]


def list_untimed_records(state: ChainState, first_block: int, last_block: int) -> list[ManifestEntry]:
    records = (record for kind in RecordKind for record in state.get_records(kind, first_block, last_block))
    return [record for record in records if record.lacks_timestamps]


def list_unclippable_records(state: ChainState, last_block: int) -> list[ManifestEntry]:
    """Return the records that go on after `last_block`, and don't tell their row counts through it."""
    records = (record for kind in RecordKind for record in state.get_records(kind, last_block, last_block))
    return [record for record in records if record.last_block > last_block and not record.has_block_counts]


def build_mutations(state: ChainState, operation: Operation) -> list[Mutation]:
    """Return the stored form of `operation`, whose preconditions hold in `state`."""
    match operation:
        case Append(record, context):
            added = AddRecord(record, context.input_fingerprints)
            return [added, *_assure_record(state, operation), *_require_timestamps(state, record, context)]
        case Assure(evidence):
            return [evidence]
        case AppendTimestamps() | CompactTimestamps() | InvalidateTimestamps():
            return _build_timestamp_mutations(state, operation)
        case AppendDerivedRows(spec, pages, are_changed=are_changed):
            blocks = pages[0].first_block - 1, pages[-1].last_block
            changes = [Change(ChangeReason.REPAIR, *blocks, spec.identity.parts)] if are_changed else []
            return [*_publish_changes(changes), SaveDerivedPages(spec.key, spec.identity, pages)]
        case DiscardDerivedRows(key, ranges):
            return [SaveDerivedPages(key, state.derived[key].identity, (), ranges)]
        case RetireLostPages(object_key):
            return [*_publish_changes(_list_volatile_changes(state, object_key)), operation]
        case Compact(record, replaced_ids):
            return [RemoveRecords(replaced_ids), AddRecord(record)]
        case Repair():
            return _build_repair_mutations(state, operation)
        case InvalidateSources():
            return _build_invalidation_mutations(state, operation)
        case Prune():
            records = (state.records[record_id] for record_id in operation.record_ids)
            return [
                *(mutation for record in records for mutation in _drop_unneeded_blocks(state, record)),
                *_delete_unneeded_rows(state, operation),
                *_build_prune_mutations(state, operation),
            ]
        case ActivateConfig():
            changes = find_row_changes(state, *state.query_definitions)
            return [ActivateDefinition(), *_publish_changes(changes)]
        case ProposeDefinition(definition):
            changes = find_proposal_changes(state, definition)
            return [ProposeDefinition(definition, True), *_publish_changes(changes, MAX_PROPOSAL_CHANGES)]
        case RelabelDefinition(version):
            change = Change(ChangeReason.CONFIG, -1, versions=frozenset([version]))
            return [operation, *_publish_changes([change])]
        case DeactivateDefinitions() if state.query_definition is not None:
            return [operation, *_publish_changes([Change(ChangeReason.CONFIG, -1)])]
        case Reorg(ancestor, reason, unix_time):
            changes = _list_lost_prefixes(state, operation)
            # Below the base, the ancestor is the nearest stored hash, which may lie far below the fork.
            is_deep = ancestor.number < (state.backfill_end_block or 0)
            retired_ranges = [(item.ancestor_block + 1, item.last_block) for item in changes]
            return [
                *_retire_rows(state, None, retired_ranges + [(ancestor.number + 1, MAX_BLOCK)] * is_deep),
                Rollback(ancestor.number, ancestor.hash, reason, unix_time),
                *map(AddRecord, operation.prefixes),
                *_publish_changes(changes),
            ]
        case Finalize(number, mode, _, block_hash):
            if block_hash and not (
                state.blocks and state.blocks[0].number <= number < state.blocks[-1].number
            ):
                return [SetFinalized(number, mode), AddCheckpoint(BlockId(number, block_hash))]
            return [SetFinalized(number, mode)]
        case _:
            return [operation]


def _assure_record(state: ChainState, append: Append) -> Sequence[Mutation]:
    record, fingerprints = append.record, tuple(filter(None, append.record.sources))
    if append.level is AssuranceLevel.FETCHED and not append.is_head:
        context = append.context
        return list_inherited_evidence(state, record, context.input_fingerprints, context.input_ids)
    return [SetAssurance(fingerprints, record.first_block, record.last_block, append.level, (record.kind,))]


def _clear_assurance(repair: Repair) -> list[Mutation]:
    """Rows that have compared equal keep their evidence."""
    record, changes = repair.record, repair.difference.changes
    ranges = [(number, number) for number in repair.settled_blocks] or [
        (change.ancestor_block + 1, change.last_block) for change in changes
    ]
    fingerprints = tuple(filter(None, record.sources))
    return [ClearAssurance(record.kind, fingerprints, tuple(BlockSet(ranges)))] if changes else []


def _publish_changes(changes: Iterable[Change], max_count: int = MAX_PUBLISHED_CHANGES) -> list[Mutation]:
    """Tell the consumers. A change of logs also needs `_retire_rows`."""
    limited = limit_changes(changes, max_count)
    return [PublishChanges(limited, keeps_derived_rows=True)] if limited else []


def _retire_rows(
    state: ChainState,
    parts: frozenset[str] | None,
    ranges: Sequence[tuple[int, int]],
    replaced_ranges: Sequence[tuple[int, int]] = (),
    forked_ranges: Sequence[tuple[int, int]] = (),
) -> list[Mutation]:
    if not (ranges and state.derived):
        return []
    limited = (limit_ranges(item, MAX_RETIRED_RANGES) for item in (ranges, replaced_ranges, forked_ranges))
    return [RetireDerivedRows(parts, *limited)]


def is_change_proven(stored: ManifestEntry, repair: Repair) -> bool:
    """The rows of an unreadable record count as changed, but only other digests or row counts prove it."""
    records = stored, repair.record
    digests = {record.content_digest for record in records}
    # A digest also covers the source bits, and the timestamps that only some endpoints send.
    has_same_layout = stored.sources == repair.record.sources and (
        all(record.first_timestamp for record in records)
        or not any(record.last_timestamp for record in records)
    )
    if has_same_layout and all(digests) and len(digests) > 1:
        return True
    return not repair.difference.is_presumed or any(
        stored.count_source_rows(fingerprint) != repair.record.count_source_rows(fingerprint)
        for fingerprint in filter(None, repair.record.sources)
    )


def _retire_repaired_rows(state: ChainState, repair: Repair) -> list[Mutation]:
    difference = repair.difference
    if repair.record.kind is not RecordKind.EVENTS:
        return []
    hash_changes = difference.replaced_ranges, difference.forked_ranges
    if (blocks := difference.changed_log_blocks) is None:
        stored = state.records[repair.replaced_id]
        ranges = tuple((change.ancestor_block + 1, change.last_block) for change in difference.changes)
        blocks = dict.fromkeys(filter(None, repair.record.sources), ranges)
        if is_change_proven(stored, repair):
            is_on_branch = stored.last_block_hash and stored.last_block_hash == repair.record.last_block_hash
            hash_changes = ranges, () if is_on_branch else ranges
    return [
        mutation
        for fingerprint, ranges in blocks.items()
        for mutation in _retire_rows(state, frozenset([fingerprint]), ranges, *hash_changes)
    ]


def _list_volatile_changes(state: ChainState, object_key: str) -> list[Change]:
    """A second fetch of these rows may return others, which then cannot be compared with them."""
    return [
        Change(ChangeReason.REPAIR, first_block - 1, last_block, spec.identity.parts)
        for definition in state.query_definitions
        for spec in list_timeline_specs(definition)
        if spec.is_volatile and spec.key in state.derived
        for first_block, last_block in state.derived[spec.key].list_object_ranges(object_key)
    ]


def _list_lost_prefixes(state: ChainState, reorg: Reorg) -> list[Change]:
    """Return the rows below the ancestor that `reorg` drops, and that are then fetched again."""
    kept = {(prefix.kind, prefix.sources, prefix.first_block) for prefix in reorg.prefixes}
    return [
        Change(ChangeReason.REPAIR, record.first_block - 1)
        for record in list_unclippable_records(state, reorg.ancestor.number)
        if (record.kind, record.sources, record.first_block) not in kept
    ]


def _list_null_timestamp_changes(state: ChainState, repair: Repair) -> list[Change]:
    """Return the rows whose timestamp becomes or ceases to be null. That needs no second fetch as proof."""
    difference, record = repair.difference, repair.record
    blocks = [block for block, _ in difference.removed_timestamps | difference.added_timestamps]
    if not blocks or all(item.block_timestamps for item in state.definitions):
        return []
    return [build_block_change(record, blocks)]


def build_block_change(record: ManifestEntry, blocks: Sequence[int]) -> Change:
    """Return a repair of the rows of `record` from the lowest to the highest of `blocks`."""
    sources = frozenset(filter(None, record.sources))
    return Change(ChangeReason.REPAIR, min(blocks) - 1, max(blocks), sources, kind=record.kind)


def _build_repair_mutations(state: ChainState, repair: Repair) -> list[Mutation]:
    changes = [*repair.difference.changes, *_list_null_timestamp_changes(state, repair)]
    added = AddRecord(repair.record, () if changes else None)
    mutations: list[Mutation] = [RemoveRecords((repair.replaced_id,)), added]
    if (remainder := state.records[repair.replaced_id].remove_sources(repair.record.sources)).sources:
        mutations.append(AddRecord(remainder))
    if row_changes := repair.difference.changes:
        first_block = min(change.ancestor_block for change in row_changes) + 1
        last_block = max(change.last_block for change in row_changes)
        mutations += mark_removed_sources(state, find_unused_fingerprints(state), first_block, last_block)
    mutations += _clear_assurance(repair) + _publish_changes(changes) + _retire_repaired_rows(state, repair)
    return mutations + _require_timestamps(state, repair.record, repair.context)


def _mark_unchecked_blocks(fingerprints: Set[str], first_block: int, last_block: int) -> list[Mutation]:
    return [SetUncheckedBlocks(tuple(sorted(fingerprints)), first_block, last_block)] if fingerprints else []


def _require_timestamps(state: ChainState, record: ManifestEntry, context: FetchContext) -> list[Mutation]:
    if record.lacks_timestamps and any(
        item.block_timestamps and item.version == context.definition_version for item in state.definitions
    ):
        return [RequireTimestamps(((record.first_block, record.last_block),))]
    return []


def _build_timestamp_mutations(state: ChainState, operation: TimestampOperation) -> list[Mutation]:
    match operation:
        case AppendTimestamps(timestamps, is_derived=is_derived):
            return [
                AddTimestamps(timestamps.to_bytes(), int(timestamps.blocks[0]) if is_derived else MAX_BLOCK)
            ]
        case CompactTimestamps(_, page, completed_range, _, remainders):
            return [
                SaveTimestampPage(page, completed_range),
                *(SaveTimestampPage(item, None) for item in remainders),
            ]
        case InvalidateTimestamps(first_block, last_block, are_wrong, drops_rule):
            if drops_rule:
                first_block = state.timestamps.first_derived_block
                are_wrong = first_block < MAX_BLOCK
            page_range = state.timestamps.align_to_pages(first_block, last_block)
            pending = BlockSet(
                (max(record.first_block, page_range[0]), min(record.last_block, page_range[1]))
                for record in list_untimed_records(state, *page_range)
            )
            change = Change(ChangeReason.REPAIR, first_block - 1, last_block)
            return [
                DiscardTimestamps(*page_range, drops_rule),
                RequireTimestamps(tuple(pending)),
                *_publish_changes([change] if are_wrong else []),
            ]


def _delete_unneeded_rows(state: ChainState, prune: Prune) -> list[Mutation]:
    mutations: list[Mutation] = []
    unused_keys = find_unused_timelines(state.derived, state.query_definitions)
    for key in sorted(unused_keys & prune.derived_ranges.keys()):
        timeline, ranges = state.derived[key], list_deletable_ranges(state, key, prune.derived_ranges[key])
        if ranges == timeline.ranges:
            mutations.append(DropTimelines(frozenset([key])))
        elif ranges:
            mutations.append(SaveDerivedPages(key, timeline.identity, (), ranges))
    return mutations


def _drop_unneeded_blocks(state: ChainState, record: ManifestEntry) -> list[Mutation]:
    """A config that needs the blocks again fetches them, and nothing compares the rows with these."""
    number = find_last_needed_block(state, record)
    assert number is not None
    clipped = record.clip_blocks(BlockId(number, state.get_block_hash(number) or b""))
    first_block = number + 1
    mutations: list[Mutation] = [RemoveRecords((record.id,)), AddRecord(clipped)]
    sources = frozenset(key for key in record.sources if key and record.count_source_rows(key))
    if not sources:
        return mutations
    change = Change(ChangeReason.REPAIR, first_block - 1, record.last_block, sources, kind=record.kind)
    mutations += _publish_changes([change])
    if record.kind is RecordKind.EVENTS:
        return mutations + _retire_rows(state, sources, [(first_block, record.last_block)])
    mutations += _mark_unchecked_blocks(find_dependent_fingerprints(state, sources), first_block, MAX_BLOCK)
    return [*mutations, ResetChildren(first_block - 1, PRUNE_REASON, 0.0)]


def _build_prune_mutations(state: ChainState, prune: Prune) -> list[Mutation]:
    blocks = prune.first_block, prune.last_block
    pruned_ranges = [
        (record.first_block, record.last_block)
        for record in state.get_records(RecordKind.EVENTS, *blocks)
        if not prune.fingerprints.isdisjoint(record.sources)
    ]
    mutations = _retire_rows(state, prune.fingerprints, pruned_ranges)
    mutations.append(DiscardSources(tuple(sorted(prune.fingerprints)), *blocks))
    # If the pruned rows are fetched again, nothing compares their creations with those that were saved.
    dependents = find_dependent_fingerprints(state, prune.fingerprints) & find_unused_fingerprints(state)
    mutations += _mark_unchecked_blocks(dependents - prune.fingerprints, *blocks)
    for record in state.get_records(RecordKind.CHILDREN, *blocks):
        if not prune.fingerprints.isdisjoint(record.sources):
            mutations += _mark_unchecked_blocks(dependents, record.first_block, MAX_BLOCK)
            # A process that has loaded these children would keep them if the source is added again.
            return [*mutations, ResetChildren(record.first_block - 1, PRUNE_REASON, 0.0)]
    return mutations


def _build_invalidation_mutations(state: ChainState, invalidation: InvalidateSources) -> list[Mutation]:
    first_block, fingerprints = invalidation.change.block_number, invalidation.fingerprints
    ranges = [(first_block, MAX_BLOCK)]
    dependents = frozenset(find_dependent_fingerprints(state, [invalidation.change.fingerprint]))
    return [
        *mark_removed_sources(state, find_unused_fingerprints(state), first_block, first_block),
        *_mark_unchecked_blocks(dependents - fingerprints, first_block, MAX_BLOCK),
        DiscardSources(tuple(sorted(fingerprints)), first_block, MAX_BLOCK),
        *map(AddRecord, invalidation.prefixes),
        *_publish_changes([Change(ChangeReason.REPAIR, first_block - 1, sources=dependents)]),
        *_retire_rows(state, fingerprints, ranges, (), ranges if invalidation.change.is_forked else ()),
        ResetChildren(first_block - 1, invalidation.reason, invalidation.unix_time),
    ]
