"""Decides which logs a block has, when its stored rows and its reads differ. No I/O and no clock.

1. Receipts that reproduce the root decide, whichever endpoint has served them. They refute no log of a
   transaction that the header does not list.
2. Without such receipts, a shown log beats an omission. A log is false, though, if the receipts of the
   endpoint that shows it lack it, and so does every route of another endpoint.
3. Of two versions of one transaction's logs, one wins only if every endpoint that answers has served it.
   Otherwise the block is undecided.
4. A log that nothing shows any more may have been pruned. It is false if the root excludes it from the
   receipt of its transaction.
5. Without a root, a log of a listed transaction leaves the block undecided if every route of an endpoint with
   complete receipts lacks it, unless these skip its `logIndex`. A false log and an omission look alike.
   For an endpoint without receipts, a query without a filter takes their role.
6. So does a log of an unlisted transaction that another endpoint lacks, unless the endpoint that shows it
   also shows the transactions before it. No header commits to a system transaction, so nothing refutes one.
7. Even then it is kept only on a chain that is known to have system logs, as a state sync, or if the other
   endpoint lacks further logs of the block. The same holds for any log outside a reproduced root.
"""

import math
from collections.abc import Iterable, Sequence
from functools import reduce
from itertools import combinations
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.rpc.errors import InvalidResponseError
from chainfill.rpc.headers import BlockHeader, compute_checksums
from chainfill.rpc.log_comparison import match_any_hash, merge_responses
from chainfill.rpc.validation import sort_logs
from chainfill.verification.comparison import have_same_logs
from chainfill.verification.encodings import find_state_sync_hashes
from chainfill.verification.verdicts import Consistent, Mismatch, Proven, Verdict

DISPUTED_LOG_REASON = (
    "an endpoint's receipts or queries lack a log that another read has, and no receiptsRoot decides. If "
    "that log is false, `chainfill repair` removes it once no endpoint serves it"
)
UNLISTED_LOG_REASON = (
    "only some endpoints serve a log to which its header does not commit. If that is a true "
    "system log, remove the endpoint that lacks it. Otherwise `chainfill repair` removes it once no endpoint "
    "serves it"
)


class Reading(NamedTuple):
    """The sources' logs of one block, as one endpoint has served them."""

    endpoint_index: int
    logs: LogBatch
    verdict: Verdict | None = None
    """Of the receipts that had them. None for `eth_getLogs`."""
    transaction_hashes: bytes = b""
    """Of those receipts, concatenated. Empty if some of them may lie outside the root."""
    transaction_count: int = 0
    """The endpoint shows this many consecutive transactions, system transactions included. 0 if not read."""
    log_indexes: NDArray[np.uint32] = np.empty(0, np.uint32)
    """Of all logs of those receipts, whatever their source."""
    unfiltered_logs: LogBatch | None = None
    """All logs of the block, if the endpoint serves no receipts and they fit the header's bloom."""
    disputes_system_logs: bool = False
    """The chain is not known to have any, and the endpoint is not known to lack the block."""


class Settled(NamedTuple):
    logs: LogBatch
    is_proven: bool
    endpoint_count: int
    """Of those that have answered."""


class Undecided(NamedTuple):
    reason: str
    endpoint_count: int = 0
    """Set if there are two versions of the block, of which the stored one may well be the wrong one."""


def select_headers(headers: Iterable[BlockHeader]) -> dict[bytes, BlockHeader]:
    """Return one for each hash: that with the fewest transactions, since some nodes add system transactions.

    A node that has pruned the block's body lists none.
    """
    ranked = sorted(headers, key=lambda item: item.transaction_count or math.inf, reverse=True)
    return {header.hash: header for header in ranked}


def settle_block(
    stored: LogBatch, readings: Sequence[Reading], header: BlockHeader | None, has_logs_outside_root: bool
) -> Settled | Undecided:
    """`stored` and all `readings` must be sorted, and of the same block hash."""
    queried = [reading for reading in readings if reading.verdict is None]
    kept, readings = drop_refuted_logs(stored, readings, has_logs_outside_root)
    proven = next((reading.logs for reading in readings if isinstance(reading.verdict, Proven)), None)
    endpoint_count = len({reading.endpoint_index for reading in readings})
    try:
        receipt_logs = _find_agreed_receipt_logs(kept, readings) if proven is None else proven
        if receipt_logs is None or header is None:
            logs = _settle_without_root(kept, readings)
        else:
            logs = _add_logs_outside_root(receipt_logs, kept, readings, header, has_logs_outside_root)
    except InvalidResponseError as error:
        return Undecided(str(error), endpoint_count)
    if logs is None:
        return Undecided(
            "its reads have different logs for one transaction, and no receiptsRoot decides", endpoint_count
        )
    if proven is None and header and not has_logs_outside_root and _has_disputed_log(logs, readings, header):
        return Undecided(DISPUTED_LOG_REASON, endpoint_count)
    unproven = logs if proven is None else subtract_shown_logs(logs, proven)
    if (
        header
        and readings
        and (
            _has_unexplained_log(unproven, readings, header)
            or _has_disputed_system_log(logs, proven, readings, header)
        )
    ):
        return Undecided(UNLISTED_LOG_REASON, endpoint_count)
    if proven is None and have_same_logs(logs, stored) and _is_refuted(stored, readings):
        return Undecided("no endpoint serves receipts that reproduce its receiptsRoot")
    # Receipts may number logs in another way than `eth_getLogs`, which has numbered the other blocks.
    versions = [stored, *(reading.logs for reading in queried), logs]
    is_proven = proven is not None and (has_logs_outside_root or len(logs) == len(proven))
    return Settled(next(item for item in versions if have_same_logs(item, logs)), is_proven, endpoint_count)


def subtract_shown_logs(logs: LogBatch, other: LogBatch) -> LogBatch:
    """Return the rows of `logs` that `other` lacks, even under another transaction hash."""
    return logs.take(match_any_hash(logs, other) < 0)


def drop_refuted_logs(
    stored: LogBatch, readings: Sequence[Reading], has_logs_outside_root: bool
) -> tuple[LogBatch, list[Reading]]:
    """Return `stored` and `readings` without the logs that the proven receipt of their transaction lacks.

    With `has_logs_outside_root` a receipt may be that of a system transaction, to which no root commits.
    """
    receipts = next((item for item in readings if isinstance(item.verdict, Proven)), None)
    if receipts is None or has_logs_outside_root or all(item.verdict is not None for item in readings):
        return stored, list(readings)
    hashes = np.frombuffer(receipts.transaction_hashes, "V32")

    def drop_logs(logs: LogBatch) -> LogBatch:
        has_receipt = np.isin(logs.transaction_hash.view("V32").ravel(), hashes)
        is_refuted = has_receipt & (match_any_hash(logs, receipts.logs) < 0)
        return logs.take(~is_refuted) if is_refuted.any() else logs

    return drop_logs(stored), [
        item if has_exact_receipts(item) else item._replace(logs=drop_logs(item.logs)) for item in readings
    ]


def has_exact_receipts(reading: Reading) -> bool:
    """Tell whether the header's root or bloom confirms them, which it does not for pruned ones."""
    verdict = reading.verdict
    return isinstance(verdict, Proven) or (isinstance(verdict, Consistent) and verdict.is_bloom_confirmed)


def _has_disputed_log(logs: LogBatch, readings: Sequence[Reading], header: BlockHeader) -> bool:
    """Tell whether rule 5 applies to one of `logs`.

    Receipts that do not reproduce the bloom may be pruned. They dispute only a log that is still shown, and
    only if no receipts do reproduce it.
    """
    listed = logs.take(_find_listed_positions(logs, header))
    endpoints = _list_queried_endpoints(readings)
    for item in readings if len(endpoints) > 1 else ():
        if (unfiltered := item.unfiltered_logs) is not None:
            lacked = subtract_shown_logs(
                _subtract_readings(listed, readings, item.endpoint_index), unfiltered
            )
            if not _skips_indexes(unfiltered.log_index, lacked):
                return True
    receipts = [item for item in readings if isinstance(item.verdict, Consistent)]
    if exact_receipts := list(filter(has_exact_receipts, receipts)):
        receipts = exact_receipts
    else:
        listed = subtract_shown_logs(listed, _subtract_readings(listed, readings))
    return any(
        not _skips_indexes(item.log_indexes, _subtract_readings(listed, readings, item.endpoint_index))
        for item in receipts
        if item.endpoint_index in endpoints
    )


def _skips_indexes(indexes: NDArray[np.uint32], lacked: LogBatch) -> bool:
    """Tell whether a block's log `indexes` have a gap for each `lacked` log, which shows an omission."""
    return bool(((lacked.log_index < indexes.max(initial=0)) & ~np.isin(lacked.log_index, indexes)).all())


def _has_unexplained_log(logs: LogBatch, readings: Sequence[Reading], header: BlockHeader) -> bool:
    """Tell whether rule 6 applies to one of `logs`."""
    if header.transaction_count is None:
        return False
    end_index = max(header.transaction_count, *(item.transaction_count for item in readings))
    unexplained = logs.take(find_later_transactions(logs, end_index))
    unexplained = unexplained.take(~_find_listed_transactions(unexplained, header))
    endpoints = _list_queried_endpoints(readings)
    if len(endpoints) < 2:
        return False
    shown = subtract_shown_logs(unexplained, _subtract_readings(unexplained, readings))
    return any(_subtract_readings(shown, readings, index) for index in endpoints)


def _has_disputed_system_log(
    logs: LogBatch, proven: LogBatch | None, readings: Sequence[Reading], header: BlockHeader
) -> bool:
    """Tell whether rule 7 applies to one of `logs`. Those among `proven` are of ordinary transactions."""
    if header.transaction_count is None:
        return False
    is_system = ~_find_listed_positions(logs, header) if proven is None else match_any_hash(logs, proven) < 0
    is_system &= ~find_state_sync_hashes(header, logs.transaction_hash.view(np.int64))
    system, ordinary = logs.take(is_system), logs.take(~is_system)
    shown = subtract_shown_logs(system, _subtract_readings(system, readings))
    return any(
        _subtract_readings(shown, readings, index) and not _subtract_readings(ordinary, readings, index)
        for index in {item.endpoint_index for item in readings if item.disputes_system_logs}
    )


def find_later_transactions(logs: LogBatch, transaction_index: int) -> NDArray[np.bool_]:
    """Some nodes give a system transaction a negative index, of which the low 32 bits are stored."""
    return logs.transaction_index.astype(np.int32) > transaction_index


def _list_queried_endpoints(readings: Sequence[Reading]) -> set[int]:
    return {item.endpoint_index for item in readings if item.verdict is None}


def _subtract_readings(
    logs: LogBatch, readings: Sequence[Reading], endpoint_index: int | None = None
) -> LogBatch:
    """Return those of `logs` that all `readings` lack, or all that are of `endpoint_index`."""
    shown = (item.logs for item in readings if endpoint_index in (None, item.endpoint_index))
    return reduce(subtract_shown_logs, shown, logs)


def _find_listed_transactions(logs: LogBatch, header: BlockHeader) -> NDArray[np.bool_]:
    listed = np.frombuffer(header.transaction_checksums or b"", np.uint32)
    return np.isin(compute_checksums(logs.transaction_hash.view(np.int64)), listed)


def _find_listed_positions(logs: LogBatch, header: BlockHeader) -> NDArray[np.bool_]:
    """The logs of some chains have other transaction hashes than their header lists."""
    return _find_listed_transactions(logs, header) | (
        logs.transaction_index < (header.transaction_count or 0)
    )


def _find_agreed_receipt_logs(stored: LogBatch, readings: Sequence[Reading]) -> LogBatch | None:
    """Return the logs of all endpoints' receipts, if only the queries of some endpoint show further ones."""
    receipts = {item.endpoint_index: item.logs for item in readings if isinstance(item.verdict, Consistent)}
    queried = [item for item in readings if item.verdict is None]
    if len(receipts) < 2 or any(item.endpoint_index not in receipts for item in queried):
        return None
    logs = next(iter(receipts.values()))
    differing = {item.endpoint_index for item in readings if not have_same_logs(item.logs, logs)}
    is_agreed = (
        all(have_same_logs(other, logs) for other in receipts.values())
        and any(item.endpoint_index not in differing for item in queried)
        # A stored log that nothing shows any more may have been pruned everywhere, but not from its receipt.
        and any(
            _find_shared_transactions(subtract_shown_logs(stored, item.logs), logs).all() for item in queried
        )
    )
    return logs if is_agreed else None


def _add_logs_outside_root(
    proven: LogBatch,
    stored: LogBatch,
    readings: Sequence[Reading],
    header: BlockHeader,
    has_logs_outside_root: bool,
) -> LogBatch:
    """The root says nothing about the logs of a system transaction, so there a shown log wins too."""

    def unite_outside_logs(batches: Iterable[LogBatch]) -> LogBatch:
        extras = (subtract_shown_logs(logs, proven) for logs in batches)
        outside = (logs.take(~_find_shared_transactions(logs, proven)) for logs in extras)
        return reduce(merge_responses, outside, LogBatch.empty())

    queried = [reading for reading in readings if reading.verdict is None]
    versions = [stored, *(reading.logs for reading in queried)]
    outside = unite_outside_logs(versions)
    if outside:
        is_listed = _find_listed_transactions(outside, header) & (not has_logs_outside_root)
        # Some nodes list a system transaction, so the only endpoint's receipts remove no stored log.
        is_kept = ~is_listed | (match_any_hash(outside, stored) >= 0)
        endpoints = _list_queried_endpoints(readings)
        for index in endpoints if len(endpoints) > 1 else ():
            shown = unite_outside_logs(item.logs for item in queried if item.endpoint_index == index)
            is_kept &= ~is_listed | (match_any_hash(outside, shown) >= 0)
        outside = outside.take(is_kept)
    if not outside:
        return proven
    expected = LogBatch.concatenate([proven, outside])
    return next((item for item in versions if have_same_logs(item, expected)), None) or sort_logs(expected)


def _settle_without_root(stored: LogBatch, readings: Sequence[Reading]) -> LogBatch | None:
    readings = [reading for reading in readings if not isinstance(reading.verdict, Mismatch)]
    versions = [stored, *(reading.logs for reading in readings)]
    if not any(_has_altered_log(*pair) for pair in combinations(versions, 2)):
        return _correct_transaction_hashes(reduce(merge_responses, versions), readings)
    endpoints = {reading.endpoint_index for reading in readings}
    for version in versions:
        agreeing = [reading for reading in readings if have_same_logs(reading.logs, version)]
        if {item.endpoint_index for item in agreeing} == endpoints and len(agreeing) + (
            version is stored
        ) > 1:
            return version
    return None


def _correct_transaction_hashes(logs: LogBatch, readings: Sequence[Reading]) -> LogBatch:
    """Consistent receipts have the header's transactions. They prevail if a query has the same hashes."""
    for reading in readings:
        if (
            isinstance(reading.verdict, Consistent)
            and len(reading.logs) == len(logs)
            and any(item.verdict is None and have_same_logs(item.logs, reading.logs) for item in readings)
        ):
            return reading.logs
    return logs


def _is_refuted(stored: LogBatch, readings: Sequence[Reading]) -> bool:
    """Tell whether the only witnesses of `stored` are endpoints whose receipts contradict the root."""
    refuted = {reading.endpoint_index for reading in readings if isinstance(reading.verdict, Mismatch)}
    return bool(refuted) and not any(
        reading.endpoint_index not in refuted and have_same_logs(reading.logs, stored) for reading in readings
    )


def _has_altered_log(first: LogBatch, second: LogBatch) -> bool:
    own, other = subtract_shown_logs(first, second), subtract_shown_logs(second, first)
    return bool(_find_shared_transactions(own, other).any())


def _find_shared_transactions(logs: LogBatch, other: LogBatch) -> NDArray[np.bool_]:
    return np.isin(logs.transaction_hash.view("V32").ravel(), other.transaction_hash.view("V32").ravel())
