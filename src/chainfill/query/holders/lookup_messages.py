"""The MessagePack frames between a `LookupClient` and a lookup process. Replies come in any order."""

from msgspec import Struct

from chainfill.metastore.manifest import ObjectBlob
from chainfill.model.logs.batch import PackedLogs
from chainfill.query.segments.segment_reads import RowQuery, SegmentRead
from chainfill.runtime.fairness.accounts import Ticket
from chainfill.storage.format.decoder import RowPosition
from chainfill.storage.key_runs.layout import RunInfo
from chainfill.storage.key_runs.search import KeyQuery
from chainfill.storage.shard_index.search import IndexQuery, IndexResult


class LookupRequest(Struct, array_like=True, tag=0):
    """It names immutable segments by their checksums, so a holder needs no metadata and cannot be behind."""

    request_id: int
    ticket: Ticket
    query: RowQuery
    reads: list[SegmentRead]


class KeyRequest(Struct, array_like=True, tag=1):
    request_id: int
    ticket: Ticket
    chain_key: str
    extents: bytes
    """From `encode_extents`."""
    query: KeyQuery


class ListingRequest(Struct, array_like=True, tag=2):
    request_id: int
    known_run_ids: dict[str, list[int]]
    """By the key of each chain to list."""


class IndexRequest(Struct, array_like=True, tag=3):
    request_id: int
    ticket: Ticket
    chain_key: str
    query: IndexQuery


class SliceRequest(Struct, array_like=True, tag=4):
    """For the keys of `shards` in the indexes of some of the holder's segments."""

    request_id: int
    ticket: Ticket
    shards: bytes
    blobs: list[ObjectBlob]


class LookupReply(Struct, array_like=True, tag=0):
    request_id: int
    cpu_seconds: float
    logs: PackedLogs
    """From `LogBatch.pack`. This and the following fields are those of `ReadResult`."""
    position: RowPosition | None
    decoded_row_count: int
    row_group_count: int
    probe_count: int


class LookupFailure(Struct, array_like=True, tag=1):
    request_id: int
    reason: str
    is_overloaded: bool


class KeyReply(Struct, array_like=True, tag=2):
    request_id: int
    cpu_seconds: float
    logs: PackedLogs
    is_full: bool
    gap: tuple[int, int] | None


class ListingReply(Struct, array_like=True, tag=3):
    request_id: int
    runs: dict[str, list[int | RunInfo]]
    """A known run is only named."""


class IndexReply(Struct, array_like=True, tag=4):
    request_id: int
    cpu_seconds: float
    result: IndexResult | None
    """None if the holder has no index of the partition with all of the keys."""


class SliceReply(Struct, array_like=True, tag=5):
    request_id: int
    indexes: dict[int, tuple[bytes, int, int]]
    """The fields of each `SegmentIndex`, by the checksum of its segment."""


Request = LookupRequest | KeyRequest | ListingRequest | IndexRequest | SliceRequest
Reply = LookupReply | LookupFailure | KeyReply | ListingReply | IndexReply | SliceReply
