"""The timers of blocks that no root proves."""

import pytest

from chainfill.ingest.head.receipt_pace import MIN_SUSPENSION_SECONDS, OVERLOAD_SECONDS, ReceiptPace
from chainfill.ingest.head.waiting_rules import (
    DEFECT_SECONDS,
    MIN_IDLE_WAITS,
    SECOND_READ_SECONDS,
    WaitingRules,
)
from chainfill.rpc.headers import BlockHeader


def build_header(number, block_seconds=2):
    return BlockHeader(number, number.to_bytes(32), bytes(32), int(number * block_seconds))


def test_only_blocks_that_were_shown_recently_wait_for_a_second_read():
    rules = WaitingRules()
    for number, now in (100, 0), (101, 20), (102, 21):
        rules.record_head(number, now)
    times = [rules.get_second_read_time(number, 21) - SECOND_READ_SECONDS for number in (90, 101, 102)]
    assert times == [0, 20, 21]
    rules.forget_heads()
    assert rules.get_second_read_time(90, 22) == 22 + SECOND_READ_SECONDS


@pytest.mark.parametrize("gained_count", [0, 1])
def test_waits_for_a_later_log_end_once_none_has_added_a_log(gained_count):
    rules = WaitingRules()
    for number in range(MIN_IDLE_WAITS):
        assert rules.needs_later_log(rules.record_wait(build_header(number), 1, 0))
        rules.record_indexed_block(build_header(number), 1 + gained_count * (number == 0))
    assert rules.needs_later_log(5) == bool(gained_count)
    assert not rules.needs_later_log(DEFECT_SECONDS)


def run_steps(pace, start_time, step_count, receipt_seconds, block_count=1, block_seconds=2):
    """Return the time at the end."""
    now = start_time
    for index in range(step_count):
        headers = [build_header(index * block_count + item, block_seconds) for item in range(block_count)]
        deadline, now = pace.compute_deadline(headers, now, now), now + receipt_seconds
        pace.record_progress(deadline, True, now)
    return now


def test_receipts_are_suspended_only_after_all_have_been_late_for_long():
    pace, now = ReceiptPace(), 0
    for _ in range(5):
        now = run_steps(pace, run_steps(pace, now, 3, receipt_seconds=3), 1, receipt_seconds=1)
        assert not pace.is_suspended(now)
    now = run_steps(pace, now, int(OVERLOAD_SECONDS / 3) + 1, receipt_seconds=3)
    assert pace.is_suspended(now)

    now += MIN_SUSPENSION_SECONDS
    assert not pace.is_suspended(now)
    assert pace.is_suspended(run_steps(pace, now, 1, receipt_seconds=3) + MIN_SUSPENSION_SECONDS)


@pytest.mark.parametrize(
    ("block_seconds", "head_block", "is_suspended"),
    [(0.02, 9_000, True), (0.02, 0, False), (2, 9_000, False)],
)
def test_long_reads_of_a_backlog_are_late_if_they_take_as_long_as_their_blocks(
    block_seconds, head_block, is_suspended
):
    pace = ReceiptPace()
    pace.record_head(head_block, 0)
    assert pace.is_suspended(run_steps(pace, 0, 25, 0.5, 20, block_seconds)) == is_suspended
