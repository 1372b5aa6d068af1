"""Address lists of one source size their ranges by the list that is furthest ahead."""

import numpy as np
import pytest

from chainfill.worker.density_forecast import DensityForecast, ForecastErrors, get_best_fill


def record_range(forecast, first_block, last_block, logs_per_block):
    blocks = np.repeat(np.arange(first_block, last_block + 1), logs_per_block)
    forecast.record_logs(blocks, first_block, last_block)


@pytest.mark.parametrize("burst_block_count", [100, 500])
def test_a_burst_that_a_sibling_has_seen_shortens_the_next_range(burst_block_count):
    errors = ForecastErrors()
    behind, ahead = forecasts = [DensityForecast(None, errors) for _ in range(2)]
    for forecast, logs_per_block in (behind, 10), (ahead, 5):
        forecast.set_siblings(forecasts)
        record_range(forecast, 0, 999, logs_per_block)
    assert behind.get_block_count(1000, 10_000) > 800

    record_range(ahead, 1000, 999 + burst_block_count, 20)

    expected_count = get_best_fill(errors.without_pilot) * 10_000 / 40
    assert behind.get_block_count(1000, 10_000) == pytest.approx(expected_count, rel=0.02)
