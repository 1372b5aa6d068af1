"""The filter object and the log objects of `eth_getLogs`, filters and subscriptions."""

from collections.abc import Iterable
from itertools import pairwise
from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec import UNSET, Meta, Struct, UnsetType

from chainfill.model.logs import LogBatch
from chainfill.query.errors import InvalidRequestError

_Address = Annotated[str, Meta(pattern=r"^0x[0-9a-fA-F]{40}\Z")]
_Hash = Annotated[str, Meta(pattern=r"^0x[0-9a-fA-F]{64}\Z")]
_Block = Annotated[str, Meta(pattern=r"^(0x[0-9a-fA-F]{1,15}|earliest|latest|safe|finalized)\Z")]


class FilterObject(Struct, rename="camel"):
    from_block: _Block | None = None
    to_block: _Block | None = None
    block_hash: _Hash | None = None
    address: _Address | Annotated[list[_Address], Meta(max_length=10_000)] | None = None
    topics: (
        Annotated[
            list[_Hash | Annotated[list[_Hash | None], Meta(max_length=1000)] | None], Meta(max_length=4)
        ]
        | None
    ) = None


class _Log(Struct, rename="camel", gc=False):
    address: str
    topics: list[str]
    data: str
    block_number: str
    block_hash: str
    transaction_hash: str
    transaction_index: str
    log_index: str
    block_timestamp: str | UnsetType
    removed: bool = False


def decode_filter_object(params: object) -> FilterObject:
    """Like geth, ignore unknown fields and the letter case of field names."""
    names = {name.lower(): name for name in FilterObject.__struct_encode_fields__}
    try:
        (values,) = msgspec.convert(params, tuple[dict[str, Any]])
        fields = msgspec.convert(
            {names.get(key.lower(), key): value for key, value in values.items()}, FilterObject
        )
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"Invalid filter: {error}") from None
    # The finalized block is the highest one that is known to be safe.
    fields.from_block, fields.to_block = (
        "finalized" if block == "safe" else block for block in (fields.from_block, fields.to_block)
    )
    return fields


def decode_id(params: object) -> str:
    """Of a filter or a subscription."""
    try:
        return msgspec.convert(params, tuple[str])[0].lower()
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"params must be a list of one id: {error}") from None


def decode_alternatives(value: str | list[str] | list[str | None] | None) -> list[bytes]:
    texts = value if isinstance(value, list) else [value]
    return [] if None in texts else [bytes.fromhex(text[2:]) for text in texts if text is not None]


def parse_block_number(block: str | None) -> int | None:
    """Return None for a tag that moves."""
    return 0 if block == "earliest" else int(block, 16) if block and block.startswith("0x") else None


def encode_logs(logs: LogBatch) -> list[bytes]:
    return list(map(msgspec.json.encode, format_logs(logs))) if len(logs) else []


def format_logs(logs: LogBatch) -> list[_Log]:
    def format_column(column: np.ndarray[Any, Any]) -> list[str]:
        text, width = column.tobytes().hex(), 2 * column.shape[-1]
        return [f"0x{text[start : start + width]}" for start in range(0, len(text), width)]

    topics, data, offsets = format_column(logs.topics), logs.data.tobytes(), logs.data_offsets.tolist()
    columns: dict[str, Iterable[Any]] = {
        "address": format_column(logs.address),
        "topics": [topics[4 * row : 4 * row + count] for row, count in enumerate(logs.topic_count.tolist())],
        "data": [f"0x{data[start:stop].hex()}" for start, stop in pairwise(offsets)],
        "block_number": map(hex, logs.block_number.tolist()),
        "block_hash": format_column(logs.block_hash),
        "transaction_hash": format_column(logs.transaction_hash),
        "transaction_index": map(hex, logs.transaction_index.tolist()),
        "log_index": map(hex, logs.log_index.tolist()),
        "block_timestamp": [
            hex(timestamp) if timestamp else UNSET for timestamp in logs.block_timestamp.tolist()
        ],
    }
    return list(map(_Log, *(columns[name] for name in _Log.__struct_fields__ if name in columns)))
