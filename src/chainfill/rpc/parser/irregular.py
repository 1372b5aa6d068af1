"""Reads the logs and receipts that the scanner set aside because they are not in the standard form.

A value with only one meaning is converted. A log with an ambiguous value becomes an `InvalidLog`.
"""

import contextlib
import json
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import pairwise
from operator import itemgetter
from typing import Any, NamedTuple

import numpy as np

from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch
from chainfill.model.logs.columns import ROW_COLUMNS
from chainfill.rpc.parser.values import MAX_LOG_TIMESTAMP, parse_bytes, parse_integer, parse_quantity

_INDEX_RANGE = 1 << 32
_RECEIPT_KEYS = {"logs", "status", "cumulativeGasUsed", "logsBloom"}
_INHERITED_KEYS = ("blockHash", "blockNumber", "transactionHash", "transactionIndex")
_AMBIGUOUS = object()
"""The value of a key that is repeated with different values, or is required and absent."""


class InvalidLog(NamedTuple):
    key: str
    """The first one whose value is missing or ambiguous. Such a value is None below."""
    block_number: int | None
    address: bytes | None
    first_topic: bytes | None
    """Empty for a log without topics."""
    is_assumed_empty: bool = False
    """Only `data` is absent. The log is kept with empty data, which is right if its event has none."""


def insert_irregular_logs(
    logs: LogBatch, elements: list[tuple[int, bytes]]
) -> tuple[LogBatch, list[InvalidLog]]:
    """`elements` has the JSON text of logs or receipts, each with the row of `logs` that follows it."""
    rows, invalid_logs = _convert_elements((position, decode_json(text)) for position, text in elements)
    invalid_logs += _narrow_indexes(logs, rows)
    invalid_logs += _remove_collisions(logs, rows)
    rows = [row for row in rows if not row["removed"]]
    order = np.insert(
        np.arange(len(logs)), [row["position"] for row in rows], len(logs) + np.arange(len(rows))
    )
    return LogBatch.concatenate([logs, _build_batch(rows)]).take(order), invalid_logs


def convert_receipt_logs(receipts: Sequence[Any]) -> tuple[LogBatch, list[int], list[InvalidLog]]:
    """Return the logs of decoded `receipts`, how many each has, and the invalid ones."""
    rows, invalid_logs = _convert_elements(enumerate(receipts))
    invalid_logs += _narrow_indexes(LogBatch.empty(), rows)
    rows = [row for row in rows if not row["removed"]]
    counts = Counter(row["position"] for row in rows)
    return _build_batch(rows), [counts[index] for index in range(len(receipts))], invalid_logs


def decode_json(text: bytes) -> Any:
    """A key that is repeated with different values gets an unreadable one. Raises `ValueError`."""
    return json.loads(text.decode(errors="replace"), object_pairs_hook=_build_object)


def _convert_elements(elements: Iterable[tuple[int, Any]]) -> tuple[list[dict[str, Any]], list[InvalidLog]]:
    """Each row gets the `position` of its log or receipt."""
    rows, invalid_logs = [], []
    for position, element in elements:
        for log in _list_logs(element):
            row, invalid_key = _convert_log(log)
            if row.get("removed"):
                continue
            if invalid_key is None:
                indexes = row["transaction_index"], row["log_index"]
                is_guessed = log.get("transactionIndex") is None or max(indexes) >= _INDEX_RANGE // 2
                rows.append(row | {"position": position, "has_guessed_index": is_guessed})
                if "data" not in log:
                    invalid_logs.append(_describe_log(row, "data")._replace(is_assumed_empty=True))
            else:
                invalid_logs.append(_describe_log(row, invalid_key))
    return rows, invalid_logs


def _build_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    members = dict(pairs)
    if len(members) < len(pairs):
        members |= {key: _AMBIGUOUS for key, value in pairs if value != members[key]}
    return members


def _list_logs(element: Any) -> list[Mapping[str, Any]]:
    """An empty mapping stands for any logs of which nothing is known."""
    if not isinstance(element, dict):
        return [{}]
    if "topics" in element or not element.keys() & _RECEIPT_KEYS:
        return [element]
    logs = element.get("logs", _AMBIGUOUS)
    if not isinstance(logs, list):
        return [] if logs is None or _has_failed(element) else [{}]
    return [
        log | {key: element.get(key) for key in _INHERITED_KEYS if log.get(key) is None}
        if isinstance(log, dict)
        else {}
        for log in logs
    ]


def _has_failed(receipt: Mapping[str, Any]) -> bool:
    return receipt.get("status") in (0, "0", "0x0", "0x00")


def _parse_topics(value: Any) -> list[bytes]:
    if not isinstance(value, list | None):
        raise ValueError("topics is no array")
    topics = list(value or [])
    while topics and topics[-1] is None:  # Some servers pad the array to four elements.
        topics.pop()
    if len(topics) > MAX_TOPIC_COUNT:
        raise ValueError(f"a log has {len(topics)} topics")
    return [parse_bytes(topic, 32) for topic in topics]


def _parse_timestamp(value: Any) -> int:
    """Return 0 for an unreadable value, since the block's header has it too."""
    with contextlib.suppress(ValueError):
        if (timestamp := parse_quantity(value)) <= MAX_LOG_TIMESTAMP:
            return timestamp
    return 0


def _parse_removed(value: Any) -> bool:
    if value in (None, False, "", "false", "0", "0x0"):
        return False
    if value in (True, "true", "1", "0x1"):
        return True
    raise ValueError("removed is no boolean")


def _parse_index(value: Any) -> int:
    """An index that underflowed has the same low 32 bits whether it is signed, or has 32 or 64 bits."""
    index = parse_integer(value)
    return index % _INDEX_RANGE if -index % (1 << 64) <= _INDEX_RANGE // 2 else index


_FIELDS: list[tuple[str, str, Any, Callable[[Any], Any]]] = [
    # The key, its column, the value if it is absent, and its parser.
    ("address", "address", None, partial(parse_bytes, size=20)),
    ("topics", "topics", _AMBIGUOUS, _parse_topics),
    ("data", "data", None, lambda value: b"" if value is None else parse_bytes(value)),
    ("blockNumber", "block_number", None, parse_quantity),
    ("blockHash", "block_hash", None, partial(parse_bytes, size=32)),
    ("blockTimestamp", "block_timestamp", None, _parse_timestamp),
    (
        "transactionHash",
        "transaction_hash",
        None,
        lambda value: bytes(32) if value in (None, "", "0x", "0x0") else parse_bytes(value, 32),
    ),
    (
        "transactionIndex",
        "transaction_index",
        None,
        lambda value: 0 if value is None else _parse_index(value),
    ),
    ("logIndex", "log_index", None, _parse_index),
    ("removed", "removed", None, _parse_removed),
]


def _convert_log(log: Mapping[str, Any]) -> tuple[dict[str, Any], str | None]:
    """Return the readable values by column, and the first key that is unreadable."""
    row, invalid_key = {}, None
    for key, column, default, parse_value in _FIELDS:
        try:
            row[column] = parse_value(log.get(key, default))
        except ValueError:
            invalid_key = invalid_key or key
    if "topics" not in row and isinstance(log.get("topics"), list):
        with contextlib.suppress(ValueError):
            row["topics"] = [parse_bytes(log["topics"][0], 32)]
    return row, invalid_key


def _describe_log(row: Mapping[str, Any], invalid_key: str) -> InvalidLog:
    first_topic = b"".join(row["topics"][:1]) if "topics" in row else None
    return InvalidLog(invalid_key, row.get("block_number"), row.get("address"), first_topic)


def _narrow_indexes(logs: LogBatch, rows: list[dict[str, Any]]) -> Iterator[InvalidLog]:
    """Keep the low 32 bits of the indexes in `rows`. Yield the logs whose order or identity that changes."""
    columns = ("block_number", "transaction_index", "log_index")
    wide_rows = [row for row in rows if any(row[column] // _INDEX_RANGE for column in columns[1:])]
    if not wide_rows:
        return
    keys = {tuple(row[column] for column in columns) for row in rows}
    keys.update(zip(*(getattr(logs, column).tolist() for column in columns), strict=True))
    narrowed = [(block, first % _INDEX_RANGE, second % _INDEX_RANGE) for block, first, second in sorted(keys)]
    reordered_blocks = {key[0] for key, next_key in pairwise(narrowed) if key >= next_key}
    for row in wide_rows:
        if row["block_number"] in reordered_blocks:
            row["removed"] = True
            yield _describe_log(row, "logIndex" if row["log_index"] // _INDEX_RANGE else "transactionIndex")
        row.update({column: row[column] % _INDEX_RANGE for column in columns[1:]})


def _remove_collisions(logs: LogBatch, rows: list[dict[str, Any]]) -> Iterator[InvalidLog]:
    """Yield the logs that share a position with a different one: an index such as -1 may mean "unknown".

    Such an index, or an absent one, displaces no log whose indexes are stated.
    """
    get_position = itemgetter("block_number", "transaction_index", "log_index")
    contents, stated_contents = defaultdict(set), defaultdict(set)
    for row in rows:
        content = row["transaction_hash"], row["address"], row["data"], *row["topics"]
        contents[get_position(row)].add(content)
        if not row["has_guessed_index"]:
            stated_contents[get_position(row)].add(content)
    for index, position in enumerate(
        zip(logs.block_number.tolist(), logs.transaction_index.tolist(), logs.log_index.tolist(), strict=True)
    ):
        if position in contents:
            identity = logs.transaction_hash[index].tobytes(), logs.address[index].tobytes()
            content = *identity, logs.get_data(index), *logs.get_topics(index)
            contents[position].add(content)
            stated_contents[position].add(content)
    for row in rows:
        rivals = contents if row["has_guessed_index"] else stated_contents
        if len(rivals[get_position(row)]) > 1 and not row["removed"]:
            row["removed"] = True
            yield _describe_log(row, "logIndex")


def _build_batch(rows: list[dict[str, Any]]) -> LogBatch:
    for row in rows:
        topics = b"".join(row["topics"]).ljust(32 * MAX_TOPIC_COUNT, b"\0")
        row.update(topic_count=len(row["topics"]), topics=topics, source_mask=0)
    columns: dict[str, Any] = {
        name: np.frombuffer(bytearray().join(row[name] for row in rows), dtype).reshape(-1, *shape)
        if shape
        else np.array([row[name] for row in rows], dtype)
        for name, (dtype, shape) in ROW_COLUMNS.items()
    }
    return LogBatch(
        **columns,
        data_offsets=np.cumsum([0, *(len(row["data"]) for row in rows)]),
        data=np.frombuffer(bytearray().join(row["data"] for row in rows), np.uint8),
    )
