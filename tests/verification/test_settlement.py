"""Which side is right when the stored rows and the reads of a block differ."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest
from eth_hash.auto import keccak

from chainfill.ingest.blocks.block_readings import BlockRoutes, list_readings
from chainfill.model.chain_profile import ChainProfile
from chainfill.rpc.headers import BlockHeader, compute_checksums
from chainfill.rpc.log_filter import compute_logs_bloom
from chainfill.verification.blocks import build_verified_block
from chainfill.verification.settlement import Reading, Undecided, select_headers, settle_block
from chainfill.verification.verdicts import Consistent, Mismatch, Proven
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.model.logs.builders import Log, build_batch
from tests.verification.receipts import Block, parse_block

A, B, SYSTEM = (
    Log(5, index, index, data=b"%d" % index, transaction_hash=bytes([index]) * 32) for index in range(3)
)
ALTERED = replace(B, data=b"altered")
RENUMBERED = replace(B, log_index=0)
OTHER_HASH = replace(B, transaction_hash=b"x" * 32)
FALSE = replace(SYSTEM, transaction_index=500)
NEGATIVE_INDEX = replace(SYSTEM, transaction_index=2**32 - 1)
CHECKSUMS = compute_checksums(build_batch([A, B]).transaction_hash.view(np.int64)).tobytes()
HEADER = BlockHeader(5, bytes(32), bytes(32), 0, transaction_count=2, transaction_checksums=CHECKSUMS)
QUERY, PROVEN, CONSISTENT, MISMATCH = None, Proven(), Consistent(False), Mismatch("root")
COPY = replace(A, log_index=1)
AGREED_RECEIPTS = (0, CONSISTENT, [A]), (1, CONSISTENT, [A]), (1, QUERY, [A])

CASES = {
    "root_adds_a_log": ([A], [(0, QUERY, [A]), (0, MISMATCH, [A]), (1, PROVEN, [A, B])], [A, B]),
    "root_corrects_a_log": ([A, ALTERED], [(0, QUERY, [A, ALTERED]), (1, PROVEN, [A, B])], [A, B]),
    "root_removes_a_log": ([A, B], [(0, QUERY, [A, B]), (1, QUERY, [A]), (1, PROVEN, [A])], [A]),
    "root_refuses_a_false_log": ([A], [(0, QUERY, [A, FALSE]), (0, PROVEN, [A]), (1, QUERY, [A])], None),
    "other_endpoint_removes_no_unlisted_log": (
        [A, FALSE],
        [(0, QUERY, [A, FALSE]), (0, PROVEN, [A]), (1, QUERY, [A])],
        None,
    ),
    "unlisted_log_is_disputed_without_a_root": ([A], [(0, QUERY, [A, FALSE]), (1, QUERY, [A])], None),
    "unlisted_log_of_both_endpoints_is_added": (
        [A],
        [(0, QUERY, [A, FALSE]), (0, PROVEN, [A]), (1, QUERY, [A, FALSE])],
        [A, FALSE],
    ),
    "root_keeps_a_system_log_that_no_query_shows": (
        [A, SYSTEM],
        [(0, QUERY, [A]), (0, PROVEN, [A]), (1, QUERY, [A])],
        [A, SYSTEM],
    ),
    "one_endpoint_removes_no_listed_log": ([A, B], [(0, QUERY, [A, B]), (0, PROVEN, [A])], [A, B]),
    "root_refuses_a_listed_log": ([A], [(0, QUERY, [A, B]), (0, PROVEN, [A])], [A]),
    "one_endpoint_removes_no_system_log": ([A, SYSTEM], [(0, QUERY, [A]), (0, PROVEN, [A])], [A, SYSTEM]),
    "one_endpoint_removes_no_unlisted_log": ([A, FALSE], [(0, QUERY, [A]), (0, PROVEN, [A])], [A, FALSE]),
    "two_omissions_remove_no_unlisted_log": (
        [A, FALSE],
        [(0, QUERY, [A]), (0, PROVEN, [A]), (1, QUERY, [A])],
        [A, FALSE],
    ),
    "other_endpoint_removes_no_log_with_a_negative_index": (
        [A, NEGATIVE_INDEX],
        [(0, QUERY, [A, NEGATIVE_INDEX]), (0, PROVEN, [A]), (1, QUERY, [A])],
        [A, NEGATIVE_INDEX],
    ),
    "root_allows_a_system_log": (
        [A],
        [(0, QUERY, [A]), (0, QUERY, [A, SYSTEM]), (0, PROVEN, [A])],
        [A, SYSTEM],
    ),
    "root_keeps_a_system_log": ([A, SYSTEM], [(0, QUERY, [A, SYSTEM]), (0, PROVEN, [A])], [A, SYSTEM]),
    "query_numbers_the_block": ([A], [(0, QUERY, [A, RENUMBERED]), (0, PROVEN, [A, B])], [A, RENUMBERED]),
    "refuted_witness_confirms_nothing": ([A], [(0, QUERY, [A]), (0, MISMATCH, [A])], None),
    "other_witness_confirms": ([A], [(0, MISMATCH, [A]), (1, QUERY, [A])], [A]),
    "shown_log_is_added": ([A], [(0, QUERY, [A]), (1, QUERY, [A, B])], [A, B]),
    "receipts_dispute_a_shown_log": ([A], [(0, QUERY, [A]), (0, CONSISTENT, [A]), (1, QUERY, [A, B])], None),
    "receipts_of_both_endpoints_remove_a_log": ([A, B], [(0, QUERY, [A, B]), *AGREED_RECEIPTS], [A]),
    "receipts_of_both_endpoints_remove_a_copy": ([A, COPY], [(0, QUERY, [A, COPY]), *AGREED_RECEIPTS], [A]),
    "receipts_remove_a_log_of_their_transaction_that_no_query_shows": (
        [A, replace(COPY, data=b"false")],
        [(0, QUERY, [A]), *AGREED_RECEIPTS],
        [A],
    ),
    "receipts_keep_a_system_log": ([A], [(0, QUERY, [A, SYSTEM]), *AGREED_RECEIPTS], [A, SYSTEM]),
    "receipts_keep_a_log_that_all_have_pruned": ([A, B], [(0, QUERY, [A]), *AGREED_RECEIPTS], [A, B]),
    "omission_removes_nothing": ([A, B], [(0, QUERY, []), (0, CONSISTENT, [])], [A, B]),
    "two_omissions_are_united": ([A], [(0, QUERY, [B])], [A, B]),
    "mismatch_adds_nothing": ([A], [(0, MISMATCH, [A, B]), (1, QUERY, [A])], [A]),
    "two_versions_are_undecided": (
        [B],
        [(0, QUERY, [B]), (1, QUERY, [ALTERED]), (1, CONSISTENT, [ALTERED])],
        None,
    ),
    "version_of_all_endpoints_wins": (
        [ALTERED],
        [(0, QUERY, [ALTERED]), (0, CONSISTENT, [B]), (1, QUERY, [B])],
        [B],
    ),
    "one_read_replaces_nothing": ([B], [(0, QUERY, [ALTERED])], None),
    "other_hash_in_receipts_is_ignored": ([B], [(0, QUERY, [B]), (0, CONSISTENT, [OTHER_HASH])], [B]),
    "receipts_and_query_correct_a_hash": ([OTHER_HASH], [(0, QUERY, [B]), (0, CONSISTENT, [B])], [B]),
}


def settle_logs(stored, readings, has_logs_outside_root=False, header=HEADER):
    readings = [Reading(index, build_batch(logs), verdict) for index, verdict, logs in readings]
    result = settle_block(build_batch(stored), readings, header, has_logs_outside_root)
    return None if isinstance(result, Undecided) else result.logs


@pytest.mark.parametrize(("stored", "readings", "expected"), CASES.values(), ids=CASES)
def test_settled_logs(stored, readings, expected):
    for ordered in readings, readings[::-1]:
        assert settle_logs(stored, ordered) == (None if expected is None else build_batch(expected))


def test_log_outside_the_root_is_added_and_kept_where_the_chain_has_such_logs():
    expected = build_batch([A, B, SYSTEM])
    assert settle_logs([A], [(0, QUERY, [A, SYSTEM]), (0, PROVEN, [A, B])], True) == expected
    assert settle_logs([A, SYSTEM], [(0, QUERY, [A]), (0, PROVEN, [A, B])], True) == expected
    assert settle_logs([A, ALTERED], [(0, QUERY, [A, ALTERED]), (1, PROVEN, [A, B])], True) == build_batch(
        [A, B]
    )


@pytest.mark.parametrize(("transaction_count", "is_kept"), [(0, False), (499, False), (501, True)])
def test_system_log_that_an_endpoint_lacks_needs_the_transactions_before_it(transaction_count, is_kept):
    late = replace(FALSE, log_index=3, transaction_hash=b"f" * 32)
    shown, proven = build_batch([A, SYSTEM, late]), build_batch([A])
    readings = [
        Reading(0, shown, transaction_count=transaction_count),
        Reading(1, proven),
        Reading(1, proven, PROVEN),
    ]
    result = settle_block(shown, readings, HEADER, True)
    assert result.logs == shown if is_kept else isinstance(result, Undecided)


STATE_SYNC_HASH = keccak(b"matic-bor-receipt-" + HEADER.number.to_bytes(8) + HEADER.hash)


@pytest.mark.parametrize(
    ("log", "other_logs", "is_kept"),
    [
        (SYSTEM, [A], False),
        (NEGATIVE_INDEX, [A], False),
        (replace(SYSTEM, transaction_hash=STATE_SYNC_HASH), [A], True),
        (SYSTEM, [], True),
        (SYSTEM, [A, SYSTEM], True),
    ],
    ids=["next_index", "negative_index", "state_sync", "other_omissions", "shown_by_both"],
)
@pytest.mark.parametrize("verdict", [PROVEN, CONSISTENT])
def test_system_log_of_an_unknown_chain_needs_both_endpoints(log, other_logs, is_kept, verdict):
    shown = build_batch([A, log])
    readings = [
        Reading(0, shown, disputes_system_logs=True),
        Reading(0, build_batch([A]), verdict),
        Reading(1, build_batch(other_logs), disputes_system_logs=True),
    ]
    result = settle_block(shown, readings, HEADER, True)
    assert result.logs == shown if is_kept else isinstance(result, Undecided)


@pytest.mark.parametrize(
    "is_unknown_chain", [True, pytest.param(False, marks=mark_known_issue("journal/disputed-logs.md"))]
)
def test_log_of_a_listed_transaction_outside_the_root_needs_both_endpoints(is_unknown_chain):
    shown, proven = build_batch([A, B]), build_batch([A])
    readings = [
        Reading(0, shown, disputes_system_logs=is_unknown_chain),
        Reading(1, proven, disputes_system_logs=is_unknown_chain),
        *(Reading(index, proven, PROVEN) for index in range(2)),
    ]
    check_expected(isinstance(settle_block(shown, readings, HEADER, True), Undecided), "it is served")


@pytest.mark.parametrize(
    ("unfiltered_logs", "is_added"), [([A], False), ([A, SYSTEM], True), ([A, B], True), (None, True)]
)
def test_unfiltered_query_disputes_a_log_unless_it_has_the_log_or_skips_its_index(unfiltered_logs, is_added):
    served, shown = build_batch([A]), build_batch([A, B])
    other = Reading(1, served, unfiltered_logs=unfiltered_logs and build_batch(unfiltered_logs))
    result = settle_block(served, [Reading(0, shown), other], HEADER, False)
    assert result.logs == shown if is_added else isinstance(result, Undecided)
    assert settle_block(shown, [other], HEADER, False).logs == shown


@pytest.mark.parametrize(("log_indexes", "is_added"), [([0, 2], True), ([0], False), ([0, 1, 2], False)])
def test_receipts_that_skip_the_index_of_a_log_do_not_dispute_it(log_indexes, is_added):
    served, shown = build_batch([A]), build_batch([A, B])
    receipts = Reading(1, served, Consistent(True), log_indexes=np.array(log_indexes, np.uint32))
    result = settle_block(served, [Reading(0, shown), Reading(1, served), receipts], HEADER, False)
    assert result.logs == shown if is_added else isinstance(result, Undecided)


@pytest.mark.parametrize(
    ("verdict", "is_in_bloom", "is_shown", "has_logs_outside_root", "is_removed"),
    [
        (PROVEN, True, True, False, True),
        (PROVEN, False, False, True, False),
        (Consistent(True), False, False, True, False),
        (Consistent(True), False, True, False, False),
        (Consistent(False), False, False, False, False),
    ],
)
def test_receipt_removes_a_log_only_with_the_root(
    verdict, is_in_bloom, is_shown, has_logs_outside_root, is_removed
):
    served = build_batch([A])
    stored = build_batch([A, B if is_in_bloom else replace(B, address=b"f" * 20)])
    header = msgspec.structs.replace(HEADER, logs_bloom=compute_logs_bloom(served).to_bytes(256))
    readings = [
        Reading(0, stored if is_shown else served),
        Reading(0, served, verdict, A.transaction_hash + B.transaction_hash),
    ]
    settled = settle_block(stored, readings, header, has_logs_outside_root)
    assert settled.logs == (served if is_removed else stored)


OUTSIDE_BLOOM, EXACT_BLOOM = replace(B, address=b"f" * 20), Consistent(True)
BLOOM_HEADER = msgspec.structs.replace(HEADER, logs_bloom=compute_logs_bloom(build_batch([A])).to_bytes(256))
HONEST_READINGS = (1, QUERY, [A]), (1, EXACT_BLOOM, [A])


@pytest.mark.parametrize(
    ("log", "other_readings", "has_logs_outside_root", "is_refused"),
    [
        (OUTSIDE_BLOOM, HONEST_READINGS, False, True),
        (OUTSIDE_BLOOM, HONEST_READINGS, True, False),
        (B, HONEST_READINGS, False, True),
        (replace(SYSTEM, address=b"f" * 20), HONEST_READINGS, False, False),
        (OUTSIDE_BLOOM, [(1, QUERY, [A]), (1, CONSISTENT, [A])], False, True),
        (OUTSIDE_BLOOM, [(1, QUERY, [A, OUTSIDE_BLOOM]), (1, EXACT_BLOOM, [A])], False, False),
        (OUTSIDE_BLOOM, [(1, EXACT_BLOOM, [A])], False, False),
    ],
)
@pytest.mark.parametrize("is_stored", [False, True])
def test_block_is_refused_if_the_receipts_of_another_endpoint_lack_a_shown_log(
    log, other_readings, has_logs_outside_root, is_refused, is_stored
):
    readings = [(0, QUERY, [A, log]), (0, CONSISTENT, [A, log]), *other_readings]
    logs = settle_logs([A, log] if is_stored else [A], readings, has_logs_outside_root, BLOOM_HEADER)
    assert logs == (None if is_refused else build_batch([A, log]))


@pytest.mark.parametrize("log", [OUTSIDE_BLOOM, B])
def test_stored_log_that_exact_receipts_lack_is_neither_removed_nor_served(log):
    assert settle_logs([A, log], HONEST_READINGS, header=BLOOM_HEADER) is None


def test_receipts_that_miss_the_bloom_dispute_no_log_of_those_that_reproduce_it():
    readings = [(0, QUERY, [A, B]), (0, EXACT_BLOOM, [A, B]), (1, QUERY, [A]), (1, CONSISTENT, [A])]
    assert settle_logs([A], readings) == build_batch([A, B])


def test_receipt_outside_the_root_removes_no_log_before_the_profile_is_shared():
    block = Block()
    block.add_receipt([32], cumulativeGasUsed="0x0")
    profile = ChainProfile("ethereum", has_logs_outside_root=True)
    stored = build_verified_block(*parse_block(block.header, block.receipts), profile).logs
    block.receipts[-1]["logs"].clear()
    receipts = build_verified_block(*parse_block(block.header, block.receipts), profile)
    assert receipts.verdict == PROVEN and len(receipts.logs) == len(stored) - 1
    readings = [Reading(0, stored), *list_readings(0, BlockRoutes(receipts.header, None, None, receipts))]
    assert settle_block(stored, readings, receipts.header, False).logs == stored


@pytest.mark.parametrize(
    "transaction_count", [0, None, 3], ids=["pruned body", "unknown", "system transaction"]
)
def test_header_does_not_depend_on_the_order_of_the_endpoints(transaction_count):
    other = msgspec.structs.replace(HEADER, transaction_count=transaction_count)
    assert select_headers([HEADER, other]) == select_headers([other, HEADER]) == {HEADER.hash: HEADER}


def test_proven_logs_are_settled_beside_a_header_without_transactions():
    header = msgspec.structs.replace(HEADER, transaction_count=0, transaction_checksums=b"")
    logs = build_batch([A, B])
    readings = [Reading(0, logs), Reading(0, logs, PROVEN), Reading(1, build_batch([]))]
    assert len(settle_block(logs, readings, header, False).logs) == 2


@mark_known_issue("journal/disputed-logs.md")
def test_log_of_a_second_system_transaction_is_kept_although_the_first_has_no_log():
    logs, ordinary = build_batch([A, replace(SYSTEM, transaction_index=3)]), build_batch([A])
    readings = [Reading(0, logs), Reading(0, ordinary, PROVEN), Reading(1, ordinary)]
    check_expected(not isinstance(settle_block(logs, readings, HEADER, False), Undecided), "it is refused")
