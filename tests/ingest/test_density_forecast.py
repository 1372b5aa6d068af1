"""Filter partitions size their ranges from each other's responses."""

from types import SimpleNamespace

import numpy as np
import pytest

from chainfill.ingest.sources.get_logs.density_forecast import DensityForecast, ForecastErrors, TopicClass
from tests.model.logs.builders import Log, build_batch

RESULT_CAP = 10_000
BLOCK_COUNT = 20_000
SHARES = [0.05, 0.08, 0.12, 0.2, 0.25, 0.3]


def create_forecasts(shares, density=None):
    partitions, errors = [], ForecastErrors()
    for share in shares:
        DensityForecast(partitions, errors, 0, density, [TopicClass(None, share)], share_error=0.1)
    for forecast in partitions:
        forecast.add_siblings(partitions)
    return partitions


def record_counts(forecast, first_block, counts):
    blocks = np.repeat(first_block + np.arange(len(counts)), counts)
    forecast.record_logs(SimpleNamespace(block_number=blocks), first_block, first_block + len(counts) - 1)


def measure_call_ratio(counts, assumed_shares):
    """Fetch `counts[filter, block]` with the lowest filter first. Return the calls per full response."""
    forecasts = create_forecasts(assumed_shares, density=100.0)
    next_blocks = [0] * len(forecasts)
    call_count = 0
    while (first_block := min(next_blocks)) < BLOCK_COUNT:
        index = next_blocks.index(first_block)
        forecast = forecasts[index]
        block_count = max(1, round(forecast.choose_block_count(first_block, RESULT_CAP)))
        requested = counts[index, first_block : first_block + block_count]
        while requested.sum() > RESULT_CAP:
            requested = requested[: len(requested) // 2]
            call_count += 1
        record_counts(forecast, first_block, requested)
        next_blocks[index] += len(requested)
        call_count += 1
    return call_count * RESULT_CAP / counts.sum()


def draw_counts(seed, shares):
    """All filters follow one activity level, which changes every 10 blocks."""
    random = np.random.default_rng(seed)
    densities = 200 * random.lognormal(0, 0.4, BLOCK_COUNT // 10).repeat(10)
    return random.poisson(np.outer(shares, densities))


@pytest.mark.parametrize(("burst_block_count", "expected_count"), [(100, 280), (500, 266)])
def test_a_burst_that_a_partition_has_seen_shortens_the_next_range(burst_block_count, expected_count):
    behind, ahead = create_forecasts([0.5, 0.5])
    record_counts(ahead, 0, [5] * 1000)
    record_counts(behind, 0, [10] * 1000)
    assert behind.choose_block_count(1000, 9_000, is_cap=False) == pytest.approx(900, rel=0.02)

    record_counts(ahead, 1000, [20] * burst_block_count)

    # The burst alone would give 225 blocks, but the filter's own history keeps some weight.
    assert behind.choose_block_count(1000, 9_000, is_cap=False) == pytest.approx(expected_count, rel=0.02)


@pytest.mark.parametrize("seed", range(3))
def test_partitions_fill_responses_that_one_filter_cannot(seed):
    counts = draw_counts(seed, SHARES)
    assert measure_call_ratio(counts.sum(axis=0, keepdims=True), [1.0]) > 1.35
    assert measure_call_ratio(counts, [1 / 6] * 6) < 1.16


@pytest.mark.parametrize("inactive_blocks", [slice(0, 10_000), slice(10_000, None)], ids=["starts", "stops"])
def test_a_filter_that_starts_or_stops_does_not_mislead_the_others_for_long(inactive_blocks):
    counts = draw_counts(0, SHARES)
    ratio_without_filter = measure_call_ratio(counts[:-1], SHARES[:-1])
    counts[-1, inactive_blocks] = 0
    assert measure_call_ratio(counts, SHARES) < ratio_without_filter + 0.05


def test_the_pauses_of_one_filter_are_not_taken_for_empty_blocks():
    counts = draw_counts(0, SHARES)
    counts[-1, np.arange(BLOCK_COUNT) // 300 % 4 != 0] = 0
    assert measure_call_ratio(counts, SHARES) < 1.78


def test_a_sudden_change_of_share_is_adopted_at_once():
    counts = draw_counts(0, SHARES)
    counts[0, np.arange(BLOCK_COUNT) // 2_000 % 2 == 0] *= 6
    assert measure_call_ratio(counts, SHARES) < 1.35


def test_a_tier_is_predicted_from_the_sum_of_its_lower_tiers():
    """Neither lower tier alone follows the top one, which has a log for each of theirs."""
    partitions, errors = [], ForecastErrors()
    for share in (0.25, 0.25, 0.5):
        DensityForecast(partitions, errors, 0, 20.0, [TopicClass(None, share)], share_error=0.05)
    lowest, middle, top = partitions
    top.add_lower_tiers([lowest, middle])
    counts = np.random.default_rng(0).integers(1, 10, (2, 41)).repeat(100, axis=1)
    for first_block in range(0, 4_100, 100):
        lower_counts = counts[:, first_block : first_block + 100]
        record_counts(lowest, first_block, lower_counts[0])
        record_counts(middle, first_block, lower_counts[1])
        if first_block > 3_000:
            log_count = lower_counts.sum() / 2
            assert top.choose_block_count(first_block, log_count, is_cap=False) == pytest.approx(50, abs=4)
        record_counts(top, first_block, lower_counts.sum(axis=0))


@pytest.mark.parametrize(("burst_topic", "expected_count"), [(b"a" * 32, 100), (b"b" * 32, 450)])
def test_a_burst_is_scaled_by_the_ratio_of_its_own_source(burst_topic, expected_count):
    """The upper tier has 10 logs for each of the lower tier in the first source, and 1 in the second."""

    def record_logs(forecast, first_block, counts):
        blocks = range(first_block, first_block + 500)
        topics = [topic for topic, count in counts.items() for _ in range(count)]
        logs = build_batch([Log(block, topics=(topic,)) for block in blocks for topic in topics])
        forecast.record_logs(logs, blocks[0], blocks[-1])

    partitions, errors = [], ForecastErrors()
    tiers = [{b"a" * 32: 1, b"b" * 32: 1}, {b"c" * 32: 10, b"d" * 32: 1}]
    for counts in tiers:
        classes = [TopicClass((topic,), count / 13) for topic, count in counts.items()]
        forecast = DensityForecast(partitions, errors, 0, 13.0, classes, share_error=0.01)
        if lower_tiers := partitions[:-1]:
            forecast.add_lower_tiers(lower_tiers)
        record_logs(forecast, 0, counts)

    record_logs(partitions[0], 500, tiers[0] | {burst_topic: 8})

    block_count = partitions[1].choose_block_count(500, 8_100, is_cap=False)
    assert block_count == pytest.approx(expected_count, rel=0.03)
