"""The JSON-RPC methods for blocks, transactions and receipts."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import msgspec
import numpy as np

from chainfill.simulator.blooms import compute_blooms, format_header_bloom, has_spurious_bloom
from chainfill.simulator.chain import BranchView, Chain
from chainfill.simulator.columns import (
    BLOCK_SLOT,
    compute_columns,
    compute_hash,
    identify_hash,
)
from chainfill.simulator.dialects import RefusalError
from chainfill.simulator.filters import parse_hex_values, parse_quantity
from chainfill.simulator.generator import TRANSACTION, Rows
from chainfill.simulator.irregularities import is_regular, render_endpoint_logs
from chainfill.simulator.log_faults import find_faults
from chainfill.simulator.receipt_damage import damage_receipts
from chainfill.simulator.receipts_root import GAS_PER_TRANSACTION, ReceiptColumns, compute_root
from chainfill.simulator.rendering import render_receipts, render_transaction_hashes
from chainfill.simulator.runtime import Backend
from chainfill.simulator.settings import Route
from chainfill.simulator.transactions import GAS_PRICE, compute_fields

ZERO_HASH = "0x" + "00" * 32

BlockReference = tuple[BranchView, int]


def resolve_number(backend: Backend, tag: Any) -> int | None:
    """None where the provider answers a finality tag with null."""
    if tag in ("latest", "pending"):
        return backend.head
    if tag in ("finalized", "safe"):
        if backend.provider.finalized_tag == "error":
            raise RefusalError("finalized", tag=tag)
        if backend.draw_fault(backend.provider.finalized_error_share):
            raise RefusalError("internal")
        if backend.provider.finalized_tag == "null":
            return None
        stuck_block = backend.provider.stuck_finalized_block
        if stuck_block is None:
            return backend.finalized_block
        return backend.view.chain.find_existing_block(min(stuck_block, backend.finalized_block))
    return backend.view.chain.settings.first_block if tag == "earliest" else parse_quantity(tag)


def find_block_by_number(backend: Backend, tag: Any) -> BlockReference | None:
    chain, provider = backend.view.chain, backend.provider
    block = resolve_number(backend, tag)
    if block is None or block > backend.head:
        return None
    if chain.has_block(block):
        return backend.view, block
    if block < chain.settings.first_block:
        if provider.below_first_block == "error":
            raise RefusalError("below_first_block", first=block, limit=chain.settings.first_block)
        return None
    if provider.skipped_block_answer == "error":
        raise RefusalError("skipped_block", first=block)
    if provider.skipped_block_answer == "null":
        return None
    return backend.view, chain.find_existing_block(
        block, 1 if provider.skipped_block_answer == "next" else -1
    )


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


@dataclass(frozen=True)
class _BlockContent:
    """One block as one route of an endpoint reports it."""

    rows: Rows
    transactions: Sequence[int]
    reverted_transaction: int | None

    def compute_receipts(self, chain: Chain) -> ReceiptColumns:
        transactions = np.array(self.transactions, np.int64)
        offsets = np.append(np.searchsorted(self.rows[:, TRANSACTION], transactions), len(self.rows))
        reverted = -1 if self.reverted_transaction is None else self.reverted_transaction
        return ReceiptColumns(
            compute_columns(chain.seed, self.rows, chain.schedule), transactions, offsets, reverted
        )


def _read_block(backend: Backend, view: BranchView, block: int, route: Route) -> _BlockContent:
    chain, provider = view.chain, backend.provider
    restarts = route == "receipts" and provider.receipt_numbering.restarts_log_index
    rows = view.generate_block(
        block, replace(chain.everything, restarts_log_index=True) if restarts else None
    )
    count = int(rows[-1, TRANSACTION]) + 1 if len(rows) else 0
    has_reverted = provider.spurious_bloom_transaction and has_spurious_bloom(chain, provider, block)
    transactions: Sequence[int] = range(count + has_reverted)
    if faults := find_faults(provider, route):
        # A transaction whose logs are all omitted is omitted too.
        without_logs = set(transactions) - set(rows[:, TRANSACTION].tolist())
        rows = backend.apply_faults(faults, rows)
        transactions = sorted(without_logs.union(rows[:, TRANSACTION].tolist()))
    return _BlockContent(rows, transactions, count if has_reverted else None)


def _describe_transaction(view: BranchView, block: int, index: int) -> dict[str, Any]:
    chain, branch = view.chain, view.get_branch(block)
    fields = compute_fields(chain, compute_hash(chain.seed, branch, block, index)[0])
    return {
        "blockHash": view.format_block_hash(block),
        "blockNumber": hex(block),
        "transactionIndex": hex(index),
        "from": fields.sender,
        "to": fields.recipient,
        "type": "0x2",
        "hash": chain.format_hash(branch, block, index),
        "chainId": hex(view.chain.chain_id),
        "nonce": hex(block),
        "value": hex(fields.value),
        "input": "0x",
        "gas": hex(GAS_PER_TRANSACTION),
        "gasPrice": hex(GAS_PRICE),
        "maxFeePerGas": hex(GAS_PRICE),
        "maxPriorityFeePerGas": "0x0",
        "accessList": [],
        "v": "0x0",
        "yParity": "0x0",
        "r": "0x1",
        "s": "0x1",
    }


def _format_receipts_root(view: BranchView, block: int, receipts: ReceiptColumns) -> str:
    chain = view.chain
    if chain.settings.receipts_root != "real":
        return ZERO_HASH if chain.settings.receipts_root == "zero" else view.format_block_hash(block)
    return "0x" + compute_root(receipts).hex()


def describe_block(backend: Backend, reference: BlockReference | None, full: bool) -> dict[str, Any] | None:
    if reference is None:
        return None
    view, block = reference
    chain, provider, branch = view.chain, backend.provider, view.get_branch(block)
    if chain.settings.first_block < block < provider.headers_pruned_before:
        raise RefusalError("pruned", first=block, limit=provider.headers_pruned_before)
    content = _read_block(backend, view, block, "header")
    transaction_count, receipts = len(content.transactions), content.compute_receipts(chain)
    transactions: object
    if full:
        transactions = [_describe_transaction(view, block, index) for index in content.transactions]
    elif isinstance(content.transactions, range):
        transactions = msgspec.Raw(
            render_transaction_hashes(chain.seed, branch, block, transaction_count).data
        )
    else:
        transactions = [chain.format_hash(branch, block, index) for index in content.transactions]
    return {
        "number": hex(block),
        "hash": view.format_block_hash(block),
        "parentHash": view.format_parent_hash(block),
        "timestamp": hex(view.compute_timestamp(block)),
        "logsBloom": format_header_bloom(chain, provider, block, receipts.logs),
        "miner": ZERO_HASH[:42],
        "nonce": ZERO_HASH[:18],
        "mixHash": ZERO_HASH,
        "sha3Uncles": ZERO_HASH,
        "stateRoot": ZERO_HASH,
        "transactionsRoot": ZERO_HASH,
        "receiptsRoot": _format_receipts_root(view, block, receipts),
        "difficulty": "0x0",
        "totalDifficulty": "0x0",
        "extraData": "0x",
        "size": hex(600 + 120 * transaction_count),
        "gasLimit": hex(GAS_PER_TRANSACTION * BLOCK_SLOT),
        "gasUsed": hex(GAS_PER_TRANSACTION * transaction_count),
        "baseFeePerGas": hex(GAS_PRICE),
        "uncles": [],
        "transactions": transactions,
    }


def _render_receipts(backend: Backend, view: BranchView, block: int, content: _BlockContent) -> memoryview:
    chain, provider, rows = view.chain, backend.provider, content.rows
    if block < provider.pruned_before:
        raise RefusalError("pruned", first=block, limit=provider.pruned_before)
    backend.record_served_logs(view, rows, block)
    columns, numbering = content.compute_receipts(chain), provider.receipt_numbering
    blooms = compute_blooms(columns.logs, columns.offsets * (not provider.zero_bloom))
    branch = view.get_branch(block)
    rendered = render_receipts(chain.seed, branch, block, columns, blooms, provider.timestamp_form)
    if is_regular(provider, numbering) and not provider.receipt_damage_share and block > 0:
        return rendered
    receipts = msgspec.json.decode(rendered)
    for receipt, index, start, stop in zip(
        receipts, content.transactions, columns.offsets, columns.offsets[1:], strict=False
    ):
        receipt["blockHash"] = view.format_block_hash(block)  # The genesis block may have a real one.
        receipt["transactionIndex"] = hex(index + numbering.transaction_offset)
        receipt["logs"] = msgspec.Raw(render_endpoint_logs(chain, provider, numbering, rows[start:stop]))
    return memoryview(msgspec.json.encode(damage_receipts(backend, receipts)))


def get_block_receipts(backend: Backend, block_id: Any) -> memoryview | None:
    if not backend.provider.receipts:
        raise RefusalError("method", method="eth_getBlockReceipts")
    if isinstance(block_id, dict):  # EIP-1898
        block_id = block_id.get("blockHash", block_id.get("blockNumber"))
    is_hash = isinstance(block_id, str) and len(block_id) == len(ZERO_HASH)
    reference = find_block_by_hash(backend, block_id) if is_hash else find_block_by_number(backend, block_id)
    if reference is None:
        return None
    view, block = reference
    return _render_receipts(backend, view, block, _read_block(backend, view, block, "receipts"))


def get_transaction(backend: Backend, text: Any, as_receipt: bool) -> Any:
    """Only the transactions of the backend's own branch are found."""
    found = _find_by_hash(backend, text)
    if found is None or found[0] is not backend.view:
        return None
    view, block, index = found
    content = _read_block(backend, view, block, "receipts" if as_receipt else "header")
    if index not in content.transactions:
        return None
    if as_receipt:
        rows = content.rows[content.rows[:, TRANSACTION] == index]
        rendered = _render_receipts(backend, view, block, replace(content, rows=rows, transactions=[index]))
        return next(iter(msgspec.json.decode(rendered, type=list[msgspec.Raw])), None)
    return _describe_transaction(view, block, index)
