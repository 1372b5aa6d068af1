"""One pass over a JSON-RPC response that validates it and decodes its logs and receipts into columns.

Positions and failures are those of `json_syntax`. A scan of an incomplete body fails, but leaves a
checkpoint in the logs of the first reply. The caller cuts the logs before the checkpoint out of the text, and
the next scan continues their rows. A log or receipt that is valid JSON but not in the standard form gets no
row, and is listed for `irregular`.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import MAX_TOPIC_COUNT, columns
from chainfill.model.logs.gather import TOPIC_SLOT_COUNT, link_topics
from chainfill.rpc.parser import json_syntax as json
from chainfill.rpc.parser import receipts as fields
from chainfill.rpc.parser.json_syntax import (
    encode_failure,
    find_element,
    find_member,
    skip_value,
    skip_whitespace,
)
from chainfill.rpc.parser.values import MAX_LOG_TIMESTAMP
from chainfill.rpc.parser.vectors import (
    VECTOR_SIZE,
    Span,
    clear_32_bytes,
    count_equal_bytes,
    get_span,
    load_byte,
    load_word,
    prefetch_byte,
)
from chainfill.runtime.jit import inline_subroutine, kernel, kernel_part, prevent_inlining, subroutine
from chainfill.runtime.memory import count_trailing_zeros, fill_bytes, get_address, load64, view_array

REQUIRED_KEYS = json.ADDRESS | json.TOPICS | json.DATA | json.BLOCK_HASH | json.BLOCK_NUMBER | json.LOG_INDEX
_TRANSACTION_KEYS = json.TRANSACTION_HASH | json.TRANSACTION_INDEX
_INDEX_KEYS = json.TRANSACTION_INDEX | json.LOG_INDEX
_QUANTITY_KEYS = _INDEX_KEYS | json.BLOCK_NUMBER | json.BLOCK_TIMESTAMP
_LOG_KEYS = REQUIRED_KEYS | _QUANTITY_KEYS | json.TRANSACTION_HASH | json.REMOVED
_RECEIPT_COLUMNS = {
    json.TYPE: fields.TYPE,
    json.STATUS: fields.STATUS,
    json.CUMULATIVE_GAS_USED: fields.CUMULATIVE_GAS,
    json.DEPOSIT_NONCE: fields.DEPOSIT_NONCE,
    json.DEPOSIT_RECEIPT_VERSION: fields.DEPOSIT_VERSION,
    json.BASE_FEE: fields.BASE_FEE,
    json.BLOCK_NUMBER: fields.BLOCK_NUMBER,
    json.TRANSACTION_INDEX: fields.TRANSACTION_INDEX,
    json.TRANSACTION_HASH: fields.TRANSACTION_HASH,
    json.BLOCK_HASH: fields.BLOCK_HASH,
    json.ROOT: fields.STATE_ROOT,
    json.LOGS_BLOOM: fields.BLOOM,
}
_RECEIPT_KEYS = sum(_RECEIPT_COLUMNS) | json.LOGS
_COLUMN_BY_KEY_INDEX = np.array(
    [_RECEIPT_COLUMNS.get(1 << index, -1) for index in range(len(json.KEY_NAMES) + 1)]
)
_EMPTY_HEX = int.from_bytes(b'"0x"', "little")
_SKIPPED_VALUE = 1 << len(json.KEY_NAMES)
"""Added to a key that is unknown or whose value is null."""
_IRREGULAR_FIELD = _SKIPPED_VALUE << 1
"""Added to the keys of a receipt with a field in another form. Its row gets no `LOG_COUNT`."""
_MAX_INDEX = 0xFFFFFFFF

_PREFETCH_BYTES = 1024

PREDICTION_COUNT = 32
"""Of a log's members. As many of a receipt's follow them."""
STATE_LENGTH = 8 + TOPIC_SLOT_COUNT // 2
_OFFSET, _LENGTH, _KEY = range(3)
ROW_COUNT, IRREGULAR_COUNT, REPLY_COUNT, RECEIPT_COUNT = range(4)
CUT_START, CUT_END, CUT_ROW_COUNT, CUT_IRREGULAR_COUNT = range(4)
_OTHER_RESULT, _LOGS_RESULT, _RECEIPTS_RESULT = range(3)


class Output(NamedTuple):
    """`LogBatch` columns, flattened, and the scanner's other state."""

    block_number: NDArray[np.int64]
    block_timestamp: NDArray[np.int64]
    transaction_index: NDArray[np.uint32]
    log_index: NDArray[np.uint32]
    block_hash: NDArray[np.uint8]
    transaction_hash: NDArray[np.uint8]
    address: NDArray[np.uint8]
    topic_count: NDArray[np.uint8]
    topics: NDArray[np.uint8]
    source_mask: NDArray[np.uint64]
    data_offsets: NDArray[np.int64]
    data: NDArray[np.uint8]
    counts: NDArray[np.int64]
    """ROW_COUNT, IRREGULAR_COUNT, REPLY_COUNT and RECEIPT_COUNT."""
    checkpoint: NDArray[np.int64]
    """CUT_START and CUT_END of the logs to cut, and the two counts before CUT_END. All 0 before any log."""
    results: NDArray[np.int64]
    """Per reply: the start and end of its array of logs or receipts (0 and 0 without one), and the counts of
    rows, irregular elements and receipts after it."""
    irregular: NDArray[np.int64]
    """Per irregular element, as far as they fit: its start, its end, and the row count before it."""
    predictions: NDArray[np.int64]
    """Per member index in a log: _OFFSET and _LENGTH of the text that last led up to its value, and _KEY."""
    receipts: NDArray[np.int64]
    """A table of `Receipts`. One that does not fit ends the scan, with RECEIPT_COUNT above its length."""


@inline_subroutine
def _predict_member(
    text: Span, position: int, member_index: int, predictions: NDArray[np.int64], is_receipt: bool
) -> tuple[int, int]:
    """`find_member`, in one comparison where this object spells the member as an earlier one did."""
    index = min(member_index, PREDICTION_COUNT - 1) + PREDICTION_COUNT * is_receipt
    length = predictions[index, _LENGTH]
    # One more byte shows that the value starts here, and that it is null if and only if the earlier one was.
    if count_equal_bytes(text, position, predictions[index, _OFFSET]) > length:
        return position + length, predictions[index, _KEY]
    end, key = find_member(text, position, member_index == 0)
    if key != json.END_OF_OBJECT:
        key &= _RECEIPT_KEYS if is_receipt else _LOG_KEYS
        if key == json.UNKNOWN_KEY or json.is_literal(text, end, json.NULL):
            key |= _SKIPPED_VALUE
    predictions[index, _OFFSET] = position
    predictions[index, _LENGTH] = end - position if end >= 0 else VECTOR_SIZE
    predictions[index, _KEY] = key
    return end, key


@inline_subroutine
def _read_topics(text: Span, position: int, topics: Span, row: int) -> tuple[int, int]:
    count = 0
    position = (
        position + 1
        if load_byte(text, position) == json.OPEN_ARRAY
        else encode_failure(position, json.INVALID_VALUE)
    )
    while True:
        position, has_topic = find_element(text, position, count == 0)
        if not has_topic:
            return position, count
        if count == MAX_TOPIC_COUNT:
            return encode_failure(position, json.INVALID_VALUE), count
        position = json.read_32_bytes(text, position, topics, 32 * (MAX_TOPIC_COUNT * row + count))
        count += 1


@kernel_part
def _prefetch_columns(output: Output, row: int, data_offset: int) -> None:
    """The text has just been received, so it is in the cache. The columns are not."""
    for offset in (_PREFETCH_BYTES, _PREFETCH_BYTES + 64):
        prefetch_byte(get_span(output.topics), 32 * MAX_TOPIC_COUNT * row + offset)
        prefetch_byte(get_span(output.data), data_offset + offset)
    prefetch_byte(get_span(output.block_hash), 32 * row + _PREFETCH_BYTES)
    prefetch_byte(get_span(output.transaction_hash), 32 * row + _PREFETCH_BYTES)
    prefetch_byte(get_span(output.address), 20 * row + _PREFETCH_BYTES)


@kernel_part
def _read_log(text: Span, position: int, depth: int, required_keys: int, output: Output) -> int:
    """Append the log at `position`, unless it is removed. `depth` counts the containers around it."""
    row = output.counts[ROW_COUNT]
    if load_byte(text, position) != json.OPEN_OBJECT or row >= len(output.block_number):
        return encode_failure(position, json.INVALID_VALUE)
    position += 1
    output.block_timestamp[row] = 0
    output.transaction_index[row] = 0
    output.topic_count[row] = 0
    output.source_mask[row] = 0
    data_offset = output.data_offsets[row]
    _prefetch_columns(output, row, data_offset)
    clear_32_bytes(get_span(output.transaction_hash), 32 * row)
    for topic_index in range(MAX_TOPIC_COUNT):
        clear_32_bytes(get_span(output.topics), 32 * (MAX_TOPIC_COUNT * row + topic_index))

    member_index = seen_keys = null_keys = 0
    is_removed = False
    while True:
        position, key = _predict_member(text, position, member_index, output.predictions, False)
        if key == json.END_OF_OBJECT:
            break
        member_index += 1
        if seen_keys & key & _LOG_KEYS:
            return encode_failure(position, json.REPEATED_KEY)
        seen_keys |= key

        if key & _SKIPPED_VALUE:
            null_keys |= key
            position = skip_value(text, position, depth + 1)
        elif key & _QUANTITY_KEYS:
            end, value = json.read_quantity(text, position)
            if end >= 0 and (value < 0 or (key & _INDEX_KEYS and value > _MAX_INDEX)):
                end = encode_failure(position, json.INVALID_VALUE)
            position = end
            if key == json.BLOCK_NUMBER:
                output.block_number[row] = value
            elif key == json.BLOCK_TIMESTAMP:
                output.block_timestamp[row] = value if value <= MAX_LOG_TIMESTAMP else 0
            elif key == json.TRANSACTION_INDEX:
                output.transaction_index[row] = value
            else:
                output.log_index[row] = value
        elif key == json.ADDRESS:
            position = json.read_20_bytes(text, position, get_span(output.address), 20 * row)
        elif key == json.TOPICS:
            position, output.topic_count[row] = _read_topics(text, position, get_span(output.topics), row)
        elif key == json.DATA:
            position, data_offset = json.read_bytes(text, position, get_span(output.data), data_offset)
        elif key == json.BLOCK_HASH:
            position = json.read_32_bytes(text, position, get_span(output.block_hash), 32 * row)
        elif key == json.TRANSACTION_HASH:
            position = json.read_32_bytes(text, position, get_span(output.transaction_hash), 32 * row)
        else:
            position, is_removed = json.read_boolean(text, position)
        if position < 0:
            return position

    # Go encodes an empty slice as null. For any other key, null means absent.
    required_keys |= null_keys & json.TRANSACTION_INDEX  # `irregular` checks that 0 collides with no log.
    if position < 0 or required_keys & (~seen_keys | null_keys & ~(json.TOPICS | json.DATA)):
        return encode_failure(position, json.INVALID_VALUE)
    if not is_removed:
        output.data_offsets[row + 1] = data_offset
        output.counts[ROW_COUNT] = row + 1
    return position


@subroutine
def _find_value(text: Span, position: int, depth: int, key: int, is_first: bool) -> tuple[int, bool]:
    """Like `find_member`, but skip other keys: return (start of the value, True) or (end, False)."""
    prevent_inlining()
    while True:
        position, found_key = find_member(text, position, is_first)
        if found_key == key:
            return position, True
        if found_key == json.END_OF_OBJECT:
            return position, False
        position = skip_value(text, position, depth + 1)
        is_first = False


@subroutine
def _skip_object_end(text: Span, position: int, depth: int, key: int) -> int:
    """Skip the members after the value of `key`, which must not be among them."""
    prevent_inlining()
    position, is_repeated = _find_value(text, position, depth, key, False)
    return encode_failure(position, json.REPEATED_KEY) if is_repeated else position


@subroutine
def _open_reply(text: Span, position: int, depth: int, is_resumed: bool) -> tuple[int, int]:
    """Return the kind of the reply's result, and where its array starts or else where the reply ends."""
    prevent_inlining()
    position = json.skip_byte(text, position, json.OPEN_OBJECT)
    position, has_result = _find_value(text, position, depth, json.RESULT, True)
    if not has_result:
        return position, _OTHER_RESULT
    if load_byte(text, position) == json.OPEN_ARRAY:
        first_element, has_element = find_element(text, position + 1, True)
        # Only the first element decides the kind, and that of a resumed array may have been cut out.
        if is_resumed or not has_element:
            return position, _LOGS_RESULT
        if load_byte(text, first_element) == json.OPEN_OBJECT:
            end, is_receipt = _find_value(text, first_element + 1, depth + 2, json.LOGS, True)
            return (end if end < 0 else position), _RECEIPTS_RESULT if is_receipt else _LOGS_RESULT
    return _skip_object_end(text, skip_value(text, position, depth + 1), depth, json.RESULT), _OTHER_RESULT


@subroutine
def _read_receipt_members(
    text: Span,
    position: int,
    depth: int,
    member_index: int,
    seen_keys: int,
    row: NDArray[np.int64],
    predictions: NDArray[np.int64],
) -> tuple[int, int, int]:
    """Fill `row` up to the value of `logs` or to the receipt's end. Return the arguments that change."""
    while True:
        position, key = _predict_member(text, position, member_index, predictions, True)
        if key == json.END_OF_OBJECT:
            return position, member_index, seen_keys
        member_index += 1
        if seen_keys & key & json.LOGS:
            return encode_failure(position, json.REPEATED_KEY), member_index, seen_keys
        seen_keys |= key | (_IRREGULAR_FIELD if seen_keys & key & _RECEIPT_KEYS else 0)
        if key & json.LOGS:
            return position, member_index, seen_keys
        column = _COLUMN_BY_KEY_INDEX[count_trailing_zeros(key)]
        is_empty_root = key == json.ROOT and load_word(text, position) & 0xFFFFFFFF == _EMPTY_HEX
        if key & _SKIPPED_VALUE or is_empty_root:
            position = json.skip_string_or_value(text, position, depth + 1)
            continue
        if column < fields.LOG_COUNT:
            end, row[column] = json.read_quantity(text, position)
            is_valid = row[column] >= 0 and load_byte(text, position) == json.QUOTE
        else:
            size = 256 if key == json.LOGS_BLOOM else 32
            end, end_offset = json.read_bytes(text, position, (get_address(row) + 8 * column, size), 0)
            is_valid = end_offset == size
        if end < 0 or not is_valid:
            end = skip_value(text, position, depth + 1)
            seen_keys |= _IRREGULAR_FIELD
        position = end


@kernel_part
def _read_element(text: Span, position: int, depth: int, is_receipt: bool, output: Output) -> int:
    """Append the log at `position`, or the receipt there and its logs."""
    has_log, required_keys = True, REQUIRED_KEYS
    member_index = seen_keys = 0
    first_row, receipt = output.counts[ROW_COUNT], output.counts[RECEIPT_COUNT] - 1
    if is_receipt:
        row = output.receipts[receipt]
        fill_bytes(
            fill_bytes(get_address(row), fields.ABSENT, 8 * fields.LOG_COUNT),
            0,
            8 * (len(row) - fields.LOG_COUNT),
        )
        position = json.skip_byte(text, position, json.OPEN_OBJECT)
        position, member_index, seen_keys = _read_receipt_members(
            text, position, depth, 0, 0, row, output.predictions
        )
        if not seen_keys & json.LOGS:
            position = encode_failure(position, json.INVALID_VALUE)
        position, has_log = find_element(text, json.skip_byte(text, position, json.OPEN_ARRAY), True)
        required_keys |= _TRANSACTION_KEYS  # `irregular` takes them from the receipt.
    while has_log:
        position = _read_log(text, position, depth + 2 * is_receipt, required_keys, output)
        if not is_receipt:
            return position
        position, has_log = find_element(text, position, False)
    row = output.receipts[receipt]
    position, _, seen_keys = _read_receipt_members(
        text, position, depth, member_index, seen_keys, row, output.predictions
    )
    row[fields.LOG_COUNT] = (
        fields.ABSENT if seen_keys & _IRREGULAR_FIELD else output.counts[ROW_COUNT] - first_row
    )
    return position


@kernel_part
def _read_result(text: Span, position: int, depth: int, is_receipts: bool, output: Output) -> int:
    """Append the logs of the array of logs or receipts at `position`."""
    position, has_element = find_element(text, position + 1, True)
    array_start = position
    while has_element:
        start = position
        if is_receipts:
            output.counts[RECEIPT_COUNT] += 1
            if output.counts[RECEIPT_COUNT] > len(output.receipts):
                return encode_failure(position, json.INVALID_VALUE)
        row_count, irregular_count = output.counts[ROW_COUNT], output.counts[IRREGULAR_COUNT]
        position = _read_element(text, start, depth + 1, is_receipts, output)
        if position < 0:
            output.counts[ROW_COUNT] = row_count
            position = skip_value(text, start, depth + 1)
            if position < 0:
                break
            if irregular_count < len(output.irregular):
                output.irregular[irregular_count, 0] = start
                output.irregular[irregular_count, 1] = position
                output.irregular[irregular_count, 2] = row_count
            output.counts[IRREGULAR_COUNT] = irregular_count + 1
        if not is_receipts and output.counts[REPLY_COUNT] == 0:
            # The last log stays in the text, so that the next scan checks the separator after it.
            output.checkpoint[CUT_START] = array_start
            output.checkpoint[CUT_END] = start
            output.checkpoint[CUT_ROW_COUNT] = row_count
            output.checkpoint[CUT_IRREGULAR_COUNT] = irregular_count
        position, has_element = find_element(text, position, False)
    return position


@inline_subroutine
def _get_column(addresses: bytes, column: int) -> int:
    return load64(get_address(addresses) + 8 * column)


@kernel
def scan_response(
    body: memoryview,
    addresses: bytes,
    capacity: int,
    data_capacity: int,
    cut_start: int,
    cut_row_count: int,
    state: NDArray[np.int64],
    predictions: NDArray[np.int64],
    results: NDArray[np.int64],
    irregular: NDArray[np.int64],
    receipts: NDArray[np.int64],
) -> tuple[int, int, int, int, int, int]:
    """Append the logs of one reply or a batch to the `cut_row_count` rows of a `ColumnBuffer`.

    Returns a failure or the length of `body`, the number of irregular elements, and the new checkpoint.
    """
    output = Output(
        view_array(_get_column(addresses, columns.BLOCK_NUMBER), capacity, np.int64),
        view_array(_get_column(addresses, columns.BLOCK_TIMESTAMP), capacity, np.int64),
        view_array(_get_column(addresses, columns.TRANSACTION_INDEX), capacity, np.uint32),
        view_array(_get_column(addresses, columns.LOG_INDEX), capacity, np.uint32),
        view_array(_get_column(addresses, columns.BLOCK_HASH), 32 * capacity, np.uint8),
        view_array(_get_column(addresses, columns.TRANSACTION_HASH), 32 * capacity, np.uint8),
        view_array(_get_column(addresses, columns.ADDRESS), 20 * capacity, np.uint8),
        view_array(_get_column(addresses, columns.TOPIC_COUNT), capacity, np.uint8),
        view_array(_get_column(addresses, columns.TOPICS), 32 * MAX_TOPIC_COUNT * capacity, np.uint8),
        view_array(_get_column(addresses, columns.SOURCE_MASK), capacity, np.uint64),
        view_array(_get_column(addresses, columns.DATA_OFFSETS), capacity + 1, np.int64),
        view_array(_get_column(addresses, columns.DATA), data_capacity, np.uint8),
        state[:4],
        state[4:8],
        results,
        irregular,
        predictions,
        receipts,
    )
    text = get_span(body)
    output.checkpoint[CUT_START] = output.checkpoint[CUT_END] = cut_start
    output.counts[ROW_COUNT] = output.checkpoint[CUT_ROW_COUNT] = cut_row_count
    output.counts[IRREGULAR_COUNT] = output.checkpoint[CUT_IRREGULAR_COUNT] = output.counts[REPLY_COUNT] = 0
    output.counts[RECEIPT_COUNT] = 0
    for index in range(2 * PREDICTION_COUNT):
        output.predictions[index, _LENGTH] = VECTOR_SIZE

    position = skip_whitespace(text, 0)
    depth = 0
    has_reply = True
    if load_byte(text, position) == json.OPEN_ARRAY:
        depth = 1
        position, has_reply = find_element(text, position + 1, True)
    while has_reply:
        reply_index = output.counts[REPLY_COUNT]
        if reply_index == len(output.results):
            position = encode_failure(position, json.TOO_MANY_REPLIES)
            break
        start = end = 0
        position, kind = _open_reply(
            text, position, depth, reply_index == 0 and output.checkpoint[CUT_START] > 0
        )
        if kind != _OTHER_RESULT:
            start = position
            end = _read_result(text, position, depth + 1, kind == _RECEIPTS_RESULT, output)
            position = _skip_object_end(text, end, depth, json.RESULT)
        output.results[reply_index, 0] = start
        output.results[reply_index, 1] = end
        output.results[reply_index, 2] = output.counts[ROW_COUNT]
        output.results[reply_index, 3] = output.counts[IRREGULAR_COUNT]
        output.results[reply_index, 4] = output.counts[RECEIPT_COUNT]
        output.counts[REPLY_COUNT] += 1
        if not depth:
            break
        position, has_reply = find_element(text, position, False)
    position = skip_whitespace(text, position)
    if position != len(body):
        position = encode_failure(position, json.INVALID_SYNTAX)
    link_topics(get_address(addresses), cut_row_count, output.counts[ROW_COUNT], get_address(state[8:]))
    start, end, row_count, irregular_count = output.checkpoint
    return position, output.counts[IRREGULAR_COUNT], start, end, row_count, irregular_count
