"""The stored form of a chain's metadata: records, and the mutations of its commit log."""

from collections import Counter
from collections.abc import Collection
from enum import IntEnum, StrEnum

from msgspec import Struct
from msgspec.structs import replace

from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.derived import TransactionField
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition

FORMAT_VERSION = 6
"""Each version reads all earlier ones. See docs/storage-format.md."""
REORG_REASON = "reorg"
"""`Rollback.reason` for an ordinary reorg."""
PRUNE_REASON = "prune"


class InlineBlob(Struct, frozen=True, array_like=True, tag=0, weakref=True):
    data: bytes


class ObjectBlob(Struct, frozen=True, array_like=True, tag=1, gc=False):
    key: str
    size: int
    checksum: int
    """XXH3-64 of the whole object."""
    footer_size: int = 0
    """Length of a segment's trailing metadata, which holds the checksums of its parts."""
    footer_checksum: int = 0
    index_offset: int = 0
    """Where a segment's index starts, so that one request reads the index and the footer."""
    disk_ids: tuple[int, ...] = ()
    """Under direct replication, the disks that had a synced copy when the record was committed."""


Blob = InlineBlob | ObjectBlob


class RecordKind(IntEnum):
    EVENTS = 0
    CHILDREN = 1


class RowCount(Struct, frozen=True, array_like=True, gc=False):
    last_block: int
    source_mask: int
    count: int


class ManifestEntry(Struct, frozen=True, array_like=True, gc=False):
    """All rows of `sources` in a block range. Blob rows outside the range or the sources are void."""

    id: str
    """Random, so that a repeated commit request is recognized."""
    kind: RecordKind
    first_block: int
    last_block: int
    last_block_hash: bytes
    """May be empty if the record has a successor or only children, or if its header is not served."""
    sources: tuple[str, ...]
    """The fingerprint for each bit of a row's source mask, or "" where the bit is not covered."""
    logs: Blob | None = None
    """Matching logs, or for CHILDREN the creation logs with the bits of the sources that they feed."""
    children: Blob | None = None
    row_counts: tuple[RowCount, ...] = ()
    has_block_counts: bool = False
    """`row_counts` is per block, so a rollback can clip the record instead of dropping it."""
    first_timestamp: int = 0
    last_timestamp: int = 0
    """Bounds of the rows' timestamps. The first is 0 if there is no row, or any row has no timestamp."""
    content_digest: int = 0
    """Of the rows of `logs`, whatever their encoding. 0 if unknown."""
    void_row_count: int = 0
    """Rows of `logs` that have lost all of their sources. Compaction frees their space."""
    child_digests: tuple[int, ...] = ()
    """For each of `sources`, of its rows in `children`. Empty if unknown, or if that blob is no object."""

    def remove_sources(self, fingerprints: Collection[str]) -> "ManifestEntry":
        """Return the record with the same blobs and fewer `sources`, which may then be empty."""
        mask = sum(1 << bit for bit, key in enumerate(self.sources) if key and key not in fingerprints)
        counts: Counter[tuple[int, int]] = Counter()
        for entry in self.row_counts:
            if entry.source_mask & mask:
                counts[entry.last_block, entry.source_mask & mask] += entry.count
        return replace(
            self,
            sources=tuple("" if key in fingerprints else key for key in self.sources[: mask.bit_length()]),
            row_counts=tuple(RowCount(*key, count) for key, count in counts.items()),
            content_digest=0,
            void_row_count=self.void_row_count + self.row_count - counts.total(),
        )

    def clip_blocks(self, last_block: "BlockId") -> "ManifestEntry":
        """Return the record through `last_block`. Its `row_counts` are right only with `has_block_counts`."""
        return replace(
            self,
            last_block=last_block.number,
            last_block_hash=last_block.hash,
            row_counts=tuple(entry for entry in self.row_counts if entry.last_block <= last_block.number),
            content_digest=0,
            child_digests=(),
        )

    def count_source_rows(self, fingerprint: str) -> int:
        bit = self.sources.index(fingerprint)
        return sum(entry.count for entry in self.row_counts if entry.source_mask >> bit & 1)

    @property
    def lacks_timestamps(self) -> bool:
        return bool(self.row_counts) and not self.first_timestamp

    @property
    def row_count(self) -> int:
        return sum(entry.count for entry in self.row_counts)

    @property
    def source_mask(self) -> int:
        """The bits of a row's source mask that the record covers."""
        return sum(1 << index for index, fingerprint in enumerate(self.sources) if fingerprint)

    @property
    def blobs(self) -> list[Blob]:
        return [blob for blob in (self.logs, self.children) if blob is not None]

    @property
    def object_blobs(self) -> list[ObjectBlob]:
        return [blob for blob in (self.logs, self.children) if isinstance(blob, ObjectBlob)]


class BlockId(Struct, frozen=True, array_like=True):
    number: int
    hash: bytes


class AddRecord(Struct, frozen=True, array_like=True, tag=0):
    record: ManifestEntry
    input_fingerprints: tuple[str, ...] | None = None
    """The sources from which the rows were copied, or none if they were fetched. None if they only moved."""


class RemoveRecords(Struct, frozen=True, array_like=True, tag=1):
    ids: tuple[str, ...]


class SetChildDigests(Struct, frozen=True, array_like=True, tag=34):
    """For a record that an earlier release wrote, or that was clipped."""

    record_id: str
    digests: tuple[int, ...]


class AppendBlocks(Struct, frozen=True, array_like=True, tag=2):
    """Extend the hash-linked run of blocks."""

    hashes: tuple[bytes, ...]


class PrependBlocks(Struct, frozen=True, array_like=True, tag=45):
    """Add ancestors of `child` to the run of hashes, if that still starts at `child`."""

    child: BlockId
    hashes: tuple[bytes, ...]
    may_start_with_skip: bool


class SetBase(Struct, frozen=True, array_like=True, tag=3):
    """Move the boundary between the workers' blocks (at or below it) and the follower's."""

    block: BlockId
    is_skipped: bool = False
    """The chain may have no block with this number."""


class AddCheckpoint(Struct, frozen=True, array_like=True, tag=16):
    """Keep the hash of a block below the hash-linked run."""

    block: BlockId


class DiscardFetches(Struct, frozen=True, array_like=True, tag=17):
    """Raise the fetch epoch: an endpoint may have served another network or a false log to running tasks."""


class RejectLogs(Struct, frozen=True, array_like=True, tag=60):
    """The follower has rejected logs of the blocks through `last_block`."""

    last_block: int


class FinalityMode(IntEnum):
    """What finalizes blocks. The state keeps the highest mode that has been used."""

    CONFIGURED_DEPTH = -1
    UNRECORDED = 0
    """Formats 1 to 3 stored this for a configured depth, and format 1 for any finality."""
    DEFAULT_DEPTH = 1
    TAG = 2


class SetFinalized(Struct, frozen=True, array_like=True, tag=4):
    block_number: int
    mode: FinalityMode = FinalityMode.UNRECORDED


class Rollback(Struct, frozen=True, array_like=True, tag=5):
    """Cut all records back to `ancestor_block` and raise the branch epoch."""

    ancestor_block: int
    ancestor_hash: bytes | None
    """None, only in format 1, when the branch stands and the records were wrong."""
    reason: str
    unix_time: float


class ReportHead(Struct, frozen=True, array_like=True, tag=6):
    """The result of one poll of a provider."""

    head_block: int
    confirmed_block: int | None
    """The stored blocks through this one are ancestors of the provider's head."""
    after_sequence: int
    """The poll started after this entry was committed, which lets readers bound its age."""
    silent_endpoints: tuple[str, ...] = ()
    """The labels of those that do not answer, for whose first poll the next leader does not wait."""


class DisputeBlocks(Struct, frozen=True, array_like=True, tag=18):
    """Refuse the blocks from `first_block` on, finalized or not, until a rollback. `MAX_BLOCK` ends it."""

    first_block: int


class ProposeDefinition(Struct, frozen=True, array_like=True, tag=7):
    definition: ChainDefinition
    narrows_addresses: bool = False
    """See `divide_sources`. False in formats 1 and 2, whose entries must keep their parts."""


class RelabelDefinition(Struct, frozen=True, array_like=True, tag=103):
    """Give the stored definition with this version another one. See `truncated_definitions`."""

    version: str


class ActivateDefinition(Struct, frozen=True, array_like=True, tag=8):
    pass


class SetStallReason(Struct, frozen=True, array_like=True, tag=9):
    reason: str | None


class RepairProgress(Struct, frozen=True):
    """What the next leader need not repeat for a request. An earlier value is as safe as the latest."""

    repaired_blocks: tuple[tuple[RecordKind, str, tuple[tuple[int, int], ...]], ...] = ()
    """The block ranges of each record kind and source fingerprint."""
    attempt_ids: frozenset[str] = frozenset()
    """The running tasks that started after the request."""
    digests: dict[str, frozenset[int]] = {}
    """By record id, of the changed rows that wait for a second fetch."""
    are_timestamps_checked: bool = False
    added_blocks: frozenset[tuple[str, int]] = frozenset()
    """The source fingerprint and block of each creation event outside the request that it has to fetch."""
    is_object_replaced: bool = False
    """Only removed sources still refer to the damaged object."""
    creation_changes: tuple[tuple[int, int], ...] = ()
    """The block ranges in which it has found other creation events or children than were saved."""


class SuspectRange(Struct, frozen=True, array_like=True):
    first_block: int
    last_block: int
    is_incomplete: bool
    """A known fault applies to it. Otherwise it passed its checks, with fewer responses than now apply."""


class SetSuspectRanges(Struct, frozen=True, array_like=True, tag=33):
    """The block ranges that may lack logs, and are being fetched again."""

    ranges: frozenset[SuspectRange] = frozenset()
    first_pending_block: int = MAX_BLOCK
    """Of the incomplete ranges, and of repairs with `creation_changes`. The watermark stays below it."""
    progress: dict[tuple[int, int], RepairProgress] = {}
    """By the first and last block of a range."""


class SetUncheckedBlocks(Struct, frozen=True, array_like=True, tag=73):
    """Mark the saved blocks of removed sources that a later fetch may contradict, or clear that mark."""

    fingerprints: tuple[str, ...]
    first_block: int
    last_block: int
    is_unchecked: bool = True


class SetAssurance(Struct, frozen=True, array_like=True, tag=80):
    """Raise the level of saved blocks. `FETCHED` without `passes` makes their second read due."""

    fingerprints: tuple[str, ...]
    first_block: int
    last_block: int
    level: AssuranceLevel
    kinds: tuple[RecordKind, ...] = tuple(RecordKind)
    passes: tuple[str, ...] = ()
    """The verification passes that have compared the blocks."""
    skips_proven_blocks: bool = True
    """`passes` need not read proven blocks, so the adjacent ones count as compared too."""


class ClearAssurance(Struct, frozen=True, array_like=True, tag=81):
    """A repair has changed rows in these block ranges."""

    kind: RecordKind
    fingerprints: tuple[str, ...]
    ranges: tuple[tuple[int, int], ...]


class MarkWrongBlocks(Struct, frozen=True, array_like=True, tag=82):
    """Keep the watermark below blocks whose saved rows verification has refuted, or end that."""

    fingerprints: tuple[str, ...]
    block_numbers: tuple[int, ...]
    is_wrong: bool = True


class LinkEntry(Struct, frozen=True, array_like=True, tag=74):
    """Ends each entry of a leader. See `LogHistory`."""

    previous_writer_id: int
    writer_id: int
    unix_time: float = 0.0
    """0 up to format 3."""


class SkipEpochs(Struct, frozen=True, array_like=True, tag=79):
    """Starts a term in a feed epoch that no lost entry has used. It changes no row. See `EpochGap`."""

    next_epoch: int


class RaiseObjectGeneration(Struct, frozen=True, array_like=True, tag=10):
    """Objects two or more generations old can no longer be committed, so orphans can be deleted."""

    unix_time: float = 0.0


class SetReplication(Struct, frozen=True, array_like=True, tag=21):
    """From here on, an object is committed only with a majority of this many copies."""

    copy_count: int
    disk_ids: frozenset[int] = frozenset()
    """The registered disks. Copies on those that they have replaced do not count."""


class SetPlacements(Struct, frozen=True, array_like=True, tag=22):
    """Name the disks that hold these objects now, by key."""

    disk_ids: dict[str, tuple[int, ...]]


class SetObjectNamespace(Struct, frozen=True, array_like=True, tag=20):
    """Name the key prefix under which this deployment, and no other, writes the chain's objects."""

    namespace: str
    unix_time: float
    is_store_exclusive: bool = False
    """No other deployment can use the object store, so a restored one owns what it has inherited."""


class SetEndBlock(Struct, frozen=True, array_like=True, tag=11):
    """The hash of an `end_block` that was lowered to a block at which no record ends."""

    block: BlockId


class CountEvents(Struct, frozen=True, array_like=True, tag=12):
    """Found in logs of format 1, and ignored with its fields."""


class DiscardSources(Struct, frozen=True, array_like=True, tag=30):
    """Remove the sources from every record that intersects the block range."""

    fingerprints: tuple[str, ...]
    first_block: int
    last_block: int


class ResetChildren(Struct, frozen=True, array_like=True, tag=31):
    """Raise the branch epoch, which voids the tasks and the loaded children above `ancestor_block`."""

    ancestor_block: int
    reason: str
    unix_time: float


class ChangeReason(StrEnum):
    REORG = "reorg"
    REPAIR = "repair"
    CONFIG = "config"
    RESTORE = "restore"


class Change(Struct, frozen=True, array_like=True, gc=False):
    """A superset of the rows that were added, removed or altered. None stands for all values."""

    reason: ChangeReason
    ancestor_block: int
    """The last unchanged block."""
    last_block: int = MAX_BLOCK
    sources: frozenset[str] | None = None
    """Fingerprints of sources or of their parts."""
    addresses: frozenset[bytes] | None = None
    """The contracts that emitted the logs."""
    topics: frozenset[bytes] | None = None
    """The first topics of the logs."""
    kind: RecordKind | None = None
    versions: frozenset[str] | None = None
    """Set in a config change that concerns only the consumers that have read under these versions."""


class PublishChanges(Struct, frozen=True, array_like=True, tag=13):
    """Add an epoch to the change feed. A `Rollback` adds its own."""

    changes: tuple[Change, ...]
    keeps_derived_rows: bool = False
    """False up to format 4, whose entries also delete the derived rows of the changed blocks."""


class MarkRestored(Struct, frozen=True, array_like=True, tag=14):
    """The log through the previous entry came from a backup."""

    min_epoch: int
    """Above every epoch that the change feed can have reached after the backup."""
    min_gap: int = 0
    """At least this many epochs are skipped, in case a clock has made `min_epoch` too low."""


class StartLog(Struct, frozen=True, array_like=True, tag=50):
    """The log is new, or answers for its chain's name again."""

    log_id: str
    """Empty if the log is not new."""
    min_epoch: int
    """The next epoch, apart from those of the name's other logs. 0 keeps the epoch."""
    reason: ChangeReason


class DeactivateDefinitions(Struct, frozen=True, array_like=True, tag=32):
    """The config no longer has the chain, so none of its sources is in use."""


class TimestampPage(Struct, frozen=True, array_like=True, gc=False):
    first_block: int
    last_block: int
    """Timestamps of later blocks in `blob` are void."""
    blob: Blob
    """`BlockTimestamps.to_bytes()`."""
    min_timestamp: int
    max_timestamp: int
    is_ordered: bool

    @property
    def object_blobs(self) -> list[ObjectBlob]:
        return [self.blob] if isinstance(self.blob, ObjectBlob) else []


class RequireTimestamps(Struct, frozen=True, array_like=True, tag=40):
    """Rows of these block ranges were stored without timestamps."""

    ranges: tuple[tuple[int, int], ...]


class AddTimestamps(Struct, frozen=True, array_like=True, tag=41):
    data: bytes
    """`BlockTimestamps.to_bytes()`."""
    first_derived_block: int = MAX_BLOCK


class SaveTimestampPage(Struct, frozen=True, array_like=True, tag=42):
    page: TimestampPage | None
    """Replaces all timestamps of its blocks."""
    completed_range: tuple[int, int] | None
    """Every row of these blocks now has its timestamp."""


class DiscardTimestamps(Struct, frozen=True, array_like=True, tag=43):
    first_block: int
    last_block: int
    drops_rule: bool


class SetGenesisHash(Struct, frozen=True, array_like=True, tag=44):
    block_hash: bytes


class DerivedPage(Struct, frozen=True, array_like=True, gc=False):
    """The rows of a derived timeline in a block range. Those of other blocks in `blob` are void."""

    first_block: int
    last_block: int
    blob: Blob | None = None
    """None if the blocks have no rows."""
    row_count: int = 0
    """As of before any of its blocks were removed."""
    filter_size: int = 0
    """Of the Bloom filter at the end of `blob`."""
    filter_checksum: int = 0

    @property
    def object_blobs(self) -> list[ObjectBlob]:
        return [self.blob] if isinstance(self.blob, ObjectBlob) else []


class TimelineIdentity(Struct, frozen=True, array_like=True):
    parts: frozenset[str]
    """The fingerprints of the parts whose logs decide the rows."""
    is_ordered: bool = False
    """The rows of a block also depend on the logs of all earlier blocks."""
    transaction_fields: tuple[TransactionField, ...] = ()
    """Empty for a contract call."""
    function: str = ""
    """Timelines with the same one have the same result for a block, a contract and arguments."""


class SaveDerivedPages(Struct, frozen=True, array_like=True, tag=100):
    key: str
    identity: TimelineIdentity
    pages: tuple[DerivedPage, ...]
    """Each replaces all rows of its blocks."""
    lost_ranges: tuple[tuple[int, int], ...] = ()


class RetireDerivedRows(Struct, frozen=True, array_like=True, tag=102):
    """The logs of these blocks may change, so their rows move to a retired timeline until they are copied."""

    parts: frozenset[str] | None
    """None stands for all."""
    ranges: tuple[tuple[int, int], ...]
    """Ascending."""
    replaced_ranges: tuple[tuple[int, int], ...] = ()
    """The blocks in which a transaction index may get another hash."""
    forked_ranges: tuple[tuple[int, int], ...] = ()
    """The blocks that may get another hash."""


class RetireLostPages(Struct, frozen=True, array_like=True, tag=104):
    """Move the derived pages of a lost object to retired timelines, where they wait for its return."""

    object_key: str


class DropTimelines(Struct, frozen=True, array_like=True, tag=101):
    keys: frozenset[str]


TimestampMutation = RequireTimestamps | AddTimestamps | SaveTimestampPage | DiscardTimestamps | SetGenesisHash

Mutation = (
    AddRecord
    | DeactivateDefinitions
    | DiscardSources
    | ResetChildren
    | RemoveRecords
    | SetChildDigests
    | AppendBlocks
    | PrependBlocks
    | SetBase
    | AddCheckpoint
    | DiscardFetches
    | RejectLogs
    | SetFinalized
    | Rollback
    | ReportHead
    | DisputeBlocks
    | ProposeDefinition
    | RelabelDefinition
    | ActivateDefinition
    | SetStallReason
    | SetSuspectRanges
    | SetUncheckedBlocks
    | SetAssurance
    | ClearAssurance
    | MarkWrongBlocks
    | RaiseObjectGeneration
    | SetObjectNamespace
    | SetReplication
    | SetPlacements
    | SetEndBlock
    | CountEvents
    | PublishChanges
    | MarkRestored
    | StartLog
    | SkipEpochs
    | LinkEntry
    | SaveDerivedPages
    | RetireDerivedRows
    | RetireLostPages
    | DropTimelines
    | TimestampMutation
)
