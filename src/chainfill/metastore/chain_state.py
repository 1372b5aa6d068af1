"""A chain's metadata as the fold of its commit log. No I/O and no clock.

Rules:

- Records of one kind never overlap for one source fingerprint.
- The watermark is the end of the gap-free prefix of every source's events and children.
  That prefix ends below the source's `unchecked_blocks`.
- The watermark also stays below the blocks that are known to be wrong, or that lack the required level.
- `blocks` is a hash-linked run that contains `backfill_end_block`. Workers cover blocks at or below the
  base, which are finalized unless finality is unknown or stuck. The head follower covers those above it.
- An entry that lowers the watermark raises the feed's epoch. Unless it is a reorg, it sets `last_error`.
- A rollback cuts records and blocks back to the ancestor and raises the branch epoch.
- Queries see the config's sources, in `query_definitions`. Records and tasks see their parts, in
  `definitions`.

`apply` trusts its input: every mutation comes from an operation whose preconditions held.
"""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, product
from operator import attrgetter

import msgspec
from msgspec import Struct, field

from chainfill.metastore import derived
from chainfill.metastore.assurance import DUE_MARK, LEVEL_MARKS, WRONG_MARK, Assurance, StoredAssurance
from chainfill.metastore.change_feed import ChangeFeed, FeedPosition
from chainfill.metastore.copy_origins import CopyOrigin, update_copy_origins
from chainfill.metastore.coverage import BlockSet, Coverage
from chainfill.metastore.derived import DerivedTimeline, Timelines
from chainfill.metastore.feed_migration import convert_rollbacks
from chainfill.metastore.header_chain import MAX_UNFINALIZED_BLOCKS, HeaderChain, get_lowest_ancestor
from chainfill.metastore.log_history import EntryId, LogHistory
from chainfill.metastore.manifest import (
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
    DiscardFetches,
    DiscardSources,
    DiscardTimestamps,
    DisputeBlocks,
    DropTimelines,
    FinalityMode,
    InlineBlob,
    LinkEntry,
    ManifestEntry,
    MarkRestored,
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
from chainfill.metastore.object_catalog import ObjectCatalog, ObjectHistory
from chainfill.metastore.shared_values import share_record_values
from chainfill.metastore.snapshot import PartitionKey, RollbackEntry, Snapshot, find_ancestor, find_records
from chainfill.metastore.timestamps import TimestampTimeline
from chainfill.metastore.truncated_definitions import relabel_definition
from chainfill.metastore.watermark_falls import ChainError, describe_fall, may_lower_watermark
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.fingerprints import MatchRule
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.model.config.parts import divide_sources

RETAINED_ROLLBACKS = 4096
RETAINED_DEFINITIONS = 16

_PAIR_TAG, _ARRAY_TAG = b"\x92", b"\xdd"
"""MessagePack's arrays with 2 items, and with a 32-bit length."""
_get_first_block = attrgetter("first_block")
_record_decoder = msgspec.msgpack.Decoder(ManifestEntry)


class _Checkpoint(Struct):
    """The stored fields of `ChainState`, under the same names."""

    query_definition: ChainDefinition | None = field(name="definition")
    pending_query_definition: ChainDefinition | None = field(name="pending_definition")
    header_chain: HeaderChain | list[BlockId] = field(name="blocks")
    """Format 1 has only the list."""
    backfill_end_block: int | None = field(name="base_block")
    finalized_block: int | None
    branch_epoch: int
    rollbacks: tuple[RollbackEntry, ...]
    head_report: ReportHead | None
    confirmation: ReportHead | None
    stall_reason: str | None
    object_generation: int
    unverified_records: dict[str, int]
    end_block: BlockId | None = None
    finality_mode: FinalityMode = FinalityMode.UNRECORDED
    fetch_epoch: int = 0
    match_rules: dict[str, MatchRule] = field(default_factory=dict)
    feed: ChangeFeed | None = None
    """None in format 1."""
    previous_definitions: dict[str, ChainDefinition] = field(default_factory=dict)
    object_history: ObjectHistory = field(default_factory=ObjectHistory)
    timestamps: TimestampTimeline = field(default_factory=TimestampTimeline)
    suspect_ranges: SetSuspectRanges = SetSuspectRanges()
    first_disputed_block: int = MAX_BLOCK
    copy_origins: dict[str, CopyOrigin] = field(default_factory=dict)
    unchecked_blocks: dict[str, tuple[tuple[int, int], ...]] = field(default_factory=dict)
    history: LogHistory = LogHistory()
    last_data_entry: EntryId | None = None
    stored_assurance: StoredAssurance = field(name="assurance", default_factory=StoredAssurance)
    last_fall: ChainError | None = None
    derived: dict[str, DerivedTimeline] = field(default_factory=dict)


class ChainState:
    def __init__(self) -> None:
        self.sequence = 0
        self.history = LogHistory()
        self.last_data_entry: EntryId | None = None
        """The last one that added a record or changed the feed. Cursors name it."""
        self.query_definition: ChainDefinition | None = None
        """The active definition, which answers queries."""
        self.pending_query_definition: ChainDefinition | None = None
        """Backfills beside the active definition and then replaces it."""
        self.previous_definitions: dict[str, ChainDefinition] = {}
        """The last ones that answered queries, by version. Cursors name them."""
        self.feed = ChangeFeed()
        self.timestamps = TimestampTimeline()
        self.derived: Timelines = {}
        self.match_rules: dict[str, MatchRule] = {}
        """By fingerprint, for the parts in use and for earlier ones that still have records."""
        self.copy_origins: dict[str, CopyOrigin] = {}
        """By fingerprint, for the parts of `match_rules` that were copied."""
        self.unchecked_blocks: dict[str, tuple[tuple[int, int], ...]] = {}
        """By fingerprint, the ascending saved ranges that must be repaired before they are read or copied."""
        self.assurance = Assurance()
        self.header_chain = HeaderChain()
        self.backfill_end_block: int | None = None
        self.finalized_block: int | None = None
        """The provider's finalized block, which may be far above the watermark."""
        self.finality_mode = FinalityMode.CONFIGURED_DEPTH
        self.fetch_epoch = 0
        """The rows of a task with a lower one are refused."""
        self.branch_epoch = 0
        self.rollbacks: tuple[RollbackEntry, ...] = ()
        self.last_fall: ChainError | None = None
        """Of the watermark, if no rollback explains it and none with an error has followed."""
        self.head_report: ReportHead | None = None
        self.confirmation: ReportHead | None = None
        """The last report that confirmed blocks."""
        self.first_disputed_block = MAX_BLOCK
        self.stall_reason: str | None = None
        self.suspect_ranges = SetSuspectRanges()
        self.objects = ObjectCatalog()
        self.end_block: BlockId | None = None
        self.unverified_records: dict[str, int] = {}
        """Commit sequence numbers of the records that no later poll has found the tip unchanged for.

        After a reorg below the base they may hold blocks of either branch, or of both.
        """

        self.records: dict[str, ManifestEntry] = {}
        self.coverage = Coverage()
        self.inline_bytes = 0
        self.partitions: dict[PartitionKey, list[ManifestEntry]] = {}
        self._row_counts: dict[PartitionKey, dict[int, int]] = {}
        self._removed_records: list[ManifestEntry] = []
        """By the entry that is being applied."""
        self._snapshots: dict[tuple[str, str], Snapshot] = {}
        self._watermarks: dict[int, tuple[ChainDefinition, int | None]] = {}
        """By the id of the definition, which each entry keeps alive."""

    @property
    def query_definitions(self) -> list[ChainDefinition]:
        """The active definition, then the pending one."""
        return [item for item in (self.query_definition, self.pending_query_definition) if item]

    @property
    def definitions(self) -> list[ChainDefinition]:
        return [definition.parts for definition in self.query_definitions]

    @property
    def definition(self) -> ChainDefinition | None:
        return self.query_definition and self.query_definition.parts

    @property
    def pending_definition(self) -> ChainDefinition | None:
        return self.pending_query_definition and self.pending_query_definition.parts

    @property
    def blocks(self) -> list[BlockId]:
        return self.header_chain.blocks

    @property
    def lowest_ancestor(self) -> int:
        return get_lowest_ancestor(self.finalized_block, self.backfill_end_block or 0)

    @property
    def object_generation(self) -> int:
        return self.objects.generation

    @property
    def object_history(self) -> ObjectHistory:
        return self.objects.history

    @property
    def stored_assurance(self) -> StoredAssurance:
        return self.assurance.export_state()

    @property
    def tip(self) -> BlockId | None:
        return self.blocks[-1] if self.blocks else None

    @property
    def last_entry(self) -> EntryId:
        return EntryId(self.history.writer_id, self.sequence)

    @property
    def last_error(self) -> ChainError | None:
        errors = (ChainError(item.reason, item.unix_time) for item in self.rollbacks[::-1] if item.is_error)
        return self.last_fall or next(errors, None)

    def has_entry(self, entry: EntryId) -> bool:
        return entry.sequence <= self.sequence and self.history.may_contain(entry)

    def find_definition(self, version: str) -> ChainDefinition | None:
        """Return the active, the pending or a retained previous definition."""
        current = (definition for definition in self.query_definitions if definition.version == version)
        return next(current, self.previous_definitions.get(version))

    def get_block_hash(self, number: int) -> bytes | None:
        """Return the hash from the hash-linked run, or from a record that ends at this block."""
        if block_hash := self.header_chain.get_hash(number):
            return block_hash
        records = (record for kind in RecordKind for record in self.get_records(kind, number, number))
        hashes = (record.last_block_hash for record in records if record.last_block == number)
        return next(filter(None, hashes), None)

    def get_records(
        self, kind: RecordKind, first_block: int = 0, last_block: int = MAX_BLOCK
    ) -> list[ManifestEntry]:
        return find_records(self.partitions, kind, first_block, last_block)

    def get_ancestor(self, epoch: int) -> int | None:
        """Return the lowest ancestor of the rollbacks after `epoch`, or None if there were none."""
        return find_ancestor(self.rollbacks, epoch)

    def is_abandoned(self, epoch: int, block_number: int) -> bool:
        """Tell whether a rollback after `epoch` cut `block_number` off."""
        ancestor = self.get_ancestor(epoch)
        return ancestor is not None and ancestor < block_number

    def lacks_position(self, position: FeedPosition, is_current: bool = False) -> bool:
        """Tell whether `position` is that of a lost entry or, unless the state is current, of a new leader.

        With `is_current`, an entry above `sequence` is lost too. The feed describes what a restore has lost.
        """
        if position.entry is None or any(
            item.backup_epoch <= position.epoch < item.restored_epoch for item in self.feed.lost_epochs
        ):
            return False
        return not (self.has_entry if is_current else self.history.may_contain)(position.entry)

    def list_lost_blocks(self, position: FeedPosition, last_block: int) -> list[Change]:
        """Check a position without an entry, as of formats 1 and 2, like an anchor at `last_block`."""
        if position.entry is not None:
            return []
        # The first term after the loss may not have started yet.
        return list(self._build_feed_with_gap(self.feed.epoch).list_anchor_losses(position.epoch, last_block))

    def _build_feed_with_gap(self, next_epoch: int) -> ChangeFeed:
        watermark = self.get_watermark(self.query_definition) if self.query_definition else None
        return self.feed.skip_epochs(next_epoch, max(watermark or 0, self.finalized_block or 0))

    def get_last_checked_block(self, fingerprint: str) -> int:
        """Return the block before the source's first unchecked one, or `MAX_BLOCK`."""
        ranges = self.unchecked_blocks.get(fingerprint)
        return ranges[0][0] - 1 if ranges else MAX_BLOCK

    def _get_prefix_end(self, definition: ChainDefinition, kinds: Iterable[RecordKind]) -> int | None:
        if self.tip is None:
            return None
        limit = (
            self.tip.number if definition.end_block is None else min(self.tip.number, definition.end_block)
        )
        parts = definition.parts.sources
        ends = (self.coverage.get_prefix_end(kind, part) for kind in kinds for part in parts)
        end = min([limit, *ends, *(self.get_last_checked_block(part.fingerprint) for part in parts)])
        return None if end < min(source.start_block for source in definition.sources) <= limit else end

    def get_saved_block(self, definition: ChainDefinition) -> int | None:
        """Return the end of the gap-free prefix, which may have blocks that are known to lack logs."""
        return self._get_prefix_end(definition, RecordKind)

    def get_servable_block(
        self, definition: ChainDefinition, level: AssuranceLevel = AssuranceLevel.FETCHED
    ) -> int | None:
        """Return the part of `get_saved_block` that has `level` and the level that `definition` requires."""
        saved_block = self.get_saved_block(definition)
        if (mark := LEVEL_MARKS.get(max(level, definition.required_level))) is None:
            return saved_block
        end = self.assurance.get_servable_end(mark, definition.parts.sources)
        return _exclude_blocks(saved_block, end + 1, _get_start_block(definition))

    def get_first_incomplete_block(self, definition: ChainDefinition | None = None) -> int:
        """Return the lowest block known to be wrong, or `MAX_BLOCK`. The default is the active one."""
        definition = definition or self.query_definition
        fingerprints = [part.fingerprint for part in definition.parts.sources] if definition else []
        return min(
            self.suspect_ranges.first_pending_block, self.assurance.get_first_wrong_block(fingerprints)
        )

    def list_incomplete_ranges(self) -> list[tuple[int, int]]:
        """Return the blocks of the active definition that are known to be wrong."""
        first_block = self.suspect_ranges.first_pending_block
        suspect = [
            (max(blocks.first_block, first_block), blocks.last_block)
            for blocks in self.suspect_ranges.ranges
            if blocks.is_incomplete and blocks.last_block >= first_block
        ]
        sources = self.definition.sources if self.definition else ()
        return [*suspect, *self.assurance.collect_blocks(WRONG_MARK, sources)]

    def exclude_incomplete_blocks(self, block_number: int | None, start_block: int) -> int | None:
        """Lower `block_number` below the blocks that are known to lack logs."""
        return _exclude_blocks(block_number, self.get_first_incomplete_block(), start_block)

    def get_assured_block(self, definition: ChainDefinition, level: AssuranceLevel) -> int | None:
        """Return the part of the watermark in which every block has at least `level`."""
        mark = LEVEL_MARKS.get(level)
        end = MAX_BLOCK if mark is None else self.assurance.get_prefix_end(mark, definition.parts.sources)
        return _exclude_blocks(self._get_watermark(definition, level), end + 1, _get_start_block(definition))

    def _get_watermark(self, definition: ChainDefinition, level: AssuranceLevel) -> int | None:
        block_number, first_block = (
            self.get_servable_block(definition, level),
            self.get_first_incomplete_block(definition),
        )
        return _exclude_blocks(block_number, first_block, _get_start_block(definition))

    def get_watermark(self, definition: ChainDefinition) -> int | None:
        """A cursor of a previous `definition` reads no block below the level that the active one requires."""
        if id(definition) not in self._watermarks:
            versions = (item.parts.version for item in self.query_definitions)
            active = (
                definition if definition.parts.version in versions else self.query_definition or definition
            )
            self._watermarks[id(definition)] = (
                definition,
                self._get_watermark(definition, active.required_level),
            )
        return self._watermarks[id(definition)][1]

    def list_due_head_ranges(self, definition: ChainDefinition) -> list[tuple[int, int]]:
        """Return the saved blocks that the head follower has to read again.

        It has saved them without evidence, or they lie above the base and lack the required level.
        """
        sources = definition.parts.sources
        ranges = list(self.assurance.collect_blocks(DUE_MARK, sources))
        mark, saved_block = LEVEL_MARKS.get(definition.required_level), self.get_saved_block(definition)
        if mark is not None and saved_block is not None:
            assured, blocks = (
                self.assurance.get_coverage(mark),
                ((self.backfill_end_block or 0) + 1, saved_block),
            )
            for kind, source in product(RecordKind, sources):
                ranges += assured.list_missing_blocks(kind, source, *blocks)
        return list(BlockSet(ranges))

    def get_watermark_hash(self, watermark: int) -> bytes | None:
        if self.end_block is not None and self.end_block.number == watermark:
            return self.end_block.hash
        return self.get_block_hash(watermark)

    def get_finalized_block(self, watermark: int | None) -> int | None:
        """Return the finalized part of `watermark`."""
        finalized = self.finalized_block
        return None if watermark is None or finalized is None else min(watermark, finalized)

    def get_finality_warning(self) -> str | None:
        """Explain why old blocks stay unfinalized, if they do."""
        definitions = self.definitions
        if self.head_report is None or not definitions or definitions[-1].finality_depth is not None:
            return None
        number = self.finalized_block or 0
        lag = self.head_report.head_block - number
        if number == 0 and self.finality_mode <= FinalityMode.UNRECORDED:
            cause = "no endpoint has reported a finalized block"
        elif self.finality_mode is FinalityMode.DEFAULT_DEPTH or (
            lag > MAX_UNFINALIZED_BLOCKS and number < (self.backfill_end_block or 0)
        ):
            cause = f"finality stays at block {number}, {lag} blocks below the head"
        else:
            return None
        return f"{cause}, so events stay unfinalized. Set finality_depth if the `finalized` tag does not work"

    def get_snapshot(self, definition: ChainDefinition) -> Snapshot:
        """Return the view under `definition`. It is the same object until the records change."""
        if definition.cache_key not in self._snapshots:
            self._snapshots[definition.cache_key] = self._build_snapshot(definition, *RecordKind)
        return self._snapshots[definition.cache_key]

    def build_child_snapshot(self, definition: ChainDefinition) -> Snapshot:
        """Return a view without the records of events, which are most of a snapshot's cost."""
        return self._build_snapshot(definition, RecordKind.CHILDREN)

    def _build_snapshot(self, definition: ChainDefinition, *kinds: RecordKind) -> Snapshot:
        fingerprints = {part.fingerprint for part in definition.parts.sources}
        keys = [key for key in self.partitions if key[0] in kinds and not fingerprints.isdisjoint(key[1])]
        watermark = self.get_watermark(definition)
        return Snapshot(
            definition=definition,
            watermark=watermark,
            watermark_hash=None if watermark is None else self.get_watermark_hash(watermark),
            finalized_block=self.get_finalized_block(watermark),
            discovery_frontier=self.exclude_incomplete_blocks(
                self._get_prefix_end(definition, [RecordKind.CHILDREN]), 0
            ),
            branch_epoch=self.branch_epoch,
            rollbacks=self.rollbacks,
            timestamps=self.timestamps,
            feed_position=FeedPosition(
                self.feed.epoch,
                self.finalized_block,
                self.feed.rewrites,
                self.feed.log_id,
                self.last_data_entry,
            ),
            partitions={key: tuple(self.partitions[key]) for key in keys},
            row_counts={key: dict(self._row_counts[key]) for key in keys},
            derived=self.derived,
        )

    def apply(self, sequence: int, mutations: Sequence[Mutation]) -> None:
        if sequence != self.sequence + 1:
            raise ValueError(f"expected log entry {self.sequence + 1}, found {sequence}")
        self.sequence, previous_feed = sequence, self.feed
        previous_epoch, definition = self.branch_epoch, self.query_definition
        watermark = self.get_watermark(definition) if definition and may_lower_watermark(mutations) else None
        for mutation in mutations:
            self._apply_mutation(mutation)
            if not isinstance(mutation, ReportHead | LinkEntry):
                self._snapshots.clear()
                self._watermarks.clear()
        if self._removed_records:
            self.assurance.clear_unsaved_blocks(sequence, self._removed_records, self.coverage)
            self._removed_records = []
            self._watermarks.clear()
        if watermark is not None and isinstance(link := mutations[-1], LinkEntry) and link.unix_time:
            has_fallen = self._record_fall(watermark, previous_epoch, link.unix_time)
            if has_fallen and self.feed.epoch == previous_feed.epoch:
                self.feed = self.feed.append_changes([], self.finalized_block)
        if self.feed is not previous_feed or any(isinstance(item, AddRecord) for item in mutations):
            self.last_data_entry = self.last_entry

    def _record_fall(self, previous_watermark: int, previous_epoch: int, unix_time: float) -> bool:
        """Return whether the entry has lowered the watermark, and no reorg, error or `end_block` says why."""
        rollbacks = [item for item in self.rollbacks if item.epoch > previous_epoch]
        if (definition := self.query_definition) is None or any(item.is_error for item in rollbacks):
            return False
        end_block = MAX_BLOCK if definition.end_block is None else definition.end_block
        expected = min(previous_watermark, end_block, *(item.ancestor_block for item in rollbacks))
        watermark, saved_block = self.get_watermark(definition), self.get_saved_block(definition)
        if expected < _get_start_block(definition) or (watermark is not None and watermark >= expected):
            return False
        reason = describe_fall(
            expected,
            -1 if saved_block is None else saved_block,
            self.assurance.get_first_wrong_block(part.fingerprint for part in definition.parts.sources),
            self.suspect_ranges.first_pending_block,
        )
        self.last_fall = ChainError(reason, unix_time)
        return True

    def _apply_mutation(self, mutation: Mutation) -> None:
        match mutation:
            case AddRecord(record, inputs):
                if inputs is not None:
                    update_copy_origins(self.copy_origins, record, inputs, self.coverage, self.match_rules)
                self._add_record(record)
                self.unverified_records[record.id] = self.sequence
            case LinkEntry(_, writer_id):
                self.history = self.history.add_entry(EntryId(writer_id, self.sequence))
            case RemoveRecords(ids):
                for record_id in ids:
                    self._remove_record(self.records[record_id])
            case SetChildDigests(record_id, digests):
                self._remove_record(record := self.records[record_id])
                self._add_record(msgspec.structs.replace(record, child_digests=digests))
            case DeactivateDefinitions():
                self._retain_definition(self.query_definition)
                self.query_definition = self.pending_query_definition = None
            case DiscardSources():
                self._discard_sources(mutation)
            case SetUncheckedBlocks(fingerprints, first_block, last_block, is_unchecked):
                update_blocks = self._mark_unchecked_blocks if is_unchecked else self._clear_unchecked_blocks
                update_blocks(fingerprints, first_block, last_block)
            case SetAssurance():
                self.assurance.add_evidence(mutation)
            case ClearAssurance():
                self.assurance.clear_changed_blocks(self.sequence, mutation)
            case MarkWrongBlocks():
                first_block = self.get_first_incomplete_block()
                self.assurance.mark_wrong_blocks(mutation)
                self._raise_epoch_after_fall(first_block)
            case ResetChildren():
                self._raise_branch_epoch(mutation)
            case AppendBlocks(hashes):
                self.header_chain.append_hashes(hashes)
            case PrependBlocks(child, hashes, may_start_with_skip):
                self.header_chain.prepend_hashes(child, hashes, may_start_with_skip)
            case SetBase(block, is_skipped):
                self.backfill_end_block = block.number
                self.finalized_block = self.finalized_block or 0  # No reorg replaces the genesis block.
                self.header_chain.move_base(block, is_skipped)
            case AddCheckpoint(block):
                self.header_chain.add_checkpoint(block, self.lowest_ancestor)
            case DiscardFetches():
                self.fetch_epoch += 1
            case RejectLogs(last_block):
                self.header_chain.last_rejected_block = last_block
            case SetEndBlock(block):
                self.end_block = block
            case SetFinalized(block_number, mode):
                self.finalized_block, self.finality_mode = block_number, max(mode, self.finality_mode)
            case RequireTimestamps() | AddTimestamps() | SaveTimestampPage(None) | SetGenesisHash():
                self.timestamps = self.timestamps.apply_mutation(mutation)
            case SaveTimestampPage(TimestampPage(first_block, last_block)) | DiscardTimestamps(
                first_block, last_block
            ):
                self._set_timestamps(self.timestamps.apply_mutation(mutation), first_block, last_block)
            case SaveDerivedPages() | RetireDerivedRows() | RetireLostPages() | DropTimelines():
                self.derived = derived.apply_mutation(self.derived, mutation, self.objects)
            case PublishChanges(changes, keeps_derived_rows):
                self._publish_changes(changes, keeps_derived_rows)
            case StartLog(log_id, min_epoch, reason):
                self.feed = self.feed.start_log(log_id, min_epoch, reason)
            case SkipEpochs(next_epoch):
                self.feed = self._build_feed_with_gap(next_epoch)
            case MarkRestored(min_epoch, min_gap):
                min_epoch = max(min_epoch, self.feed.epoch + min_gap)
                self.objects.mark_restored()
                self.feed = self.feed.append_restore(
                    min_epoch, self._list_unsaved_rows(), self.finalized_block
                )
            case Rollback(ancestor_block, ancestor_hash):
                change = Change(ChangeReason.REORG if ancestor_hash else ChangeReason.REPAIR, ancestor_block)
                self._publish_changes([change], keeps_derived_rows=False)
                self._roll_back(mutation)
            case ReportHead():
                self.head_report = mutation
                self.unverified_records = {
                    record_id: sequence
                    for record_id, sequence in self.unverified_records.items()
                    if sequence > mutation.after_sequence
                }
                if mutation.confirmed_block is not None:
                    self.confirmation = mutation
            case DisputeBlocks(first_block):
                self.first_disputed_block = first_block
            case ProposeDefinition(definition, narrows_addresses):
                self._retain_definition(self.pending_query_definition)
                self._propose_definition(definition, narrows_addresses)
            case RelabelDefinition(version):
                self._relabel_definition(version)
            case ActivateDefinition():
                self._retain_definition(self.query_definition)
                self.query_definition, self.pending_query_definition = self.pending_query_definition, None
            case SetStallReason(reason):
                self.stall_reason = reason
            case SetSuspectRanges():
                first_block, self.suspect_ranges = self.get_first_incomplete_block(), mutation
                self._raise_epoch_after_fall(first_block)
            case RaiseObjectGeneration(unix_time):
                self.objects.raise_generation(unix_time)
            case SetReplication(copy_count, disk_ids):
                self.objects.set_replication(copy_count, disk_ids)
            case SetPlacements(placements):
                self.objects.history.placements.update(placements)
            case SetObjectNamespace(namespace, unix_time, is_store_exclusive):
                self.objects.set_namespace(namespace, unix_time, is_store_exclusive)

    def _publish_changes(self, changes: Sequence[Change], keeps_derived_rows: bool) -> None:
        self.feed = self.feed.append_changes(changes, self.finalized_block)
        for change in () if keeps_derived_rows else changes:
            self.derived = derived.apply_change(self.derived, change, self.objects)

    def _raise_epoch_after_fall(self, previous_incomplete_block: int) -> None:
        """The watermark falls only with a new epoch. No row has changed yet, so cursors continue."""
        if self.get_first_incomplete_block() < previous_incomplete_block:
            self.feed = self.feed.append_changes([], self.finalized_block)

    def _set_timestamps(self, timeline: TimestampTimeline, first_block: int, last_block: int) -> None:
        """Only the pages that overlap the blocks may differ."""
        for page in timeline.get_pages(first_block, last_block):
            self.objects.add_references(page)
        for page in self.timestamps.get_pages(first_block, last_block):
            self.objects.remove_references(page)
        self.timestamps = timeline

    def _list_unsaved_rows(self) -> list[Change]:
        changes = []
        listed: frozenset[str] = frozenset()
        for definition in self.query_definitions:
            watermark = self.get_watermark(definition)
            sources = frozenset(source.fingerprint for source in definition.sources)
            ancestor_block = -1 if watermark is None else watermark
            changes.append(
                Change(ChangeReason.RESTORE, ancestor_block, sources=sources - listed if listed else None)
            )
            listed = sources
        return changes

    def _retain_definition(self, definition: ChainDefinition | None) -> None:
        if definition is not None:
            self.previous_definitions.pop(definition.version, None)
            retained = [*self.previous_definitions.values(), definition][-RETAINED_DEFINITIONS:]
            self.previous_definitions = {item.version: item for item in retained}

    def _relabel_definition(self, version: str) -> None:
        self._retain_definition(
            relabel_definition(item) if (item := self.previous_definitions.pop(version, None)) else None
        )
        self.query_definition, self.pending_query_definition = (
            relabel_definition(item) if item and item.version == version else item
            for item in (self.query_definition, self.pending_query_definition)
        )

    def _propose_definition(self, definition: ChainDefinition, narrows_addresses: bool) -> None:
        active, pending = self.query_definition, self.pending_query_definition
        if active is None:
            self.query_definition = self._divide_sources(definition, narrows_addresses)
        elif active.version == definition.version:
            self.pending_query_definition = None
        elif pending is None or pending.version != definition.version:
            self.pending_query_definition = self._divide_sources(definition, narrows_addresses)

    def divide_definition(
        self, definition: ChainDefinition, narrows_addresses: bool = True
    ) -> tuple[ChainDefinition, list[MatchRule]]:
        """Return `definition` with the parts that a proposal would give it now, and their match rules."""
        row_counts: Counter[str] = Counter()
        for (_, fingerprints), counts in self._row_counts.items():
            for bit, fingerprint in enumerate(fingerprints):
                row_counts[fingerprint] += sum(count for mask, count in counts.items() if mask >> bit & 1)
        stored = {rule: row_counts[key] for key, rule in self.match_rules.items() if key in row_counts}
        return divide_sources(definition, stored, self.query_definitions, narrows_addresses)

    def _divide_sources(self, definition: ChainDefinition, narrows_addresses: bool) -> ChainDefinition:
        definition, new_rules = self.divide_definition(definition, narrows_addresses)
        retained = {fingerprint for _, fingerprints in self.partitions for fingerprint in fingerprints}
        retained.update(part.fingerprint for item in self.definitions for part in item.sources)
        self.assurance.forget_wrong_blocks(0, self.match_rules.keys() - retained)
        self.copy_origins = {key: item for key, item in self.copy_origins.items() if key in retained}
        self.match_rules = {key: rule for key, rule in self.match_rules.items() if key in retained}
        self.match_rules.update((rule.fingerprint, rule) for rule in new_rules)
        return definition

    def _add_record(self, record: ManifestEntry) -> None:
        self._index_record(record)
        self.coverage.add(record)

    def _index_record(self, record: ManifestEntry) -> None:
        """Add `record` to everything but `coverage`."""
        share_record_values(record)
        key = (record.kind, record.sources)
        if (partition := self.partitions.get(key)) is None:
            self.partitions[key], self._row_counts[key] = [record], defaultdict(int)
        elif partition[-1].first_block < record.first_block:
            partition.append(record)
        else:
            partition.insert(bisect_left(partition, record.first_block, key=_get_first_block), record)
        self.records[record.id] = record
        self.objects.add_references(record)
        self._update_totals(record, self._row_counts[key], 1)

    def _remove_record(self, record: ManifestEntry) -> None:
        key = (record.kind, record.sources)
        partition = self.partitions[key]
        del partition[bisect_left(partition, record.first_block, key=_get_first_block)]
        del self.records[record.id]
        self._removed_records.append(record)
        self.objects.remove_references(record)
        self.coverage.remove(record)
        self._update_totals(record, self._row_counts[key], -1)
        if not partition:
            del self.partitions[key], self._row_counts[key]

    def _update_totals(self, record: ManifestEntry, row_counts: dict[int, int], sign: int) -> None:
        self.inline_bytes += sign * count_inline_bytes(record)
        for entry in record.row_counts:
            row_counts[entry.source_mask] += sign * entry.count

    def _mark_unchecked_blocks(self, fingerprints: Iterable[str], first_block: int, last_block: int) -> None:
        for fingerprint in fingerprints:
            saved = (blocks for kind in RecordKind for blocks in self.coverage.get_blocks(kind, fingerprint))
            added = ((max(first, first_block), min(last, last_block)) for first, last in saved)
            if ranges := tuple(BlockSet([*self.unchecked_blocks.get(fingerprint, ()), *added])):
                self.unchecked_blocks[fingerprint] = ranges

    def _clear_unchecked_blocks(self, fingerprints: Iterable[str], first_block: int, last_block: int) -> None:
        for fingerprint in self.unchecked_blocks.keys() & fingerprints:
            blocks = BlockSet(self.unchecked_blocks[fingerprint])
            blocks.remove(first_block, last_block)
            if ranges := tuple(blocks):
                self.unchecked_blocks[fingerprint] = ranges
            else:
                del self.unchecked_blocks[fingerprint]

    def _discard_sources(self, discard: DiscardSources) -> None:
        fingerprints = set(discard.fingerprints)
        self._clear_unchecked_blocks(fingerprints, discard.first_block, discard.last_block)
        for kind in RecordKind:
            for record in reversed(self.get_records(kind, discard.first_block, discard.last_block)):
                if not fingerprints.isdisjoint(record.sources):
                    self._remove_record(record)
                    if (remainder := record.remove_sources(fingerprints)).sources:
                        self._add_record(remainder)
        if not self.records:
            self._set_timestamps(self.timestamps.truncate(-1), 0, MAX_BLOCK)

    def _roll_back(self, rollback: Rollback) -> None:
        ancestor = rollback.ancestor_block
        self._raise_branch_epoch(rollback)
        self._clear_unchecked_blocks(self.unchecked_blocks, ancestor + 1, MAX_BLOCK)
        self.assurance.forget_wrong_blocks(ancestor + 1)
        for kind in RecordKind:
            for record in reversed(self.get_records(kind, ancestor + 1)):
                self._remove_record(record)
                if record.has_block_counts and record.first_block <= ancestor and rollback.ancestor_hash:
                    self._add_record(record.clip_blocks(BlockId(ancestor, rollback.ancestor_hash)))
        if rollback.ancestor_hash is not None:
            self._set_timestamps(self.timestamps.truncate(ancestor), ancestor, MAX_BLOCK)
            self.header_chain.roll_back(BlockId(ancestor, rollback.ancestor_hash))
            assert self.backfill_end_block is not None and self.finalized_block is not None
            self.backfill_end_block = min(self.backfill_end_block, ancestor)
            self.finalized_block = min(self.finalized_block, ancestor)
            self.confirmation = None
            if ancestor < self.first_disputed_block:
                self.first_disputed_block = MAX_BLOCK
        if self.end_block is not None and self.end_block.number > ancestor:
            self.end_block = None

    def _raise_branch_epoch(self, rollback: Rollback | ResetChildren) -> None:
        ancestor = rollback.ancestor_block
        depth = self.blocks[-1].number - ancestor
        self.branch_epoch += 1
        entry = RollbackEntry(
            self.branch_epoch, ancestor, rollback.reason, rollback.unix_time, depth, self.feed.epoch
        )
        if entry.is_error:
            self.last_fall = None
        entries = [*self.rollbacks, entry]
        if len(entries) > RETAINED_ROLLBACKS:
            # The merged entry keeps the lower ancestor, so a very old cursor is refused, never accepted.
            lowest = min(entries[0].ancestor_block, entries[1].ancestor_block)
            entries[:2] = [msgspec.structs.replace(entries[1], ancestor_block=lowest)]
        self.rollbacks = tuple(entries)

    def encode_checkpoint(self) -> bytes:
        return b"".join(self.encode_checkpoint_chunks())

    def encode_checkpoint_chunks(self) -> Iterator[bytes]:
        """The chunks have the state as of this call. Records are frozen, so a thread may encode them."""
        fields = _Checkpoint(**{name: getattr(self, name) for name in _Checkpoint.__struct_fields__})
        records = [record for partition in self.partitions.values() for record in partition]
        header = _PAIR_TAG + msgspec.msgpack.encode(fields) + _ARRAY_TAG + len(records).to_bytes(4)
        return chain([header], map(msgspec.msgpack.encode, records))

    @classmethod
    def decode_checkpoint(cls, sequence: int, payload: bytes) -> "ChainState":
        # Each record is decoded by itself, so that the values which it shares are freed before the next.
        fields, records = msgspec.msgpack.decode(payload, type=tuple[_Checkpoint, list[msgspec.Raw]])
        if isinstance(fields.header_chain, list):
            fields.header_chain = HeaderChain(fields.header_chain)
        state = cls()
        state.sequence = sequence
        values = msgspec.structs.asdict(fields)
        state.objects = ObjectCatalog(values.pop("object_generation"), values.pop("object_history"))
        state.assurance = Assurance(values.pop("stored_assurance"))
        vars(state).update(values)
        state.feed = fields.feed or convert_rollbacks(fields.rollbacks)
        for record in records:
            state._index_record(_record_decoder.decode(record))
        for partition in state.partitions.values():
            state.coverage.add_partition(partition)
        for page in state.timestamps.pages:
            state.objects.add_references(page)
        for timeline in state.derived.values():
            for derived_page in timeline.pages:
                state.objects.add_references(derived_page)
        return state


def _get_start_block(definition: ChainDefinition) -> int:
    return min(source.start_block for source in definition.sources)


def _exclude_blocks(block_number: int | None, first_excluded_block: int, start_block: int) -> int | None:
    if block_number is None or block_number < first_excluded_block:
        return block_number
    return first_excluded_block - 1 if first_excluded_block > start_block else None


def count_blob_bytes(record: ManifestEntry) -> int:
    return count_inline_bytes(record) + sum(blob.size for blob in record.object_blobs)


def count_inline_bytes(record: ManifestEntry) -> int:
    logs, children = record.logs, record.children
    size = len(logs.data) if isinstance(logs, InlineBlob) else 0
    return size + len(children.data) if isinstance(children, InlineBlob) else size
