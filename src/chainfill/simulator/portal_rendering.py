"""Renders the lines of a portal's stream: one JSON object for each block."""

from collections import defaultdict
from collections.abc import Collection
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.blocks import describe_block
from chainfill.simulator.columns import LogColumns, compute_columns
from chainfill.simulator.generator import BLOCK, Rows
from chainfill.simulator.primitives import (
    get_address,
    inline_kernel,
    kernel,
    store_byte,
    store_hex,
    store_text,
)
from chainfill.simulator.runtime import Backend
from chainfill.simulator.transactions import compute_fields, read_hash_key

KERNEL_HEADER_FIELDS = ("number", "hash", "timestamp")
HEADER_FIELDS = (*KERNEL_HEADER_FIELDS, "parentHash", "receiptsRoot", "logsBloom", "gasUsed", "gasLimit")
LOG_FIELDS = ("logIndex", "transactionIndex", "transactionHash", "address", "data", "topics")
TRANSACTION_FIELDS = ("transactionIndex", "hash", "from", "to", "value", "gasUsed", "effectiveGasPrice")
MAX_BYTES_WITHOUT_DATA = 700


@inline_kernel
def _store_decimal(position: int, value: int) -> int:
    end, rest = position + 1, value // 10
    while rest:
        end, rest = end + 1, rest // 10
    for address in range(end - 1, position - 1, -1):
        store_byte(address, 48 + value % 10)
        value //= 10
    return end


@kernel
def _store_lines(
    logs: LogColumns, transaction_offset: int, log_offset: int, output: NDArray[np.uint8]
) -> int:
    position, blocks = get_address(output), logs.block_number
    topics, data = get_address(logs.topics), get_address(logs.data)
    for index in range(len(blocks)):
        if index == 0 or blocks[index] != blocks[index - 1]:
            position = _store_decimal(store_text(position, '{"header":{"number":'), blocks[index])
            position = store_text(position, ',"hash":"0x')
            position = store_hex(position, get_address(logs.block_hash) + 32 * index, 32)
            position = _store_decimal(store_text(position, '","timestamp":'), logs.block_timestamp[index])
            position = store_text(position, '},"logs":[')
        position = _store_decimal(store_text(position, '{"logIndex":'), log_offset + logs.log_index[index])
        position = store_text(position, ',"transactionIndex":')
        position = _store_decimal(position, transaction_offset + logs.transaction_index[index])
        position = store_text(position, ',"transactionHash":"0x')
        position = store_hex(position, get_address(logs.transaction_hash) + 32 * index, 32)
        position = store_text(position, '","address":"0x')
        position = store_hex(position, get_address(logs.address) + 20 * index, 20)
        position = store_text(position, '","data":"0x')
        for offset in range(logs.data_offsets[index], logs.data_offsets[index + 1], 32):
            position = store_hex(position, data + offset, 32)
        position = store_hex(store_text(position, '","topics":["0x'), topics + 128 * index, 32)
        for topic in range(1, logs.topic_count[index]):
            position = store_hex(store_text(position, '","0x'), topics + 128 * index + 32 * topic, 32)
        if index + 1 < len(blocks) and blocks[index + 1] == blocks[index]:
            position = store_text(position, '"]},')
        else:
            position = store_text(position, '"]}]}\n')
    return position - get_address(output)


def _render_header_line(backend: Backend, block: int) -> bytes:
    view = backend.view
    values = block, view.format_block_hash(block), view.compute_timestamp(block)
    return msgspec.json.encode({"header": dict(zip(KERNEL_HEADER_FIELDS, values, strict=True))}) + b"\n"


def _render_blocks(backend: Backend, rows: Rows) -> memoryview:
    chain, numbering = backend.view.chain, backend.provider.log_numbering
    logs = compute_columns(chain.seed, rows, chain.schedule)
    output = np.empty(MAX_BYTES_WITHOUT_DATA * len(rows) + 2 * len(logs.data) + 64, np.uint8)
    return output.data[: _store_lines(logs, numbering.transaction_offset, numbering.log_offset, output)]


def _select_fields(
    backend: Backend, line: bytes, header_fields: Collection[str], log_fields: Collection[str]
) -> bytes:
    block: dict[str, Any] = msgspec.json.decode(line)
    header = block["header"]
    if set(header_fields) - set(KERNEL_HEADER_FIELDS):
        header = (describe_block(backend, (backend.view, header["number"]), False) or {}) | header
    block["header"] = {name: header[name] for name in HEADER_FIELDS if name in header_fields}
    if "logs" in block:
        block["logs"] = [
            {name: log[name] for name in LOG_FIELDS if name in log_fields} for log in block["logs"]
        ]
    return msgspec.json.encode(block) + b"\n"


def add_transactions(backend: Backend, rows: Rows, text: bytes, names: Collection[str]) -> bytes:
    """Return the lines of `text`, which have their block's number, with the transactions of `rows`."""
    chain = backend.view.chain
    logs = compute_columns(chain.seed, rows, chain.schedule)
    transactions = defaultdict[int, dict[int, dict[str, object]]](dict)
    for number, index, hash_bytes in zip(
        logs.block_number.tolist(), logs.transaction_index.tolist(), logs.transaction_hash, strict=True
    ):
        sender, recipient, *quantities = compute_fields(chain, read_hash_key(hash_bytes))
        values = (
            index,
            f"0x{hash_bytes.tobytes().hex()}",
            sender,
            recipient,
            *(f"{item:#x}" for item in quantities),
        )
        items = zip(TRANSACTION_FIELDS, values, strict=True)
        transactions[number][index] = {name: value for name, value in items if name in names}
    lines = list(map(msgspec.json.decode, text.splitlines()))
    for line in lines:
        if (number := line["header"]["number"]) in transactions:
            line["transactions"] = list(transactions[number].values())
    return b"".join(msgspec.json.encode(line) + b"\n" for line in lines)


def render_lines(
    backend: Backend,
    rows: Rows,
    included_blocks: Collection[int],
    header_fields: Collection[str],
    log_fields: Collection[str],
) -> bytes:
    """Each of `included_blocks` gets a line even if `rows` has none of its logs."""
    parts: list[bytes | memoryview] = []
    start = 0
    for block in sorted(included_blocks):
        stop = int(rows[:, BLOCK].searchsorted(block))
        if stop == len(rows) or rows[stop, BLOCK] != block:
            parts += [_render_blocks(backend, rows[start:stop]), _render_header_line(backend, block)]
            start = stop
    text = b"".join([*parts, _render_blocks(backend, rows[start:])])
    if set(header_fields) == set(KERNEL_HEADER_FIELDS) and set(log_fields) == set(LOG_FIELDS):
        return text
    return b"".join(_select_fields(backend, line, header_fields, log_fields) for line in text.splitlines())
