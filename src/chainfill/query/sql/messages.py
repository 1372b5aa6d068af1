"""What an API process and an engine process send each other as MessagePack, after the engine's pid."""

from msgspec import Struct

from chainfill.metastore.manifest import ManifestEntry
from chainfill.metastore.snapshot import PartitionKey, Snapshot
from chainfill.metastore.timestamp_requests import TimestampRequest

MAX_CONCURRENT_QUERIES = 4
"""Per API process."""
MEMORY_LIMIT_MESSAGE = "The query exceeded its memory limit, api.sql_memory_mib."
MAX_RESULT_BYTES = 64 << 20


class ReferencesRequest(Struct, tag=True):
    """Precedes the query, on a connection of its own, so that the API process runs no SQL parser."""

    query: str


class References(Struct, tag=True):
    tables: set[tuple[str, str]]
    """The qualifier, or "", and the name of each table in the query, in lower case."""
    reads_rows: bool
    reads_catalog: bool


class PartitionRecords(Struct, tag=True):
    """The next records of a partition."""

    chain: str
    key: PartitionKey
    records: tuple[ManifestEntry, ...]


class ChainInput(Struct):
    snapshot: Snapshot
    """Without its partitions, which `PartitionRecords` has sent."""
    last_block: int | None
    """None if the query only describes the tables."""
    table_names: list[str]


class QueryRequest(Struct, tag=True):
    query: str
    chains: list[ChainInput]


class Column(Struct):
    name: str
    type: str


class Result(Struct, tag=True):
    columns: list[Column]
    rows: bytes
    """A JSON array of arrays."""


class QueryFailure(Struct, tag=True):
    message: str
    is_temporary: bool = False


class StoreFailure(Struct, tag=True):
    chain: str
    key: str
    is_damaged: bool


class MissingTimestamps(Struct, tag=True):
    chain: str
    request: TimestampRequest


Request = ReferencesRequest | PartitionRecords | QueryRequest
Reply = References | Result | QueryFailure | StoreFailure | MissingTimestamps
