"""When the blocks that the follower has saved without a proof are read again."""

import pytest

from chainfill.coordinator.head.recheck_schedule import (
    DELAY_SECONDS,
    MAX_WINDOW_BLOCKS,
    SAMPLE_SECONDS,
    RecheckSchedule,
)


def build_schedule():
    """Block 1,000 + n is saved at second n."""
    schedule = RecheckSchedule()
    for second in range(21):
        schedule.record_saved_block(1_000 + second, second)
    return schedule


def test_windows_cover_the_due_blocks_that_are_old_enough():
    due_ranges, last_block = [(100, 700), (900, 905), (1_005, 1_020)], 1_020 - int(DELAY_SECONDS)
    assert build_schedule().list_windows(due_ranges, False, 20) == [
        range(100, 100 + MAX_WINDOW_BLOCKS),
        range(100 + MAX_WINDOW_BLOCKS, last_block + 1),
    ]
    assert build_schedule().list_windows(due_ranges[-1:], True, 20) == [range(1_005, 1_021)]


def test_blocks_that_replace_abandoned_ones_wait_anew():
    schedule = build_schedule()
    schedule.record_saved_block(1_002, 21)
    schedule.record_saved_block(1_020, 22)
    assert schedule.list_windows([(1_000, 1_020)], False, 30) == [range(1_000, 1_003)]
    assert schedule.list_windows([(1_000, 1_020)], False, 32) == [range(1_000, 1_021)]


def test_watched_block_is_read_at_doubling_intervals_until_it_is_complete():
    schedule, read_times = RecheckSchedule(), []
    schedule.watch_blocks(range(5, 6), True, 0)
    for now in range(400):
        for item in schedule.list_watched_blocks(now):
            read_times.append(now)
            schedule.finish_watch(item, len(read_times) == 3, now)
    assert read_times == [10, 30, 70]


@pytest.mark.parametrize(
    ("log_count", "expected"), [(0, range(100, 130)), (1_000, range(100, 120)), (50_000, range(100, 101))]
)
def test_sample_has_all_blocks_of_its_interval_up_to_a_number_of_logs(log_count, expected):
    schedule = RecheckSchedule()
    for second in range(3):
        schedule.sample_blocks(range(100 + 10 * second, 110 + 10 * second), log_count, True, second)
    assert schedule.list_watched_blocks(SAMPLE_SECONDS - 1) == []
    assert [item.blocks for item in schedule.list_watched_blocks(SAMPLE_SECONDS)] == [expected]
