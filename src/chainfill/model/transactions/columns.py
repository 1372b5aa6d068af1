"""The transaction fields that were joined to logs, as typed columns and in the JSON of events."""

from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.model.abi.bignum import BIGNUM, build_bignum_array
from chainfill.model.abi.columns import build_text_array, build_validity
from chainfill.model.abi.renderer import EventRenderer
from chainfill.model.config.derived import TRANSACTION_FIELDS, TransactionField
from chainfill.model.config.model import Source
from chainfill.model.logs import LogBatch
from chainfill.model.transactions.rows import FIELD_TYPES

COLUMN_FIELDS = {f"transaction_{name}": name for name in TRANSACTION_FIELDS}
ADDRESS_COLUMNS = ("transaction_from", "transaction_to")
FIELD_MASK = "field_mask"
"""The column of `LogBatch.transactions` with a bit for each field that a source of the log has."""
_HEX_PAIRS = np.frombuffer(bytes(range(256)).hex().encode(), np.uint16)


def list_fields(sources: Iterable[Source]) -> tuple[TransactionField, ...]:
    """Return the fields that any of `sources` has."""
    names = {name for source in sources for name in source.transaction_fields or ()}
    return tuple(name for name in TRANSACTION_FIELDS if name in names)


def list_column_names(fields: Sequence[TransactionField]) -> tuple[str, ...]:
    return tuple(column for column, name in COLUMN_FIELDS.items() if name in fields)


def compute_field_masks(sources: Sequence[Source], logs: LogBatch) -> NDArray[np.uint8]:
    masks = np.zeros(len(logs), np.uint8)
    for index, source in enumerate(sources):
        if source.transaction_fields:
            bits = sum(1 << TRANSACTION_FIELDS.index(name) for name in source.transaction_fields)
            masks[logs.source_mask & np.uint64(1 << index) != 0] |= bits
    return masks


def build_stored_column(logs: LogBatch, name: TransactionField, rows: NDArray[np.int64]) -> pa.Array:
    """Return a column of `FIELD_TYPES`, with a null where no source of the log has the field."""
    if not len(rows):
        return pa.array([], FIELD_TYPES[name])
    assert logs.transactions is not None, "the transactions were not joined"
    values = logs.transactions[name].take(pa.array(rows, mask=~_has_field(logs, name)[rows]))
    return values.combine_chunks()


def build_column(logs: LogBatch, column_name: str, rows: NDArray[np.int64], use_bignum: bool) -> pa.Array:
    """Addresses are hex text. Integers of 256 bits are decimal text, or with `use_bignum` DuckDB's type."""
    name = COLUMN_FIELDS[column_name]
    values = build_stored_column(logs, name, rows)
    if name == "gas_used":
        return values
    is_valid, size = np.asarray(values.is_valid()), values.type.byte_width
    data = np.frombuffer(values.buffers()[1] or b"", np.uint8, len(values) * size, values.offset * size)
    matrix = data.reshape(-1, size) * is_valid[:, None]
    if column_name in ADDRESS_COLUMNS:
        return _format_addresses(matrix, is_valid)
    if not use_bignum:
        return _format_integers(matrix, is_valid)
    numbers = build_bignum_array(matrix.reshape(-1), np.arange(len(matrix)), False)
    return pa.Array.from_buffers(BIGNUM, len(matrix), [build_validity(is_valid), *numbers.buffers()[1:]])


def render_events(
    renderer: EventRenderer, logs: LogBatch, finalized_block: int, separator: bytes
) -> memoryview:
    """Like `renderer.render_json_view`, with the member `transaction` if the logs are joined."""
    if logs.transactions is None or not logs:
        return renderer.render_json_view(logs, finalized_block, separator)
    import pyarrow.compute as pc  # Only in the processes of a chain with transaction fields.

    def join_texts(*parts: pa.Array | str) -> pa.Array:
        items = (
            pa.scalar(part, pa.large_string()) if isinstance(part, str) else part for part in (*parts, "")
        )
        return pc.binary_join_element_wise(*items)

    text = np.frombuffer(renderer.render_json_view(logs, finalized_block, b"\n"), np.uint8)
    lines = build_text_array(np.append(0, np.flatnonzero(text == ord("\n")) + 1), text)
    open_objects = pc.binary_slice(lines.view(pa.large_binary()), 0, -len("}\n")).view(pa.large_string())
    members = []
    for column_name, name in COLUMN_FIELDS.items():
        if name in logs.transactions.column_names:
            values = build_column(logs, column_name, np.arange(len(logs)), False).cast(pa.large_string())
            member = join_texts(f',"{name}":', join_texts('"', values, '"').fill_null("null"))
            members.append(pc.if_else(_has_field(logs, name), member, ""))
    objects = join_texts(pc.binary_replace_slice(join_texts(*members), 0, 1, ',"transaction":{'), "}")
    has_fields = logs.transactions[FIELD_MASK].to_numpy() != 0
    events = join_texts(open_objects, pc.if_else(has_fields, objects, ""), "}" + separator.decode())
    _, offsets, content = events.buffers()
    return memoryview(content).cast("B")[: np.frombuffer(offsets, np.int64)[len(events)]]


def _has_field(logs: LogBatch, name: TransactionField) -> NDArray[np.bool_]:
    assert logs.transactions is not None
    masks: NDArray[np.uint8] = logs.transactions[FIELD_MASK].to_numpy()
    return (masks >> TRANSACTION_FIELDS.index(name) & 1).astype(np.bool_)


def _format_addresses(matrix: NDArray[np.uint8], is_valid: NDArray[np.bool_]) -> pa.Array:
    pairs = np.empty((len(matrix), 1 + matrix.shape[1]), np.uint16)
    pairs[:, 0], pairs[:, 1:] = np.frombuffer(b"0x", np.uint16), _HEX_PAIRS[matrix]
    offsets = np.arange(len(matrix) + 1) * 2 * pairs.shape[1]
    return build_text_array(offsets, pairs.view(np.uint8).reshape(-1), build_validity(is_valid))


def _format_integers(matrix: NDArray[np.uint8], is_valid: NDArray[np.bool_]) -> pa.Array:
    import pyarrow.compute as pc

    limbs = matrix.view(">u8")
    texts = pa.array(limbs[:, -1].astype(np.uint64), mask=~is_valid).cast(pa.large_string())
    if not (is_wide := limbs[:, :-1].any(axis=1)).any():
        return texts
    wide_texts = [str(int.from_bytes(word.tobytes())) for word in matrix[is_wide]]
    return pc.replace_with_mask(texts, pa.array(is_wide), pa.array(wide_texts, pa.large_string()))
