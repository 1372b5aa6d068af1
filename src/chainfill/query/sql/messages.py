"""What an API process and its SQL process send each other: MessagePack frames over pipes."""

import struct

from msgspec import Struct

from chainfill.metadata.chain_state import LayerKey, Snapshot
from chainfill.metadata.records import Record

FRAME_HEADER = struct.Struct("<Q")
MAX_RESULT_BYTES = 64 << 20


class LayerUpdate(Struct, tag=True):
    """Cuts the SQL process's copy of a layer to `kept_count` records, and appends `records`."""

    chain: str
    key: LayerKey
    kept_count: int
    records: tuple[Record, ...]


class ChainInput(Struct):
    snapshot: Snapshot
    """Without its layers, which `LayerUpdate` has sent."""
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


class StoreFailure(Struct, tag=True):
    chain: str
    key: str
    is_damaged: bool


Request = LayerUpdate | QueryRequest
Reply = Result | QueryFailure | StoreFailure
