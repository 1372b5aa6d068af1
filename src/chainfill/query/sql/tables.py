"""One typed table per source and event: its name, its columns, and its rows from a batch of logs."""

import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.model.abi import Event
from chainfill.model.abi.columns import (
    ColumnDecoder,
    DecodedRows,
    build_error_column,
    build_hex_array,
    build_validity,
)
from chainfill.model.abi.decoder import LOSSY, Integers
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch

# `count(*)` reads the first column, so that one is cheap to build.
LEADING_COLUMNS = (
    "block_number",
    "block_timestamp",
    "transaction_index",
    "log_index",
    "block_hash",
    "transaction_hash",
    "address",
)
TRAILING_COLUMNS = ("chain", "finalized", "decode_error", "raw_topics", "raw_data")


@dataclass(frozen=True)
class EventTable:
    chain: str
    name: str
    source: str
    source_events: tuple[Event, ...]
    event: Event

    @property
    def qualified_name(self) -> str:
        """As a query spells it."""
        parts = (self.chain, self.name)
        return ".".join(part if part.isidentifier() else quote_identifier(part) for part in parts)

    @cached_property
    def argument_names(self) -> dict[str, str]:
        """The parameter name by column name."""
        names = [parameter.name for parameter in self.event.parameters]
        return dict(zip(_make_unique(names, LEADING_COLUMNS + TRAILING_COLUMNS), names, strict=True))

    @property
    def column_names(self) -> tuple[str, ...]:
        return *LEADING_COLUMNS, *self.argument_names, *TRAILING_COLUMNS

    def list_columns(self, *abi_types: str) -> list[str]:
        """Return the columns of the arguments that have one of `abi_types`."""
        columns = zip(self.argument_names, self.event.parameters, strict=True)
        return [column for column, parameter in columns if parameter.type in abi_types]

    def list_string_names(self) -> list[str]:
        """Return the columns and struct fields that hold strings, or lists of them."""
        names = []
        fields = list(zip(self.argument_names, self.event.parameters, strict=True))
        while fields:
            name, parameter = fields.pop()
            fields += [(component.name, component) for component in parameter.components]
            if parameter.type.startswith("string") and not parameter.indexed:
                names.append(name)
        return names


def quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def list_tables(definition: ChainDefinition) -> list[EventTable]:
    entries = [(source, event) for source in definition.sources for event in source.events]
    names = _make_unique([re.sub(r"\W", "_", f"{source.name}_{event.name}") for source, event in entries])
    return [
        EventTable(definition.name, name, source.name, source.events, event)
        for name, (source, event) in zip(names, entries, strict=True)
    ]


def _make_unique(names: Sequence[str], reserved_names: Collection[str] = ()) -> list[str]:
    """Append _2, _3 and so on to repeated names. SQL ignores letter case."""
    declared_names = {name.lower() for name in names}
    used_names = set(reserved_names)
    unique_names = []
    for name in names:
        candidate, number = name, 2
        while candidate.lower() in used_names or (candidate != name and candidate.lower() in declared_names):
            candidate, number = f"{name}_{number}", number + 1
        used_names.add(candidate.lower())
        unique_names.append(candidate)
    return unique_names


class TableDecoder:
    """Builds some columns of a table. Thread-safe."""

    def __init__(self, table: EventTable, column_names: Sequence[str], use_bignum: bool) -> None:
        self._table = table
        self._column_names = list(column_names)
        names = [table.argument_names[name] for name in column_names if name in table.argument_names]
        self._arguments = ColumnDecoder(table.source_events, table.event, names, use_bignum)

    @cached_property
    def schema(self) -> pa.Schema:
        return self.build_batch(LogBatch.empty(), -1).schema

    def build_batch(self, logs: LogBatch, finalized_block: int) -> pa.RecordBatch:
        """Return the rows of `logs` that are the table's event. All of `logs` must be of its source."""
        decoded = self._arguments.decode(logs, np.arange(len(logs)))
        columns = [self._build_column(name, logs, decoded, finalized_block) for name in self._column_names]
        return pa.RecordBatch.from_arrays(columns, self._column_names)

    def _build_column(
        self, name: str, logs: LogBatch, decoded: DecodedRows, finalized_block: int
    ) -> pa.Array:
        rows = decoded.rows
        if name in LEADING_COLUMNS:
            return build_leading_column(name, logs, rows)
        match name:
            case "chain":
                return pa.repeat(pa.scalar(self._table.chain), len(rows))
            case "finalized":
                return pa.array(logs.block_number[rows] <= finalized_block)
            case "decode_error":
                return build_error_column(decoded.statuses)
            case "raw_topics":
                return build_raw_topics(logs, rows, decoded.statuses >= LOSSY)
            case "raw_data":
                return build_raw_data(logs, rows, decoded.statuses >= LOSSY)
        return decoded.columns[self._table.argument_names[name]]


def build_leading_column(name: str, logs: LogBatch, rows: Integers) -> pa.Array:
    column = getattr(logs, name)
    if column.ndim == 2:
        return build_hex_array(column, rows * column.shape[1], np.full(len(rows), column.shape[1]))
    values = column[rows].astype(np.int64, copy=False)
    if name == "block_timestamp":
        return pa.array(values * 1_000_000, pa.timestamp("us"), mask=values == 0)
    return pa.array(values)


def build_raw_data(logs: LogBatch, rows: Integers, is_needed: NDArray[np.bool_]) -> pa.Array:
    starts = logs.data_offsets[rows]
    sizes = (logs.data_offsets[rows + 1] - starts) * is_needed
    return build_hex_array(logs.data, starts, sizes, build_validity(is_needed))


def build_raw_topics(logs: LogBatch, rows: Integers, is_needed: NDArray[np.bool_]) -> pa.Array:
    counts = logs.topic_count[rows] * is_needed
    indexes, positions = np.nonzero(np.arange(MAX_TOPIC_COUNT) < counts[is_needed, None])
    starts = 32 * (MAX_TOPIC_COUNT * rows[is_needed][indexes] + positions)
    topics = build_hex_array(logs.topics, starts, np.full(len(starts), 32))
    offsets = np.concatenate([[0], np.cumsum(counts, dtype=np.int64)])
    return pa.LargeListArray.from_arrays(offsets, topics, mask=pa.array(~is_needed))
