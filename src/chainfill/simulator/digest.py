"""An order-sensitive digest of logs that composes over consecutive ranges (docs/simulator.md)."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from chainfill.simulator.catalog import EVENT_INDEXES, EVENTS, Kind, Parameter
from chainfill.simulator.columns import LogColumns
from chainfill.simulator.primitives import (
    get_address,
    inline_kernel,
    kernel,
    load_byte,
    load_little_endian_word,
)

MODULUS = 1 << 64
ROW_SEED = 0x243F6A8885A308D3
WORD_MULTIPLIER = 0x9E3779B97F4A7C15
ROW_MULTIPLIER = 0xD1342543DE82EF95


@dataclass(frozen=True)
class Digest:
    """`Digest()` is that of no logs, and `a + b` that of the logs of `a` followed by those of `b`."""

    count: int = 0
    value: int = 0

    def __add__(self, other: "Digest") -> "Digest":
        shifted = self.value * pow(ROW_MULTIPLIER, other.count, MODULUS)
        return Digest(self.count + other.count, (shifted + other.value) % MODULUS)

    @property
    def hex(self) -> str:
        return f"{self.value:016x}"


@inline_kernel
def _absorb_word(state: np.uint64, word: int) -> np.uint64:
    state = (state ^ np.uint64(word)) * np.uint64(WORD_MULTIPLIER)
    return state ^ (state >> np.uint64(32))


@inline_kernel
def _absorb_bytes(state: np.uint64, address: int, size: int) -> np.uint64:
    for offset in range(0, size - 7, 8):
        state = _absorb_word(state, load_little_endian_word(address + offset))
    if size & 7:
        word = 0
        for offset in range(size & 7):
            word |= load_byte(address + (size & ~7) + offset) << (8 * offset)
        state = _absorb_word(state, word)
    return state


@kernel
def extend_digest(value: np.uint64, logs: LogColumns, count: int) -> np.uint64:
    """The digest's `value` after the first `count` of `logs`."""
    for index in range(count):
        topic_count = int(logs.topic_count[index])
        data_size = logs.data_offsets[index + 1] - logs.data_offsets[index]
        state = _absorb_word(np.uint64(ROW_SEED), logs.block_number[index])
        state = _absorb_word(state, logs.block_timestamp[index])
        state = _absorb_word(state, logs.transaction_index[index])
        state = _absorb_word(state, logs.log_index[index])
        state = _absorb_word(state, topic_count)
        state = _absorb_word(state, data_size)
        state = _absorb_bytes(state, get_address(logs.block_hash) + 32 * index, 32)
        state = _absorb_bytes(state, get_address(logs.transaction_hash) + 32 * index, 32)
        state = _absorb_bytes(state, get_address(logs.address) + 20 * index, 20)
        state = _absorb_bytes(state, get_address(logs.topics) + 128 * index, 32 * topic_count)
        state = _absorb_bytes(state, get_address(logs.data) + logs.data_offsets[index], data_size)
        value = value * np.uint64(ROW_MULTIPLIER) + state
    return value


def _get_column(logs: Any, name: str, dtype: type, shape: tuple[int, ...]) -> Any:
    """A contiguous read-only view, so that the kernel has one specialization and stays in bounds."""
    column: Any = np.ascontiguousarray(getattr(logs, name), dtype).reshape(shape)
    column.flags.writeable = False
    return column


def digest_logs(logs: Any, timestamps: bool = True) -> Digest:
    """Digest any object with the attributes of `LogColumns`. `timestamps=False` reads them as 0."""
    count = len(logs.block_number)
    columns = LogColumns(
        _get_column(logs, "block_number", np.int64, (count,)),
        _get_column(logs, "block_timestamp", np.int64, (count,)),
        _get_column(logs, "transaction_index", np.uint32, (count,)),
        _get_column(logs, "log_index", np.uint32, (count,)),
        _get_column(logs, "block_hash", np.uint8, (count, 32)),
        _get_column(logs, "transaction_hash", np.uint8, (count, 32)),
        _get_column(logs, "address", np.uint8, (count, 20)),
        _get_column(logs, "topic_count", np.uint8, (count,)),
        _get_column(logs, "topics", np.uint8, (count, 4, 32)),
        _get_column(logs, "data_offsets", np.int64, (count + 1,)),
        _get_column(logs, "data", np.uint8, (-1,)),
    )
    if (np.diff(columns.data_offsets, prepend=0, append=len(columns.data)) < 0).any():
        raise ValueError(f"data_offsets must ascend within the {len(columns.data)} bytes of data")
    if (columns.topic_count > 4).any():
        raise ValueError("topic_count must be at most 4")
    if not timestamps:
        columns = columns._replace(block_timestamp=np.frombuffer(bytes(8 * count), np.int64))
    return Digest(count, int(extend_digest(np.uint64(0), columns, count)))


def _encode_argument(parameter: Parameter, value: str | bool) -> bytes:
    if parameter.type in ("address", "bytes32"):
        return bytes.fromhex(str(value)[2:]).rjust(32, b"\0")
    return int(value).to_bytes(32, signed=parameter.type.startswith("int"))


def _encode_event(event: Mapping[str, Any]) -> tuple[bytes, bytes]:
    """The concatenated topics and the data of an event object."""
    if event.get("args") is None:
        return bytes.fromhex("".join(topic[2:] for topic in event["topics"])), bytes.fromhex(
            event["data"][2:]
        )
    shape = EVENTS[EVENT_INDEXES[Kind[event["source"]], event["event"]]]
    topics, data = (
        b"".join(_encode_argument(parameter, event["args"][parameter.name]) for parameter in parameters)
        for parameters in (shape.topic_parameters, shape.data_parameters)
    )
    return shape.topic + topics, data


def digest_events(events: Iterable[Mapping[str, Any]], timestamps: bool = True) -> Digest:
    """Digest event objects in the API's JSON form, whose sources are those of the written config."""
    items = list(events)
    encoded = [_encode_event(event) for event in items]

    def collect_integers(name: str) -> Any:
        return np.array([event[name] or 0 for event in items], np.int64)

    def collect_bytes(name: str) -> Any:
        return np.frombuffer(bytes.fromhex("".join(event[name][2:] for event in items)), np.uint8)

    columns = LogColumns(
        block_number=collect_integers("block_number"),
        block_timestamp=collect_integers("block_timestamp"),
        transaction_index=collect_integers("transaction_index"),
        log_index=collect_integers("log_index"),
        block_hash=collect_bytes("block_hash"),
        transaction_hash=collect_bytes("transaction_hash"),
        address=collect_bytes("address"),
        topic_count=np.array([len(topics) // 32 for topics, _ in encoded], np.uint8),
        topics=np.frombuffer(b"".join(topics.ljust(128, b"\0") for topics, _ in encoded), np.uint8),
        data_offsets=np.cumsum([0, *(len(data) for _, data in encoded)]),
        data=np.frombuffer(b"".join(data for _, data in encoded), np.uint8),
    )
    return digest_logs(columns, timestamps)
