"""Predicts how many blocks fill a response of one filter. No I/O and no clock.

The last response predicts the next one badly where activity comes in bursts. So a task's logs are divided
among *sibling* filters, and the one that is furthest behind asks next. The others have then counted their
logs in most of its range, and only the rest is extrapolated. See journal/range-sizing.md.
"""

import math
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from chainfill.ingest.sources.get_logs.density_profile import DensityProfile

MIN_ERROR = 0.005
MAX_ERROR = 0.35
ERROR_WEIGHT = 0.06
OUTLIER_DEVIATIONS = 4.0
SHARE_DRIFT = 0.1
"""The variance that a filter's share gains with each response, relative to that of a measurement."""
MIN_MEASURED_LOG_COUNT = 100
MAX_RELATIVE_GAP = 20
"""In mean distances between the logs of a response."""
SMOOTHING_LOG_COUNT = 25
REFUSAL_COST = 2.0
"""In calls. Without a usable hint, the response after a refusal is partial too."""
MIN_DENSITY = 1e-9

_MARGINS = np.geomspace(0.015, 0.8, 48)
_FILLS = np.exp(-_MARGINS)
"""The shares of the result cap that a request may aim for."""


class ForecastErrors(Struct):
    """Standard deviations of ln(actual / predicted log count). The filters of a task update one instance."""

    extrapolated: float = 0.12
    from_siblings: float = 0.025


class _Prediction(NamedTuple):
    first_block: int
    block_count: float
    log_count: float
    variance: float
    extrapolation_variance: float


class DensityForecast:
    def __init__(
        self, profile: DensityProfile, errors: ForecastErrors, share: float, share_error: float
    ) -> None:
        """The filter is expected to return `share` of the logs of `profile`, which its siblings also use."""
        self._profile = profile
        self._errors = errors
        self._share = share
        self._share_variance = share_error**2
        self._log_sum = self._block_sum = 0.0
        self._next_block = profile.next_block
        self._is_active = True
        """A filter with hardly any logs neither follows its siblings nor guides them."""
        self._prediction: _Prediction | None = None

    @property
    def has_measured(self) -> bool:
        return self._block_sum > 0

    @property
    def density(self) -> float | None:
        """Logs per block."""
        if self.has_measured:
            return (self._log_sum + 0.1) / self._block_sum
        return self._profile.density and self._profile.density * self._share

    def choose_log_count(self, first_block: int, max_log_count: float) -> float:
        """Return how many logs to aim for from `first_block`, if more than `max_log_count` are refused."""
        covered_shares = np.minimum(1.0, self._count_covered_logs(first_block) / max_log_count / _FILLS)
        # Until a response has arrived, the density comes from other blocks.
        is_guess = self._profile.is_empty and not self.has_measured
        error = MAX_ERROR if is_guess else self._errors.extrapolated
        extrapolation_variances = ((1 - covered_shares) * error) ** 2
        variances = extrapolation_variances + covered_shares * self._errors.from_siblings**2
        variances += self._share_variance
        index = _estimate_yields(np.sqrt(variances)).argmax()
        log_count = float(_FILLS[index]) * max_log_count
        if not is_guess and (block_count := self.estimate_block_count(first_block, log_count)):
            self._prediction = _Prediction(
                first_block, block_count, log_count, variances[index], extrapolation_variances[index]
            )
        return log_count

    def estimate_block_count(self, first_block: int, log_count: float) -> float | None:
        """Return how many blocks from `first_block` hold `log_count` logs, or None without any estimate."""
        profile = self._profile
        covered_count = self._count_covered_logs(first_block)
        if covered_count > log_count:
            return profile.count_blocks(first_block, log_count / self._share)
        if self._is_active and profile.reaches_block(first_block) and profile.density:
            uncovered_count = (log_count - covered_count) / self._share
            return profile.next_block - first_block + uncovered_count / profile.density
        return None if self.density is None else log_count / max(self.density, MIN_DENSITY)

    def record_logs(self, blocks: NDArray[np.int64], first_block: int, last_block: int) -> None:
        """`blocks` has the sorted block numbers of all logs from `first_block` through `last_block`."""
        log_count, block_count = len(blocks), last_block - first_block + 1
        self._update_extrapolation_error(blocks, last_block)

        # A few logs say little, so earlier responses count too, unless the density has clearly changed.
        expected_count = (self.density or 0.0) * block_count
        decay = SMOOTHING_LOG_COUNT / (SMOOTHING_LOG_COUNT + 4 * max(log_count, expected_count)) / 2
        self._log_sum = decay * self._log_sum + log_count
        self._block_sum = decay * self._block_sum + block_count

        if log_count >= MIN_MEASURED_LOG_COUNT:
            self._update_profile(blocks, first_block, last_block)
        elif self._profile.is_empty:
            self._profile.density = (self.density or 0.0) / self._share
        self._is_active = log_count >= MIN_MEASURED_LOG_COUNT
        self._next_block = max(self._next_block, last_block + 1)

    def _update_profile(self, blocks: NDArray[np.int64], first_block: int, last_block: int) -> None:
        # A long gap at either end means that this filter's contracts were inactive, not that all were.
        max_gap = MAX_RELATIVE_GAP * int(blocks[-1] - blocks[0]) // len(blocks) + 1
        active_range = max(first_block, int(blocks[0]) - max_gap), min(last_block, int(blocks[-1]) + max_gap)
        has_share = self._update_share(blocks, max(active_range[0], self._next_block), active_range[1] + 1)
        if self._profile.is_empty:
            self._share_variance = 0.0  # The other shares are measured relative to this one.
        if has_share or self._is_active or not self._profile.reaches_block(first_block):
            self._profile.add_response(blocks, *active_range, self._share)

    def _count_covered_logs(self, first_block: int) -> float:
        profile = self._profile
        if not (self._is_active and profile.reaches_block(first_block)):
            return 0.0
        return self._share * profile.count_logs(first_block, profile.next_block)

    def _update_extrapolation_error(self, blocks: NDArray[np.int64], last_block: int) -> None:
        prediction, self._prediction = self._prediction, None
        if prediction is None:
            return
        log_count = len(blocks) - int(blocks.searchsorted(prediction.first_block))
        range_ratio = (last_block + 1 - prediction.first_block) / prediction.block_count
        if log_count >= MIN_MEASURED_LOG_COUNT and range_ratio > 0.5:
            self._errors.extrapolated = _update_error(
                self._errors.extrapolated,
                math.log(log_count / (range_ratio * prediction.log_count)),
                prediction.extrapolation_variance,
                prediction.variance,
            )

    def _update_share(self, blocks: NDArray[np.int64], first_block: int, next_block: int) -> bool:
        """Update a Kalman filter on ln(share). Return whether the siblings' responses overlap enough."""
        profile, errors = self._profile, self._errors
        overlap = max(first_block, profile.first_block), min(next_block, profile.next_block)
        if overlap[0] >= overlap[1]:
            return False
        start, stop = blocks.searchsorted(overlap).tolist()
        log_count, expected_count = stop - start, self._share * profile.count_logs(*overlap)
        if log_count < MIN_MEASURED_LOG_COUNT or not expected_count:
            return False
        residual = math.log((log_count + 1) / (expected_count + 1))
        noise_variance = errors.from_siblings**2 * (len(blocks) + 1) / (log_count + 1)
        variance = noise_variance + self._share_variance
        errors.from_siblings = _update_error(errors.from_siblings, residual, noise_variance, variance)
        if residual**2 > OUTLIER_DEVIATIONS**2 * variance:
            self._share_variance += residual**2
        gain = self._share_variance / (self._share_variance + noise_variance)
        self._share *= math.exp(gain * residual)
        self._share_variance = (1 - gain) * self._share_variance + SHARE_DRIFT * errors.from_siblings**2
        return True


@lru_cache(maxsize=256)  # The planner asks about the same few errors for each plan that it compares.
def estimate_call_ratio(error: float) -> float:
    """Estimate the calls, refused ones included, per full response's worth of logs."""
    return float(1 / _estimate_yields(error).max())


def _estimate_yields(errors: NDArray[np.float64] | float) -> NDArray[np.float64]:
    """Return the full responses per call at each of `_FILLS`. Errors are taken to be logistic."""
    refusal_shares = (1 - np.tanh(_MARGINS / errors * (math.pi / math.sqrt(12)))) / 2
    yields: NDArray[np.float64] = _FILLS * (1 - REFUSAL_COST * refusal_shares)
    return yields


def _update_error(error: float, residual: float, own_variance: float, total_variance: float) -> float:
    """`error` accounts for `own_variance` of the `total_variance` that was expected of `residual`."""
    deviations = min(abs(residual) / math.sqrt(total_variance), OUTLIER_DEVIATIONS)
    weight = ERROR_WEIGHT * math.sqrt(own_variance / total_variance)
    return min(max(error * (1 + weight * (math.sqrt(math.pi / 2) * deviations - 1)), MIN_ERROR), MAX_ERROR)
