"""Derived timestamps are exact, and need few headers."""

import numpy as np
import pytest

from chainfill.coordinator.timestamps.rules import (
    Era,
    RuleViolationError,
    choose_headers,
    choose_search_headers,
    derive_timestamps,
)
from chainfill.metastore.timestamps import PAGE_BLOCK_COUNT
from chainfill.model.logs.block_timestamps import UNKNOWN_TIMESTAMP, BlockTimestamps
from chainfill.storage.timestamp_reader import find_ordered_range

START_TIME = 1_700_000_000
BLOCKS = np.arange(PAGE_BLOCK_COUNT)


def build_timestamps(intervals_ms):
    return START_TIME + np.cumsum(intervals_ms).astype(np.int64) // 1000


def count_headers(eras, timestamps, blocks=BLOCKS):
    """Derive the timestamps of `blocks`, check each step against `timestamps`, and count the headers."""
    known = BlockTimestamps()
    while True:
        derived = derive_timestamps(eras, known, blocks)
        is_unknown = derived == UNKNOWN_TIMESTAMP
        assert (is_unknown | (derived == timestamps[blocks])).all()
        if not is_unknown.any():
            return len(known.blocks)
        numbers = choose_headers(eras, known, blocks[is_unknown])
        assert len(numbers) and not np.isin(numbers, known.blocks).any()
        known = known.merge(BlockTimestamps(numbers, timestamps[numbers]))


@pytest.mark.parametrize(
    ("slot_ms", "missed_share", "max_header_share"),
    [(2000, 0, 0.0001), (200, 0, 0.0005), (12_000, 0.01, 0.08), (200, 0.01, 1), (5000, 0.4, 1)],
)
def test_slots(slot_ms, missed_share, max_header_share):
    slot_counts = np.random.default_rng(slot_ms).geometric(1 - missed_share, len(BLOCKS))

    header_count = count_headers([Era(START_TIME, slot_ms)], build_timestamps(slot_ms * slot_counts))

    assert header_count <= max_header_share * len(BLOCKS)


def test_eras_apply_only_to_their_own_blocks():
    random = np.random.default_rng(1)
    timestamps = build_timestamps([*random.integers(-500, 4500, 500), *[2000] * 20_000, *[200] * 12_268])
    eras = [Era(int(timestamps[501]), 2000), Era(int(timestamps[20_499]), 200)]

    assert 500 < count_headers(eras, timestamps) < 700


def test_equal_ends_determine_the_blocks_between_and_sparse_blocks_need_no_others():
    random = np.random.default_rng(2)
    timestamps = build_timestamps(random.exponential(100, len(BLOCKS)))

    assert count_headers([Era(START_TIME, 0)], timestamps) < len(BLOCKS) / 2
    assert count_headers([Era(START_TIME, 0)], timestamps, BLOCKS[::1000]) == len(BLOCKS[::1000])


@pytest.mark.parametrize("offsets", [(0, 19, 40), (0, 21, 40), (0, 20, 39), (0, -5, 40)])
def test_header_that_contradicts_the_rule(offsets):
    known = BlockTimestamps(np.array([0, 10, 20]), START_TIME + np.array(offsets))

    with pytest.raises(RuleViolationError):
        derive_timestamps([Era(START_TIME, 2000)], known, BLOCKS[:20])


@pytest.mark.parametrize("pause_seconds", [0, 10**8])
def test_search_locates_a_time_in_few_steps(pause_seconds):
    random = np.random.default_rng(3)
    timestamps = build_timestamps(random.exponential(2000, 1_000_000))
    timestamps[900_000:] += pause_seconds
    for unix_time in [1, 2 * START_TIME, *random.choice(timestamps, 30).tolist()]:
        known, step_count = BlockTimestamps(), 0
        while blocks := sorted(choose_search_headers(known, unix_time, 0, len(timestamps) - 1, step_count)):
            known = known.merge(BlockTimestamps(np.array(blocks), timestamps[blocks]))
            step_count += 1

        first_block, _ = find_ordered_range(known, unix_time, None)
        assert 0 <= timestamps.searchsorted(unix_time) - first_block <= 40
        assert step_count <= (22 if pause_seconds else 9)
