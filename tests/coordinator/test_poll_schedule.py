"""Polls follow the block time, without delaying a block or letting a confirmation expire."""

import math
import random
from bisect import bisect_left, bisect_right
from itertools import accumulate, pairwise

import pytest

from chainfill.coordinator.head.poll_schedule import PollPace, PollSchedule

BLOCK_COUNT = 1_000
ARRIVALS = {
    "regular": lambda generator: [12 * slot for slot in range(BLOCK_COUNT)],
    "missed slots": lambda generator: [12 * slot for slot in range(BLOCK_COUNT) if generator.random() > 0.01],
    "jitter": lambda generator: [12 * slot + generator.uniform(0, 3) for slot in range(BLOCK_COUNT)],
    "random": lambda generator: list(accumulate(generator.expovariate(1 / 12) for _ in range(BLOCK_COUNT))),
    "faster": lambda generator: list(accumulate([12] * 100 + [2] * BLOCK_COUNT)),
}


@pytest.mark.parametrize(
    ("name", "max_polls_per_second"),
    [("regular", 0.65), ("missed slots", 0.65), ("jitter", 1.1), ("random", 1.7), ("faster", 1.4)],
)
def test_blocks_are_seen_promptly_with_few_polls(name, max_polls_per_second):
    arrivals = ARRIVALS[name](random.Random(1))
    schedule, poll_times = PollSchedule(start_time=0.17, latency=0.03), []
    while not poll_times or poll_times[-1] < arrivals[-1]:
        poll_times.append(schedule.start_time)
        schedule.block_timer.record_head(bisect_right(arrivals, schedule.start_time), schedule.start_time)
        schedule.start_time += schedule.get_live_interval(1) + 0.003
    delays = sorted(poll_times[bisect_left(poll_times, arrival)] - arrival for arrival in arrivals)
    assert delays[int(0.99 * len(delays))] < 0.8
    assert max(later - earlier for earlier, later in pairwise(poll_times)) < 2.9
    assert len(poll_times) / poll_times[-1] < max_polls_per_second


def test_poll_that_confirms_nothing_is_repeated_at_once_although_no_block_is_due():
    schedule = PollSchedule(start_time=48.0)
    for half_seconds in range(97):
        schedule.block_timer.record_head(half_seconds // 24, half_seconds / 2)
    assert schedule.get_live_interval(1) > 2
    schedule.has_confirmed = False
    assert schedule.get_live_interval(1) == 0.3


@pytest.mark.parametrize(
    ("changes", "calls_per_second", "expected_time"),
    [
        ({}, 100, 0.3),
        ({}, 2, 1 / 0.6),
        ({"latency": 0.03}, 100, math.inf),
        ({"has_failed": True}, 100, math.inf),
        ({"pending_count": 14}, 100, math.inf),
    ],
)
def test_polls_overlap_only_on_a_slow_endpoint_that_answers(changes, calls_per_second, expected_time):
    schedule = PollSchedule(**{"pending_count": 1, "start_time": 0, "latency": 1} | changes)
    assert schedule.get_next_time(0.3, True, calls_per_second) == pytest.approx(expected_time)


@pytest.mark.parametrize(("chain_count", "expected"), [(1, 0), (16, 0), (26, 0.5), (50, 1.25)])
def test_overloaded_process_polls_many_chains_less_often_until_it_recovers(chain_count, expected):
    pace = PollPace()
    for cpu_share, step_count, interval in (0.8, 8, 0), (1, 8, expected), (0.8, 8, expected), (0.5, 28, 0):
        for _ in range(step_count):
            pace.record_load(cpu_share, chain_count, 0.25)
        assert pace.min_interval == pytest.approx(interval)
