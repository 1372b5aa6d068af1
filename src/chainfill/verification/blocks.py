"""The one test of a block's receipts against its header. See journal/proving-blocks.md."""

from collections import Counter
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from chainfill.model.chain_profile import ChainProfile
from chainfill.model.logs import LogBatch
from chainfill.rpc.errors import InvalidResponseError, PositionConflictError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.parser.receipts import BLOCK_HASH, Receipts
from chainfill.rpc.validation import MAX_LOG_INDEX, separate_positions, sort_logs
from chainfill.verification import structure
from chainfill.verification.encodings import (
    RECEIPT_TYPES,
    explain_unprovable,
    find_system_receipts,
    has_root,
    list_types,
)
from chainfill.verification.receipts_root import EMPTY_ROOT, compute_blooms
from chainfill.verification.verdicts import (
    Consistent,
    Mismatch,
    Proven,
    Unavailable,
    Verdict,
    VerifiedBlock,
)


def verify_block(header: BlockHeader, receipts: Receipts, profile: ChainProfile) -> Verdict:
    return build_verified_block(header, receipts, profile).verdict


def can_exclude(header: BlockHeader, log_filter: LogFilter, profile: ChainProfile) -> bool:
    """Tell whether the header proves that no log of the block matches `log_filter`.

    Only a reproduced root shows that the chain's headers describe their own block.
    """
    if profile.receipt_encoding is None or profile.has_logs_outside_root:
        return False
    if header.logs_bloom is None:
        return is_empty_block(header)
    return profile.has_reliable_blooms and not log_filter.may_match_bloom(header.logs_bloom)


def is_empty_block(header: BlockHeader) -> bool:
    return header.is_skipped or (
        header.receipts_root == EMPTY_ROOT and not header.has_transactions and header.logs_bloom is None
    )


def build_verified_block(header: BlockHeader, receipts: Receipts, profile: ChainProfile) -> VerifiedBlock:
    """Return the verdict, together with the logs in the form in which it applies to them."""
    defects, relisted_count = structure.find_defects(header, receipts), 0
    if defects & structure.OTHER_BLOCK:
        own_receipts = receipts.select(~_find_relisted_receipts(header, receipts))
        receipts, relisted_count = own_receipts, len(receipts.table) - len(own_receipts.table)
        defects = structure.find_defects(header, receipts)
    if defects & structure.OTHER_BLOCK:
        return _reject_block(header, "a receipt or log is of another block")
    if defects & structure.OTHER_LOG_HASH and not (
        profile.has_other_log_hashes and (receipts.logs.block_hash == receipts.logs.block_hash[0]).all()
    ):
        return _reject_block(header, "a log has another block hash than the header")
    if defects & structure.UNORDERED:
        receipts = structure.sort_receipts(receipts)
        defects = structure.find_defects(header, receipts)
    verdict = _verify_root(header, receipts, profile, defects, relisted_count)
    if isinstance(verdict, Consistent):
        verdict = _verify_structure(header, receipts, profile, defects, relisted_count, verdict)
    try:
        logs = _order_logs(receipts.logs, isinstance(verdict, Proven), defects)
    except InvalidResponseError as error:
        return VerifiedBlock(header, Unavailable(str(error), has_receipts=True), LogBatch.empty())
    if logs and (logs.block_timestamp != header.timestamp).any():
        logs = replace(logs, block_timestamp=np.full(len(logs), header.timestamp))
    hashes = receipts.transaction_hashes.tobytes()
    return VerifiedBlock(header, verdict, logs, hashes, profile.has_logs_outside_root)


def restore_transaction_hashes(header: BlockHeader, receipts: Receipts) -> Receipts:
    """Give each log the hash of its receipt, if the header lists that. No root commits to either."""
    hashes = receipts.transaction_hashes
    if not (
        header.transaction_checksums
        and structure.find_defects(header, receipts) & structure.OTHER_TRANSACTION
        and hashes.any(axis=1).all()
        and structure.has_listed_order(header, receipts)
    ):
        return receipts
    column = np.ascontiguousarray(hashes[receipts.receipt_rows]).view(np.uint8)
    return receipts._replace(logs=replace(receipts.logs, transaction_hash=column))


def _reject_block(header: BlockHeader, reason: str) -> VerifiedBlock:
    return VerifiedBlock(header, Mismatch(reason), LogBatch.empty())


def _find_relisted_receipts(header: BlockHeader, receipts: Receipts) -> NDArray[np.bool_]:
    """Hedera may list a transaction of the parent block again, whose receipt stays with the parent."""
    parent_hash = np.frombuffer(header.parent_hash, np.int64)
    is_of_parent = (receipts.table[:, BLOCK_HASH : BLOCK_HASH + 4] == parent_hash).all(axis=1)
    is_relisted: NDArray[np.bool_] = is_of_parent & structure.find_listed_receipts(header, receipts)
    return is_relisted & bool(header.transaction_checksums and parent_hash.any())


def _order_logs(logs: LogBatch, is_proven: bool, defects: int) -> LogBatch:
    """Equal logs at one position are copies, unless the root has them all. Raises `InvalidResponseError`."""
    if not defects & structure.UNORDERED:
        return logs
    try:
        return sort_logs(separate_positions(_number_unknown_indexes(logs)) if is_proven else logs)
    except PositionConflictError:
        return sort_logs(separate_positions(logs))


def _number_unknown_indexes(logs: LogBatch) -> LogBatch:
    """Give a transaction's logs without a `logIndex` the highest indexes, in their proven order."""
    log_index, counts = logs.log_index.copy(), Counter[int]()
    for row in reversed(np.flatnonzero(log_index == MAX_LOG_INDEX).tolist()):
        log_index[row] -= counts[logs.transaction_index.item(row)]
        counts[logs.transaction_index.item(row)] += 1
    return replace(logs, log_index=log_index)


def _verify_root(
    header: BlockHeader, receipts: Receipts, profile: ChainProfile, defects: int, relisted_count: int
) -> Verdict:
    """`Consistent` only says that the root cannot decide."""
    encoding, root = profile.receipt_encoding, header.receipts_root
    if encoding is None:
        return Consistent(False)
    if header.is_skipped:
        return Proven()
    if root is None or (root == EMPTY_ROOT and _needs_receipts(header, receipts, profile, relisted_count)):
        return Consistent(False, "the header has no receiptsRoot of its own transactions")
    if unknown_types := list_types(receipts) - RECEIPT_TYPES[encoding]:
        return Unavailable(f"receipt type {min(unknown_types):#x} has no known encoding", has_receipts=True)
    candidates = [receipts]
    if profile.has_logs_outside_root and (is_system := find_system_receipts(header, receipts)).any():
        candidates.insert(0, receipts.select(~is_system))
    if any(has_root(candidate, root, encoding) for candidate in candidates):
        if candidates[0] is not receipts:
            defects = structure.find_defects(header, candidates[0])
        if defect := _describe_transaction_defect(header, candidates[0], defects):
            return Mismatch(defect)
        # A gap in `transactionIndex` is no defect: system transactions outside the root leave one.
        return Proven()
    if not len(receipts.table) and not profile.has_deferred_blooms:
        return Unavailable("no receipts are served")
    if any(not log.is_assumed_empty for log in receipts.invalid_logs):
        return Unavailable(f"a log has no valid {receipts.invalid_logs[0].key}", has_receipts=True)
    if reason := explain_unprovable(header, candidates[0], profile):
        return Consistent(False, reason)
    return Mismatch("the receipts do not reproduce the header's receiptsRoot")


def _needs_receipts(
    header: BlockHeader, receipts: Receipts, profile: ChainProfile, relisted_count: int
) -> bool:
    """Tell whether the rest of the header contradicts an empty root."""
    has_only_system_receipts = profile.has_logs_outside_root and find_system_receipts(header, receipts).all()
    has_transactions = (header.transaction_count or 0) > relisted_count and not has_only_system_receipts
    return has_transactions or header.logs_bloom is not None


def _describe_transaction_defect(header: BlockHeader, receipts: Receipts, defects: int) -> str | None:
    if defects & structure.OTHER_TRANSACTION:
        return "a log is of another transaction than its receipt"
    if not structure.has_listed_order(header, receipts):
        return "the receipts are not those of the header's transactions"
    return None


def _verify_structure(
    header: BlockHeader,
    receipts: Receipts,
    profile: ChainProfile,
    defects: int,
    relisted_count: int,
    verdict: Consistent,
) -> Verdict:
    """Honest chains show each of these defects, so without a root none of them is a `Mismatch`."""
    has_bloom = header.logs_bloom is not None and not profile.has_deferred_blooms
    if not len(receipts.table) + relisted_count and (header.has_transactions or has_bloom):
        return Unavailable("no receipts are served")
    if (missing_count := structure.count_missing_receipts(header, receipts) - relisted_count) > 0:
        reason = f"{missing_count} of {header.transaction_count} transactions have no receipt"
        return Unavailable(reason, is_partial=True)
    # Receipts beyond the header's list are those of system transactions.
    listed = receipts.select(structure.find_listed_receipts(header, receipts))
    if listed is not receipts:
        defects = structure.find_defects(header, listed)
    if structure.count_missing_receipts(header, listed) > relisted_count:
        return Unavailable("the receipts are not those of the header's transactions", has_receipts=True)
    if defect := _describe_transaction_defect(header, listed, defects):
        return Unavailable(defect, has_receipts=True)
    if not has_bloom or receipts.invalid_logs:
        return verdict
    bloom = int.from_bytes(header.logs_bloom or b"")
    rebuilt = int.from_bytes(np.bitwise_or.reduce(compute_blooms(receipts)).tobytes())
    if bloom != rebuilt and not rebuilt & ~bloom and (profile.has_reliable_blooms or not rebuilt):
        return Unavailable("the header's bloom shows logs that the receipts lack", is_partial=True)
    return Consistent(bloom == rebuilt, verdict.reason)
