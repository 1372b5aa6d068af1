"""The tables of a chain: their names, their columns, and their rows from a batch of logs."""

import re
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property, lru_cache
from typing import Protocol

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.model.abi import Event, EventRenderer, get_topic_index, parse_signature
from chainfill.model.abi.columns import (
    ColumnDecoder,
    DecodedRows,
    build_error_column,
    build_hex_array,
    build_validity,
)
from chainfill.model.abi.decoder import EXACT, LOSSY, Integers
from chainfill.model.abi.model import Parameter
from chainfill.model.abi.types import is_hashed
from chainfill.model.config.derived import TransactionField
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch
from chainfill.model.logs.block_timestamps import MAX_TIMESTAMP
from chainfill.model.transactions import columns as transaction_columns
from chainfill.query.sql.identifiers import make_names_unique, qualify_table_name
from chainfill.query.sql.messages import TextField
from chainfill.storage.format import layout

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

_RENDERED_COLUMNS = ("source", "event", "args", "decode_error")
_HEX_COLUMNS = {
    "block_hash": layout.BLOCK_HASH,
    "transaction_hash": layout.TRANSACTION_HASH,
    "address": layout.ADDRESS,
}
_CONTENT_COLUMNS = range(layout.TOPIC0 + 1, layout.PACKED_DATA + 1)

Sources = tuple[tuple[str, tuple[Event, ...]], ...]
"""The name and the events of each source of a definition."""


class Decoder(Protocol):
    def build_batch(self, logs: LogBatch, finalized_block: int) -> pa.RecordBatch: ...


@dataclass(frozen=True)
class Table(ABC):
    chain: str
    name: str
    transaction_fields: tuple[TransactionField, ...] = field(default=(), kw_only=True)

    @property
    def qualified_name(self) -> str:
        return qualify_table_name(self.chain, self.name)

    @property
    def trailing_columns(self) -> tuple[str, ...]:
        return *TRAILING_COLUMNS, *transaction_columns.list_column_names(self.transaction_fields)

    @property
    def source_names(self) -> tuple[str, ...] | None:
        """The sources whose events are its rows, or None for all."""
        return None

    @property
    @abstractmethod
    def column_names(self) -> tuple[str, ...]: ...

    @abstractmethod
    def create_decoder(self, column_names: Sequence[str], use_sql_types: bool = True) -> Decoder:
        """Without `use_sql_types`, BIGNUM and JSON columns are text."""

    def find_unused_columns(self, column_names: Collection[str]) -> int:
        """Return a bit for each stored column on which none of `column_names` depends."""
        unused = [column for name, column in _HEX_COLUMNS.items() if name not in column_names]
        if not any(name in column_names for name in ("decode_error", "raw_topics", "raw_data")):
            unused += self._list_unused_content(column_names)
        return sum(1 << column for column in unused)

    @abstractmethod
    def _list_unused_content(self, column_names: Collection[str]) -> Sequence[int]:
        """Return those of `_CONTENT_COLUMNS` that neither the event's name nor its arguments need."""

    @abstractmethod
    def list_text_fields(self) -> list[TextField]: ...


@dataclass(frozen=True)
class ChainTable(Table):
    """Every event of a chain, labeled as in the API."""

    sources: Sources

    @property
    def column_names(self) -> tuple[str, ...]:
        return *LEADING_COLUMNS, "source", "event", "args", *self.trailing_columns

    def create_decoder(self, column_names: Sequence[str], use_sql_types: bool = True) -> Decoder:
        return _ChainTableDecoder(self, list(column_names), use_sql_types)

    def _list_unused_content(self, column_names: Collection[str]) -> Sequence[int]:
        is_needed = "args" in column_names or any(_are_ambiguous(events) for _, events in self.sources)
        return () if is_needed else _CONTENT_COLUMNS

    def list_text_fields(self) -> list[TextField]:
        parameters = {item for _, events in self.sources for event in events for item in event.parameters}
        return [
            field for item in parameters for field in list_parameter_fields(item, ("args", item.name), list)
        ]


@dataclass(frozen=True)
class EventTable(Table):
    """One event of one source, with a column per argument."""

    source: str
    source_events: tuple[Event, ...]
    event: Event

    @property
    def source_names(self) -> tuple[str, ...]:
        return (self.source,)

    def create_decoder(self, column_names: Sequence[str], use_sql_types: bool = True) -> Decoder:
        return TableDecoder(self, column_names, use_bignum=use_sql_types)

    def _list_unused_content(self, column_names: Collection[str]) -> Sequence[int]:
        if _are_ambiguous(self.source_events):
            return ()
        if not any(name in column_names for name in self.argument_names):
            return _CONTENT_COLUMNS
        # An integer or a bool that is out of range makes all arguments null.
        skipped_names = set(self.list_columns("address", "bytes32")) - set(column_names)
        topics = {name: get_topic_index(self.event, index) for index, name in enumerate(self.argument_names)}
        return [layout.TOPIC0 + topic for name, topic in topics.items() if topic and name in skipped_names]

    @cached_property
    def argument_names(self) -> dict[str, str]:
        """The parameter name by column name."""
        names = [parameter.name for parameter in self.event.parameters]
        return dict(
            zip(make_names_unique(names, LEADING_COLUMNS + self.trailing_columns), names, strict=True)
        )

    @property
    def column_names(self) -> tuple[str, ...]:
        return *LEADING_COLUMNS, *self.argument_names, *self.trailing_columns

    def list_columns(self, *abi_types: str) -> list[str]:
        """Return the columns of the arguments that have one of `abi_types`."""
        columns = zip(self.argument_names, self.event.parameters, strict=True)
        return [column for column, parameter in columns if parameter.type in abi_types]

    def list_text_fields(self) -> list[TextField]:
        columns = zip(self.argument_names, self.event.parameters, strict=True)
        return [
            field
            for column, item in columns
            for field in list_parameter_fields(item, (column,), make_names_unique)
        ]


def list_parameter_fields(
    parameter: Parameter, path: tuple[str, ...], convert_names: Callable[[list[str]], list[str]]
) -> Iterator[TextField]:
    if is_hashed(parameter) or parameter.type.startswith(("address", "bytes", "function")):
        yield TextField(path, keeps_case=False)
    elif parameter.type.startswith("string"):
        yield TextField(path, keeps_case=True)
    else:
        names = convert_names([item.name for item in parameter.components])
        for name, component in zip(names, parameter.components, strict=True):
            yield from list_parameter_fields(component, (*path, name), convert_names)


def make_fields_unique(array: pa.Array) -> pa.Array:
    """Number the fields of its structs as columns are numbered, since DuckDB ignores letter case."""

    def rename_fields(type_: pa.DataType) -> pa.DataType:
        if pa.types.is_struct(type_):
            names = make_names_unique([field.name for field in type_])
            return pa.struct(zip(names, [rename_fields(field.type) for field in type_], strict=True))
        return pa.large_list(rename_fields(type_.value_type)) if pa.types.is_large_list(type_) else type_

    return array if (renamed := rename_fields(array.type)) == array.type else array.view(renamed)


def _are_ambiguous(events: Sequence[Event]) -> bool:
    """Tell whether the first topic may not suffice to identify a log's event."""
    return len({event.topic0 for event in events if not event.anonymous}) < len(events)


def list_sources(definition: ChainDefinition) -> Sources:
    return tuple((source.name, source.events) for source in definition.sources)


@lru_cache(maxsize=64)
def get_renderer(sources: Sources) -> EventRenderer:
    return EventRenderer(sources)


def create_chain_table(definition: ChainDefinition) -> ChainTable:
    return ChainTable(
        definition.name,
        "events",
        list_sources(definition),
        transaction_fields=transaction_columns.list_fields(definition.sources),
    )


def list_tables(definition: ChainDefinition) -> list[EventTable]:
    entries = [(source, event) for source in definition.sources for event in source.events]
    names = make_names_unique(
        [re.sub(r"\W", "_", f"{source.name}_{event.name}") for source, event in entries]
    )
    return [
        EventTable(
            definition.name,
            name,
            source.name,
            source.events,
            event,
            transaction_fields=source.transaction_fields or (),
        )
        for name, (source, event) in zip(names, entries, strict=True)
    ]


def warm_up_tables() -> None:
    """Load the kernels of the decoders."""
    event = parse_signature("Sample(uint256 number, string text)")
    for table in (EventTable("chain", "table", "source", (event,), event), ChainTable("chain", "table", ())):
        table.create_decoder(table.column_names).build_batch(LogBatch.empty(), -1)
    flat_event = parse_signature("Sample(uint8 number)")
    ColumnDecoder([flat_event], flat_event, None).decode_regular_logs(LogBatch.empty())


class TableDecoder:
    """Builds some columns of a table. Thread-safe."""

    def __init__(
        self,
        table: EventTable,
        column_names: Sequence[str],
        use_bignum: bool,
        has_all_raw_values: bool = False,
    ) -> None:
        self._min_raw_status = 0 if has_all_raw_values else LOSSY
        self._table = table
        self._use_sql_types = use_bignum
        self._column_names = list(column_names)
        names = [table.argument_names[name] for name in column_names if name in table.argument_names]
        self._arguments = ColumnDecoder(table.source_events, table.event, names, use_bignum)

    @cached_property
    def schema(self) -> pa.Schema:
        return self.build_batch(LogBatch.empty(), -1).schema

    def build_batch(self, logs: LogBatch, finalized_block: int) -> pa.RecordBatch:
        """Return the rows of `logs` that are the table's event. All of `logs` must be of its source."""
        rows = np.arange(len(logs))
        # Only these columns tell a log with dirty padding from a clean one.
        needs_statuses = "raw_topics" in self._column_names or "raw_data" in self._column_names
        if needs_statuses or (arrays := self._arguments.decode_regular_logs(logs)) is None:
            decoded = self._arguments.decode(logs, rows)
        else:
            decoded = DecodedRows(rows, np.full(len(rows), EXACT), arrays)
        columns = [self._build_column(name, logs, decoded, finalized_block) for name in self._column_names]
        return pa.RecordBatch.from_arrays(columns, self._column_names)

    def _build_column(
        self, name: str, logs: LogBatch, decoded: DecodedRows, finalized_block: int
    ) -> pa.Array:
        rows = decoded.rows
        if name in self._table.argument_names:
            array = decoded.columns[self._table.argument_names[name]]
            return make_fields_unique(array) if self._use_sql_types else array
        match name:
            case "decode_error":
                return build_error_column(decoded.statuses)
            case "raw_topics":
                return _build_raw_topics(logs, rows, decoded.statuses >= self._min_raw_status)
            case "raw_data":
                return _build_raw_data(logs, rows, decoded.statuses >= self._min_raw_status)
        if name in transaction_columns.COLUMN_FIELDS:
            return transaction_columns.build_column(logs, name, rows, self._use_sql_types)
        return build_log_column(self._table, name, logs, rows, finalized_block)


@dataclass
class _ChainTableDecoder:
    table: ChainTable
    column_names: list[str]
    use_json: bool

    def build_batch(self, logs: LogBatch, finalized_block: int) -> pa.RecordBatch:
        names, rendered = self.column_names, {}
        if any(name in _RENDERED_COLUMNS for name in names):
            include_args = "args" in names or "decode_error" in names
            batch = get_renderer(self.table.sources).to_arrow(logs, finalized_block, include_args)
            rendered = {name: batch[name] for name in _RENDERED_COLUMNS}
            if self.use_json:
                rendered["args"] = pa.json_(rendered["args"].type).wrap_array(rendered["args"])
        columns = [
            rendered[name] if name in rendered else self._build_column(name, logs, finalized_block)
            for name in names
        ]
        return pa.RecordBatch.from_arrays(columns, names)

    def _build_column(self, name: str, logs: LogBatch, finalized_block: int) -> pa.Array:
        rows, is_needed = np.arange(len(logs)), np.ones(len(logs), np.bool_)
        match name:
            case "raw_topics":
                return _build_raw_topics(logs, rows, is_needed)
            case "raw_data":
                return _build_raw_data(logs, rows, is_needed)
        if name in transaction_columns.COLUMN_FIELDS:
            return transaction_columns.build_column(logs, name, rows, self.use_json)
        return build_log_column(self.table, name, logs, rows, finalized_block)


def build_log_column(
    table: Table, name: str, logs: LogBatch, rows: Integers, finalized_block: int
) -> pa.Array:
    """Build a column that does not depend on the event."""
    if name == "chain":
        return pa.repeat(pa.scalar(table.chain), len(rows))
    if name == "finalized":
        return pa.array(logs.block_number[rows] <= finalized_block)
    column = getattr(logs, name)
    if column.ndim == 2:
        return build_hex_array(column, rows * column.shape[1], np.full(len(rows), column.shape[1]))
    values = column[rows].astype(np.int64, copy=False)
    if name == "block_timestamp":
        return pa.array(values * 1_000_000, pa.timestamp("us"), mask=(values == 0) | (values > MAX_TIMESTAMP))
    return pa.array(values)


def _build_raw_data(logs: LogBatch, rows: Integers, is_needed: NDArray[np.bool_]) -> pa.Array:
    starts = logs.data_offsets[rows]
    sizes = (logs.data_offsets[rows + 1] - starts) * is_needed
    return build_hex_array(logs.data, starts, sizes, build_validity(is_needed))


def _build_raw_topics(logs: LogBatch, rows: Integers, is_needed: NDArray[np.bool_]) -> pa.Array:
    counts = logs.topic_count[rows] * is_needed
    indexes, positions = np.nonzero(np.arange(MAX_TOPIC_COUNT) < counts[is_needed, None])
    starts = 32 * (MAX_TOPIC_COUNT * rows[is_needed][indexes] + positions)
    topics = build_hex_array(logs.topics, starts, np.full(len(starts), 32))
    offsets = np.concatenate([[0], np.cumsum(counts, dtype=np.int64)])
    return pa.LargeListArray.from_arrays(offsets, topics, mask=pa.array(~is_needed))
