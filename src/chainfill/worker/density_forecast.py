"""Predicts how many blocks fill a response. No I/O and no clock.

The last response predicts the next one badly where activity comes in bursts. There a *pilot* filter, which
holds about a tenth of the logs, runs ahead, and the other filters size their ranges by its log counts.
Its logs are needed anyway, so it wastes no call. Several address lists need no pilot: the one that is
furthest ahead serves the others. See journal/range-sizing.md.
"""

import math
from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

MAX_FILL = 0.98
MAX_PLANNED_ERROR = 0.3
ERROR_WEIGHT = 0.04
MIN_MEASURED_LOG_COUNT = 300
SMOOTHING_LOG_COUNT = 25
MIN_PILOT_LOG_COUNT = 30
RATIO_DECAY = 0.85
SIBLING_MARGIN = 1.15
HISTORY_LOG_COUNT = 40_000


class ForecastErrors(Struct):
    """Standard deviations of ln(actual / predicted log count). The filters of a task update one instance."""

    without_pilot: float = 0.08
    with_pilot: float = 0.05


class PilotProfile:
    """The blocks of the pilot filter's logs."""

    def __init__(self, first_block: int) -> None:
        self.blocks: NDArray[np.int64] = np.empty(0, np.int64)
        self.next_block = first_block

    def extend(self, blocks: NDArray[np.int64], next_block: int, oldest_needed_block: int) -> None:
        self.blocks = np.concatenate([self.blocks[self.blocks.searchsorted(oldest_needed_block) :], blocks])
        self.next_block = next_block

    def count_logs(self, first_block: int, last_block: int) -> int:
        return int(self.blocks.searchsorted(last_block, "right") - self.blocks.searchsorted(first_block))


class DensityForecast:
    def __init__(
        self,
        density: float | None,
        errors: ForecastErrors,
        pilot: PilotProfile | None = None,
        pilot_ratio: float = 1.0,
    ) -> None:
        self.density = density
        """Logs per block."""
        self.has_measured = False
        self._errors = errors
        self._pilot = pilot
        self._pilot_ratio = pilot_ratio
        """Logs of this filter per log of the pilot."""
        self._log_sum = self._block_sum = 0.0
        self._matched_sum = self._pilot_sum = 0.0
        self._siblings: Sequence[DensityForecast] = ()
        self._history = PilotProfile(0)
        self._history_start = 0
        self._predicted_density: float | None = None

    def set_siblings(self, siblings: Sequence["DensityForecast"]) -> None:
        """`siblings` are the forecasts of all filters that share one source's addresses evenly."""
        self._siblings = siblings

    def adopt(self, sibling: "DensityForecast") -> None:
        """Start from what a filter with as many addresses has measured. The hottest addresses differ."""
        self.density = (sibling.density or 0.0) * SIBLING_MARGIN
        self._pilot_ratio = sibling._pilot_ratio * SIBLING_MARGIN

    def get_block_count(self, first_block: int, max_log_count: float) -> float | None:
        """Return how many blocks to ask for under a cap of `max_log_count`, or None without any estimate."""
        pilot = self._pilot
        if pilot is None or (pilot_count := self._get_pilot_count(max_log_count)) is None:
            if self.density is None:
                return None
            log_count = get_best_fill(self._errors.without_pilot) * max_log_count
            block_count = self._follow_sibling(first_block, log_count)
            self._predicted_density = log_count / block_count if block_count else None
            return block_count or log_count / max(self.density, 1e-9)
        start = int(pilot.blocks.searchsorted(first_block))
        if start + pilot_count < len(pilot.blocks):
            return int(pilot.blocks[start + pilot_count]) - first_block
        return (pilot.next_block - first_block) * pilot_count / max(1, len(pilot.blocks) - start)

    def needs_pilot(self, first_block: int, max_log_count: float, max_block_count: float) -> bool:
        """Whether the pilot has yet to pass the range that would hold `max_log_count` logs."""
        pilot = self._pilot
        if pilot is None or (pilot_count := self._get_pilot_count(max_log_count)) is None:
            return False
        is_range_covered = pilot.next_block - first_block >= max_block_count
        return not is_range_covered and pilot.count_logs(first_block, pilot.next_block) <= pilot_count

    def record_logs(self, blocks: NDArray[np.int64], first_block: int, last_block: int) -> None:
        """`blocks` has the sorted block numbers of all logs from `first_block` through `last_block`."""
        log_count, block_count = len(blocks), last_block - first_block + 1
        is_measurable = log_count >= MIN_MEASURED_LOG_COUNT and self.has_measured
        if is_measurable and self.density:
            self._errors.without_pilot = _update_error(
                self._errors.without_pilot,
                log_count / ((self._predicted_density or self.density) * block_count),
            )
        if self._siblings:
            self._extend_history(blocks, first_block, last_block)
        if self._pilot is not None and last_block < self._pilot.next_block:
            pilot_count = self._pilot.count_logs(first_block, last_block) + 0.5
            if is_measurable:
                self._errors.with_pilot = _update_error(
                    self._errors.with_pilot, log_count / (self._pilot_ratio * pilot_count)
                )
            self._matched_sum = RATIO_DECAY * self._matched_sum + log_count + 0.5
            self._pilot_sum = RATIO_DECAY * self._pilot_sum + pilot_count
            self._pilot_ratio = self._matched_sum / self._pilot_sum

        if log_count >= 10 * MIN_MEASURED_LOG_COUNT and block_count >= 8:
            # The end of a response says most about the next one.
            block_count //= 2
            log_count -= int(blocks.searchsorted(last_block - block_count, "right"))
        # A few logs say little, so earlier responses count too, unless the density has clearly changed.
        expected_count = (self.density or 0.0) * block_count
        decay = SMOOTHING_LOG_COUNT / (SMOOTHING_LOG_COUNT + 4 * max(log_count, expected_count)) / 2
        self._log_sum = decay * self._log_sum + log_count
        self._block_sum = decay * self._block_sum + block_count
        self.density = (self._log_sum + 0.1) / self._block_sum
        self.has_measured = True

    def _extend_history(self, blocks: NDArray[np.int64], first_block: int, last_block: int) -> None:
        history = self._history
        if not self.has_measured or not self._history_start <= first_block <= history.next_block:
            self._history_start = first_block
        elif len(history.blocks) > HISTORY_LOG_COUNT:
            self._history_start = min(first_block, int(history.blocks[-HISTORY_LOG_COUNT]))
        history.blocks = history.blocks[: history.blocks.searchsorted(first_block)]
        history.extend(blocks, last_block + 1, self._history_start)

    def _follow_sibling(self, first_block: int, log_count: float) -> float | None:
        """Return the blocks that hold `log_count` logs, judging by the sibling that is furthest ahead."""
        leader = max(self._siblings, key=lambda sibling: sibling._history.next_block, default=self)
        own, ahead = self._history, leader._history
        if ahead.next_block <= max(own.next_block, first_block) or not leader.density:
            return None
        shared_range = max(self._history_start, leader._history_start), own.next_block - 1
        own_count, leader_count = own.count_logs(*shared_range), ahead.count_logs(*shared_range)
        if min(own_count, leader_count) < MIN_MEASURED_LOG_COUNT:
            return None
        end = int(ahead.blocks.searchsorted(first_block) + log_count * leader_count / own_count)
        if end < len(ahead.blocks):
            return int(ahead.blocks[end]) - first_block
        return ahead.next_block - first_block + (end - len(ahead.blocks)) / leader.density

    def _get_pilot_count(self, max_log_count: float) -> int | None:
        pilot_count = int(get_best_fill(self._errors.with_pilot) * max_log_count / self._pilot_ratio)
        return pilot_count if pilot_count >= MIN_PILOT_LOG_COUNT else None


def get_best_fill(error: float) -> float:
    """Return the share of the cap at which one more percent of logs adds one more percent of refusals."""
    error = min(max(error, 0.005), MAX_PLANNED_ERROR)
    return min(MAX_FILL, math.exp(-_get_z_score(error) * error))


@lru_cache(maxsize=256)  # The planner asks about the same few errors for each plan that it compares.
def estimate_call_ratio(error: float) -> float:
    """Estimate the calls, refused ones included, per full response's worth of logs."""
    refusal_share = math.erfc(-math.log(get_best_fill(error)) / max(error, 0.005) / math.sqrt(2)) / 2
    return (1 + refusal_share) / get_best_fill(error)


def _get_z_score(error: float) -> float:
    return math.sqrt(-2 * math.log(error * math.sqrt(2 * math.pi)))


def _update_error(error: float, ratio: float) -> float:
    deviation = math.sqrt(math.pi / 2) * min(abs(math.log(ratio)), 4 * error + 0.1)
    return error + ERROR_WEIGHT * (deviation - error)
