"""Builds the batches of a `NarrowInput` from the words that `WordOutput` collects."""

from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.model.abi.columns import ColumnDecoder, build_hex_array
from chainfill.model.abi.decoder import Bytes, Integers
from chainfill.model.abi.narrow_words import ADDRESS_SIZE, AddressIds, narrow_integers, warm_up_narrow_words
from chainfill.model.abi.types import WORD_SIZE, get_integer_format
from chainfill.model.logs import LogBatch
from chainfill.query.sql.messages import Encoding, NarrowInput
from chainfill.query.sql.narrow_frames import NARROW_TYPES
from chainfill.query.sql.tables import EventTable, Table, build_log_column
from chainfill.storage.format import layout
from chainfill.storage.format.index_keys import Clause
from chainfill.storage.format.word_decoder import LogShape, Padding, WordOutput, warm_up_word_decoder

_LOG_SLOTS = {
    "block_number": layout.BLOCK_NUMBER,
    "block_timestamp": layout.BLOCK_TIMESTAMP,
    "transaction_index": layout.TRANSACTION_INDEX,
    "log_index": layout.LOG_INDEX,
    "block_hash": layout.BLOCK_HASH,
    "transaction_hash": layout.TRANSACTION_HASH,
    "address": layout.ADDRESS,
}
_COMPUTED_COLUMNS = frozenset({"chain", "finalized", "decode_error"})


def warm_up_narrow_rows() -> None:
    warm_up_word_decoder()
    warm_up_narrow_words()


def list_encodings(table: Table) -> dict[str, Encoding]:
    """Return the columns that have a narrow form. None has if the table's logs need the general decoder."""
    if not isinstance(table, EventTable) or not _create_decoder(table).is_only_candidate:
        return {}
    encodings: dict[str, Encoding] = dict.fromkeys(["address", *table.list_columns("address")], "id")
    for name, parameter in zip(table.argument_names, table.event.parameters, strict=True):
        _, bit_count, decimal_count = get_integer_format(parameter.type) or (False, 0, 0)
        if bit_count > 64 and not decimal_count:
            encodings[name] = "int128"
    return encodings


def build_address_column(words: Bytes, rows: Integers) -> pa.Array:
    return build_hex_array(words, WORD_SIZE * (rows + 1) - ADDRESS_SIZE, np.full(len(rows), ADDRESS_SIZE))


def _create_decoder(table: EventTable) -> ColumnDecoder:
    return ColumnDecoder(table.source_events, table.event, None, use_bignum=True)


class NarrowRows:
    def __init__(self, table: EventTable, request: NarrowInput) -> None:
        self._table = table
        self._request = request
        self._decoder = _create_decoder(table)
        self._positions = {name: index for index, name in enumerate(table.argument_names)}
        self._slots = dict(_LOG_SLOTS)
        self._shape = None
        needs_arguments = any(name in self._positions or name == "decode_error" for name in request.columns)
        if needs_arguments and (flat_words := self._decoder.list_flat_words()) is not None:
            paddings = {}
            for name, word in zip(self._positions, flat_words, strict=True):
                self._slots[name] = word.position + (layout.TOPIC0 if word.is_topic else layout.PACKED_DATA)
                if any(word.checked_mask):
                    paddings[self._slots[name]] = Padding(word.checked_mask, word.is_signed)
            word_count = sum(not word.is_topic for word in flat_words)
            self._shape = LogShape(table.event.topic_count, word_count, paddings)
        self.is_supported = (
            self._decoder.is_only_candidate
            and needs_arguments == (self._shape is not None)
            and set(request.columns) <= self._slots.keys() | _COMPUTED_COLUMNS
        )

    def create_output(self, clauses: Sequence[Clause]) -> WordOutput:
        slots = {self._slots[name] for name in self._request.columns if name in self._slots}
        if not slots or {"block_timestamp", "finalized"}.intersection(self._request.columns):
            slots.add(layout.BLOCK_NUMBER)
        return WordOutput(self._table.event.topic0, self._shape, slots, clauses)

    @staticmethod
    def view_logs(columns: Mapping[int, Bytes]) -> LogBatch:
        """Only the decoded ones of its positions, timestamps and hashes are valid."""
        arrays: dict[str, NDArray[np.generic]] = {
            name: columns[slot] if name.endswith("hash") else columns[slot].view(np.int64).reshape(-1)
            for name, slot in _LOG_SLOTS.items()
            if slot in columns and name != "address"
        }
        return replace(LogBatch.empty(), **arrays)  # type: ignore[arg-type]

    def build_batches(
        self, columns: Mapping[int, Bytes], logs: LogBatch, ids: AddressIds, finalized_block: int
    ) -> tuple[pa.RecordBatch, pa.RecordBatch | None]:
        """Return the rows that have a narrow form in it, and any others with the table's own types."""

        def build_batch(rows: Integers, encoded: Mapping[str, NDArray[np.generic]]) -> pa.RecordBatch:
            arrays = []
            for name in request.columns:
                if name in encoded:
                    values = encoded[name] if len(rows) == len(is_wide) else encoded[name][rows]
                    type_ = NARROW_TYPES[request.encodings[name]]
                    arrays.append(pa.Array.from_buffers(type_, len(rows), [None, pa.py_buffer(values)]))
                else:
                    arrays.append(self._build_column(name, columns, logs, rows, finalized_block))
            return pa.RecordBatch.from_arrays(arrays, request.columns)

        request, is_wide = self._request, np.zeros(len(next(iter(columns.values()))), np.bool_)
        narrow_values: dict[str, NDArray[np.generic]] = {}
        for name, encoding in request.encodings.items():
            words = columns[self._slots[name]]
            if encoding == "id":
                narrow_values[name] = ids.assign_ids(words, is_wide)
            else:
                is_signed = self._table.event.parameters[self._positions[name]].type.startswith("int")
                narrow_values[name] = narrow_integers(words, is_signed, request.max_bits, is_wide)
        if not is_wide.any():
            return build_batch(np.arange(len(is_wide)), narrow_values), None
        return build_batch(np.flatnonzero(~is_wide), narrow_values), build_batch(np.flatnonzero(is_wide), {})

    def _build_column(
        self, name: str, columns: Mapping[int, Bytes], logs: LogBatch, rows: Integers, finalized_block: int
    ) -> pa.Array:
        if name in self._positions:
            return self._decoder.build_flat_column(self._positions[name], columns[self._slots[name]], rows)
        if name == "address":
            return build_address_column(columns[layout.ADDRESS], rows)
        if name == "decode_error":
            return pa.nulls(len(rows), pa.string())
        return build_log_column(self._table, name, logs, rows, finalized_block)
