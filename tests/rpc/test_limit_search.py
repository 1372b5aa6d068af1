"""The search against models of endpoints."""

import itertools
from random import Random

import pytest

from chainfill.rpc.endpoints.outcomes import Dimension
from chainfill.rpc.limit_search import FailureStreak, RequestShape, search_boundary

SHAPE = RequestShape(batch_size=30, block_count=50_000, address_count=5_600, topic_count=25)


def run_search(is_accepted, shape=SHAPE, seed=1):
    """Return the boundary and the number of requests."""
    search, result, request_count = search_boundary(shape, Random(seed)), None, 0
    while True:
        request_count += 1
        try:
            result = is_accepted(search.send(result))
        except StopIteration as stop:
            return stop.value, request_count


@pytest.mark.parametrize(
    ("dimension", "limit"),
    [
        (Dimension.BATCH_SIZE, 1),
        (Dimension.BATCH_SIZE, 3),
        (Dimension.BLOCK_COUNT, 1),
        (Dimension.BLOCK_COUNT, 200),
        (Dimension.BLOCK_COUNT, 10_000),
        (Dimension.ADDRESS_COUNT, 1_000),
        (Dimension.TOPIC_COUNT, 1),
        (Dimension.TOPIC_COUNT, 24),
    ],
)
def test_a_round_or_small_limit_is_found_exactly(dimension, limit):
    boundary, request_count = run_search(lambda shape: shape[dimension] <= limit)
    assert boundary[:2] == (dimension, limit)
    assert request_count < 40


def test_a_limit_on_a_sum_is_found():
    boundary, _ = run_search(lambda shape: shape.address_count + shape.topic_count <= 5_000)
    assert boundary.dimension is Dimension.ADDRESS_COUNT
    assert 4_800 <= boundary.accepted_size <= 4_975


def test_a_refused_topic_scan_is_found():
    boundary, _ = run_search(lambda shape: not shape.is_topic_scan, RequestShape(1, 1_000, 1, 5, 1))
    assert boundary[:2] == (Dimension.TOPIC_SCAN, 0)


@pytest.mark.parametrize("block", [0, 1, 777, 49_999])
def test_one_failing_block_is_no_range_limit(block):
    boundary, _ = run_search(lambda shape: not 0 <= block - shape.block_offset < shape.block_count)
    assert (*boundary[:2], boundary.refused_shape.block_offset) == (Dimension.BLOCK_COUNT, 0, block)


def test_a_limit_is_found_among_random_failures():
    generator = Random(1)
    boundaries = [
        run_search(lambda shape: shape.block_count <= 200 and generator.random() > 0.2, seed=seed)[0]
        for seed in range(100)
    ]
    limits = [boundary[:2] for boundary in boundaries if boundary]
    assert limits.count((Dimension.BLOCK_COUNT, 200)) > max(60, 0.97 * len(limits))


@pytest.mark.parametrize("pattern", ["0", "01", "001", "0011", "0" * 20 + "1" * 3, "0110100110010110"])
def test_failures_that_depend_only_on_time_rarely_look_like_a_limit(pattern):
    results = itertools.cycle(pattern)
    boundaries = [run_search(lambda _: next(results) == "1", seed=seed)[0] for seed in range(500)]
    assert boundaries.count(None) >= 490


def test_only_sequential_failures_without_an_equal_success_start_a_search():
    streak, small_shape = FailureStreak(), SHAPE._replace(block_count=1)
    assert not any(streak.record_failure(SHAPE, 0.0, end_time) for end_time in range(1, 10))
    streak.record_success(SHAPE)
    assert not streak.record_failure(SHAPE, 10.0, 11.0)
    streak.record_success(small_shape)
    assert streak.record_failure(SHAPE, 11.0, 12.0)
