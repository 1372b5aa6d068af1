"""The JSON-RPC methods for blocks, transactions and receipts. They agree with the logs."""

from typing import Any

import msgspec
import numpy as np

from chainfill.simulator.chain import BranchView
from chainfill.simulator.columns import (
    BLOCK_SLOT,
    compute_hash,
    compute_router,
    compute_sender,
    compute_timestamp,
    identify_hash,
)
from chainfill.simulator.dialects import RefusalError
from chainfill.simulator.filters import parse_hex_values, parse_quantity
from chainfill.simulator.generator import TRANSACTION, Rows
from chainfill.simulator.rendering import render_logs, render_transaction_hashes
from chainfill.simulator.runtime import Backend

ZERO_HASH = "0x" + "00" * 32
ZERO_BLOOM = "0x" + "00" * 256
FULL_BLOOM = "0x" + "ff" * 256
"""A valid bloom filter for any logs, since a filter may have false positives."""
GAS_PER_TRANSACTION = 120_000
GAS_PRICE = "0x3b9aca00"

BlockReference = tuple[BranchView, int]


def resolve_number(backend: Backend, tag: Any) -> int | None:
    """None where the provider answers a finality tag with null."""
    if tag in ("latest", "pending"):
        return backend.head
    if tag in ("finalized", "safe"):
        if backend.provider.finalized_tag == "error":
            raise RefusalError("finalized", tag=tag)
        return None if backend.provider.finalized_tag == "null" else backend.finalized_block
    return 0 if tag == "earliest" else parse_quantity(tag)


def find_block_by_number(backend: Backend, tag: Any) -> BlockReference | None:
    block = resolve_number(backend, tag)
    return None if block is None or block > backend.head else (backend.view, block)


def _find_by_hash(backend: Backend, text: Any) -> tuple[BranchView, int, int] | None:
    position = identify_hash(backend.view.chain.seed, parse_hex_values([str(text)], 32))
    if position is None:
        return None
    branch, block, transaction = position
    view = backend.find_view(branch, block)
    return None if view is None else (view, block, transaction)


def find_block_by_hash(backend: Backend, text: Any) -> BlockReference | None:
    found = _find_by_hash(backend, text)
    return found[:2] if found and found[2] == BLOCK_SLOT else None


def _count_transactions(rows: Rows) -> int:
    return int(rows[-1, TRANSACTION]) + 1 if len(rows) else 0


def _format_bloom(backend: Backend, rows: Rows) -> str:
    return FULL_BLOOM if len(rows) and not backend.provider.zero_bloom else ZERO_BLOOM


def _describe_common_fields(view: BranchView, block: int, index: int) -> tuple[str, dict[str, Any]]:
    """A transaction's hash, and the fields that it shares with its receipt."""
    chain, branch = view.chain, view.get_branch(block)
    key = compute_hash(chain.seed, branch, block, index)[0]
    return chain.format_hash(branch, block, index), {
        "blockHash": view.format_block_hash(block),
        "blockNumber": hex(block),
        "transactionIndex": hex(index),
        "from": chain.format_address(compute_sender(key)),
        "to": chain.format_address(compute_router(key)),
        "type": "0x2",
    }


def _describe_transaction(view: BranchView, block: int, index: int) -> dict[str, Any]:
    transaction_hash, fields = _describe_common_fields(view, block, index)
    return fields | {
        "hash": transaction_hash,
        "chainId": hex(view.chain.chain_id),
        "nonce": hex(block),
        "value": "0x0",
        "input": "0x",
        "gas": hex(GAS_PER_TRANSACTION),
        "gasPrice": GAS_PRICE,
        "maxFeePerGas": GAS_PRICE,
        "maxPriorityFeePerGas": "0x0",
        "accessList": [],
        "v": "0x0",
        "yParity": "0x0",
        "r": "0x1",
        "s": "0x1",
    }


def describe_block(backend: Backend, reference: BlockReference | None, full: bool) -> dict[str, Any] | None:
    if reference is None:
        return None
    view, block = reference
    branch = view.get_branch(block)
    rows = view.generate_block(block)
    transaction_count = _count_transactions(rows)
    transactions = (
        [_describe_transaction(view, block, index) for index in range(transaction_count)]
        if full
        else msgspec.Raw(render_transaction_hashes(view.chain.seed, branch, block, transaction_count).data)
    )
    return {
        "number": hex(block),
        "hash": view.format_block_hash(block),
        "parentHash": view.format_block_hash(block - 1),
        "timestamp": hex(compute_timestamp(branch, block)),
        "logsBloom": _format_bloom(backend, rows),
        "miner": ZERO_HASH[:42],
        "nonce": ZERO_HASH[:18],
        "mixHash": ZERO_HASH,
        "sha3Uncles": ZERO_HASH,
        "stateRoot": ZERO_HASH,
        "transactionsRoot": ZERO_HASH,
        "receiptsRoot": ZERO_HASH,
        "difficulty": "0x0",
        "totalDifficulty": "0x0",
        "extraData": "0x",
        "size": hex(600 + 120 * transaction_count),
        "gasLimit": hex(GAS_PER_TRANSACTION * BLOCK_SLOT),
        "gasUsed": hex(GAS_PER_TRANSACTION * transaction_count),
        "baseFeePerGas": GAS_PRICE,
        "uncles": [],
        "transactions": transactions,
    }


def _describe_receipts(
    backend: Backend, view: BranchView, block: int, rows: Rows, indexes: range
) -> list[Any]:
    if block < backend.provider.pruned_before:
        raise RefusalError("pruned", first=block, limit=backend.provider.pruned_before)
    offsets = np.searchsorted(rows[:, TRANSACTION], range(indexes.start, indexes.stop + 1))
    backend.record_served_logs(view, rows[offsets[0] : offsets[-1]], block)
    receipts = []
    for index, start, stop in zip(indexes, offsets, offsets[1:], strict=False):
        transaction_hash, fields = _describe_common_fields(view, block, index)
        rendered = render_logs(view.chain.seed, rows[start:stop], backend.provider.timestamp_form)
        fields |= {
            "transactionHash": transaction_hash,
            "status": "0x1",
            "contractAddress": None,
            "gasUsed": hex(GAS_PER_TRANSACTION),
            "cumulativeGasUsed": hex(GAS_PER_TRANSACTION * (index + 1)),
            "effectiveGasPrice": GAS_PRICE,
            "logsBloom": _format_bloom(backend, rows[start:stop]),
            "logs": msgspec.Raw(rendered),
        }
        receipts.append(fields)
    return receipts


def get_block_receipts(backend: Backend, block_id: Any) -> list[Any] | None:
    if not backend.provider.receipts:
        raise RefusalError("method", method="eth_getBlockReceipts")
    if isinstance(block_id, dict):  # EIP-1898
        block_id = block_id.get("blockHash", block_id.get("blockNumber"))
    is_hash = isinstance(block_id, str) and len(block_id) == len(ZERO_HASH)
    reference = find_block_by_hash(backend, block_id) if is_hash else find_block_by_number(backend, block_id)
    if reference is None:
        return None
    view, block = reference
    rows = view.generate_block(block)
    return _describe_receipts(backend, view, block, rows, range(_count_transactions(rows)))


def get_transaction(backend: Backend, text: Any, as_receipt: bool) -> Any:
    """Only the transactions of the backend's own branch are found."""
    found = _find_by_hash(backend, text)
    if found is None or found[0] is not backend.view:
        return None
    view, block, index = found
    rows = view.generate_block(block)
    if index >= _count_transactions(rows):
        return None
    if as_receipt:
        return _describe_receipts(backend, view, block, rows, range(index, index + 1))[0]
    return _describe_transaction(view, block, index)
