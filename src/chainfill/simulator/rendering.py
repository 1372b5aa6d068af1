"""Renders log columns as the JSON array that `eth_getLogs` returns, with geth's key order."""

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.columns import LogColumns
from chainfill.simulator.primitives import (
    get_address,
    get_bit_length,
    kernel,
    store_byte,
    store_hex,
    store_text,
)

TIMESTAMP_FORMS = ("hex", "number", "zero", "absent")
MAX_BYTES_WITHOUT_DATA = 720


@kernel
def _store_quantity(position: int, value: int) -> int:
    for shift in range((get_bit_length(value | 1) - 1) & ~3, -4, -4):
        digit = (value >> shift) & 15
        position = store_byte(position, digit + (87 if digit > 9 else 48))
    return position


@kernel
def _store_timestamp(position: int, timestamp: int, form: int) -> int:
    if form == 0:
        position = _store_quantity(store_text(position, ',"blockTimestamp":"0x'), timestamp)
        return store_text(position, '"')
    if form == 1:
        position = store_text(position, ',"blockTimestamp":')
        for offset in range(9, -1, -1):  # Every simulated timestamp has 10 digits.
            store_byte(position + offset, 48 + timestamp % 10)
            timestamp //= 10
        return position + 10
    if form == 2:
        return store_text(position, ',"blockTimestamp":"0x0"')
    return position


@kernel
def _render_array(logs: LogColumns, removed: NDArray[np.bool_], form: int, output: NDArray[np.uint8]) -> int:
    block_hashes, transaction_hashes = get_address(logs.block_hash), get_address(logs.transaction_hash)
    addresses, topics, data = get_address(logs.address), get_address(logs.topics), get_address(logs.data)
    position = store_text(get_address(output), "[")
    for index in range(len(removed)):
        if index:
            position = store_text(position, ",")
        position = store_hex(store_text(position, '{"address":"0x'), addresses + 20 * index, 20)
        position = store_hex(store_text(position, '","topics":["0x'), topics + 128 * index, 32)
        for topic in range(1, logs.topic_count[index]):
            position = store_hex(store_text(position, '","0x'), topics + 128 * index + 32 * topic, 32)
        position = store_text(position, '"],"data":"0x')
        for offset in range(logs.data_offsets[index], logs.data_offsets[index + 1], 32):
            position = store_hex(position, data + offset, 32)
        position = _store_quantity(store_text(position, '","blockNumber":"0x'), logs.block_number[index])
        position = store_text(position, '","transactionHash":"0x')
        position = store_hex(position, transaction_hashes + 32 * index, 32)
        position = store_text(position, '","transactionIndex":"0x')
        position = _store_quantity(position, np.int64(logs.transaction_index[index]))  # type: ignore[arg-type]
        position = store_hex(store_text(position, '","blockHash":"0x'), block_hashes + 32 * index, 32)
        position = _store_timestamp(store_text(position, '"'), logs.block_timestamp[index], form)
        position = store_text(position, ',"logIndex":"0x')
        position = _store_quantity(position, np.int64(logs.log_index[index]))  # type: ignore[arg-type]
        if removed[index]:
            position = store_text(position, '","removed":true}')
        else:
            position = store_text(position, '","removed":false}')
    return store_text(position, "]") - get_address(output)


def render_logs(logs: LogColumns, removed: NDArray[np.bool_], timestamp_form: str) -> memoryview:
    output = np.empty(2 + MAX_BYTES_WITHOUT_DATA * len(removed) + 2 * len(logs.data), np.uint8)
    return output.data[: _render_array(logs, removed, TIMESTAMP_FORMS.index(timestamp_form), output)]
