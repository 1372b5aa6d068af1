"""Tests what `receiptsRoot` does not commit to: the block, transaction and position of each log."""

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import columns
from chainfill.rpc.headers import BlockHeader, compute_checksums
from chainfill.rpc.parser import receipts as fields
from chainfill.rpc.parser.receipts import Receipts
from chainfill.rpc.validation import MAX_LOG_INDEX
from chainfill.runtime.jit import inline_subroutine, kernel
from chainfill.runtime.memory import (
    Address,
    compare_words,
    find_nonzero_bytes,
    get_address,
    load32,
    load64,
)
from chainfill.verification.receipts_root import is_well_formed, locate_value

OTHER_BLOCK, OTHER_LOG_HASH, OTHER_TRANSACTION, UNORDERED = (1 << bit for bit in range(4))
"""A receipt's block or a log's number; a log's block hash; a log's transaction, compared with its receipt;
and positions that do not ascend."""


def find_defects(header: BlockHeader, receipts: Receipts) -> int:
    """Return the sum of the above. An absent field is no defect. Raises `ValueError`."""
    defects = _find_defects(receipts.table, receipts.logs.descriptor, header.number, header.hash)
    if defects < 0:
        raise ValueError(f"the receipts of block {header.number} do not fit their logs")
    return defects


def sort_receipts(receipts: Receipts) -> Receipts:
    """Order them as the store does, so that the root proves the stored order. Ties keep theirs.

    A log whose `logIndex` is unknown stays behind the log that was served before it.
    """
    order = np.argsort(receipts.table[:, fields.TRANSACTION_INDEX], kind="stable")
    log_index, receipt_rows = receipts.logs.log_index.copy(), receipts.receipt_rows
    for row in np.flatnonzero(log_index == MAX_LOG_INDEX).tolist():
        log_index[row] = log_index[row - 1] if row and receipt_rows[row - 1] == receipt_rows[row] else 0
    log_order = np.lexsort((log_index, np.argsort(order)[receipt_rows]))
    return Receipts(receipts.table[order], receipts.logs.take(log_order), receipts.invalid_logs)


def find_listed_receipts(header: BlockHeader, receipts: Receipts) -> NDArray[np.bool_]:
    """Return which are of the header's transactions, as far as both have hashes."""
    if header.transaction_checksums is None:
        return np.ones(len(receipts.table), np.bool_)
    listed = np.frombuffer(header.transaction_checksums, np.uint32)
    hashes = receipts.transaction_hashes
    is_listed: NDArray[np.bool_] = np.isin(compute_checksums(hashes), listed) | ~hashes.any(axis=1)
    return is_listed


def has_listed_order(header: BlockHeader, receipts: Receipts) -> bool:
    """Tell whether the receipts are of different listed transactions, in their order. Some may be missing."""
    hashes = receipts.transaction_hashes
    if header.transaction_checksums in (None, compute_checksums(hashes).tobytes()):
        return True
    listed = iter(np.frombuffer(header.transaction_checksums or b"", np.uint32).tolist())
    return all(checksum in listed for checksum in compute_checksums(hashes[hashes.any(axis=1)]).tolist())


def count_missing_receipts(header: BlockHeader, receipts: Receipts) -> int:
    """Return a lower bound that also holds if the header lists placeholders for hashes."""
    hashes = receipts.transaction_hashes
    distinct_count = len(set(map(bytes, hashes[hashes.any(axis=1)]))) + int((~hashes.any(axis=1)).sum())
    return max(0, (header.transaction_count or 0) - distinct_count)


@inline_subroutine
def _is_other_hash(optional_hash: Address, expected_hash: Address) -> bool:
    return find_nonzero_bytes(optional_hash) != 0 and compare_words(optional_hash, expected_hash) != 0


@kernel
def _find_defects(table: NDArray[np.int64], descriptor: bytes, number: int, block_hash: bytes) -> int:
    logs = get_address(descriptor)
    if len(block_hash) != 32 or not is_well_formed(table, logs):
        return -1
    defects = row = 0
    previous_position = -1, -1
    for index in range(len(table)):
        receipt = get_address(table) + 8 * fields.ROW_LENGTH * index
        receipt_index, receipt_number = (
            table[index, fields.TRANSACTION_INDEX],
            table[index, fields.BLOCK_NUMBER],
        )
        if 0 <= receipt_number != number or _is_other_hash(
            receipt + 8 * fields.BLOCK_HASH, get_address(block_hash)
        ):
            defects |= OTHER_BLOCK
        if index and receipt_index < table[index - 1, fields.TRANSACTION_INDEX]:
            defects |= UNORDERED
        for _ in range(table[index, fields.LOG_COUNT]):
            if load64(locate_value(logs, columns.BLOCK_NUMBER, 8, row)) != number:
                defects |= OTHER_BLOCK
            if compare_words(locate_value(logs, columns.BLOCK_HASH, 32, row), get_address(block_hash)):
                defects |= OTHER_LOG_HASH
            transaction_hash = locate_value(logs, columns.TRANSACTION_HASH, 32, row)
            transaction_index = load32(locate_value(logs, columns.TRANSACTION_INDEX, 4, row))
            if 0 <= receipt_index != transaction_index or _is_other_hash(
                receipt + 8 * fields.TRANSACTION_HASH, transaction_hash
            ):
                defects |= OTHER_TRANSACTION
            position = transaction_index, load32(locate_value(logs, columns.LOG_INDEX, 4, row))
            if position <= previous_position:
                defects |= UNORDERED
            previous_position, row = position, row + 1
    return defects
