"""Predicts how many blocks fill a response of one filter. No I/O and no clock.

The last response predicts the next one badly where activity comes in bursts. So a task's logs are divided
into filter *partitions*, and the one that is furthest behind asks next. Its own recent density is one
predictor of its logs, and each partition that is ahead is another. They are weighted by their past errors,
and the range aims as high as pays under those errors. See journal/range-sizing.md.
"""

import math
from dataclasses import dataclass
from heapq import nlargest

import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

from chainfill.ingest.sources.get_logs import forecast_kernels as kernels
from chainfill.ingest.sources.get_logs.forecast_kernels import Floats

MIN_DENSITY = 1e-9
MAX_PREDICTOR_COUNT = 8
KNOTS_PER_RESPONSE = 128
RESIDUAL_COUNT = 96
ERROR_WEIGHT = 0.1
RATIO_DECAY = 0.85
PRIOR_LOG_COUNT = 10
"""A few logs say little, so what was known before counts as this many."""
FILL_WITHOUT_HINT = 0.6
"""Of the response after a refusal."""

_WIDTH_FACTORS = np.geomspace(1 / 256, 64, 57)
_REFINEMENT = np.linspace(0, 1, 24)


class ForecastErrors(Struct):
    """The filters of a task update one instance."""

    residuals: list[float] = field(default_factory=lambda: [-1.5, -0.6, 0.0, 0.6, 1.5, 2.5])
    """The last values of ln(actual / predicted log count), each divided by the error that was expected."""
    extrapolation_error: float = 0.2
    has_hints: bool = False
    """The last refusal for too many results suggested a range."""

    def choose_fill(self, error: float) -> float:
        """Return the share of the result cap that gives the most logs per call."""
        ratios = np.exp(error * np.array(self.residuals))
        return kernels.find_best_fill(ratios, 1.0 if self.has_hints else FILL_WITHOUT_HINT)


@dataclass
class _Relation:
    """How the logs of one partition have followed those of another in the same blocks."""

    own_count: float
    other_count: float
    error: float


class DensityForecast:
    def __init__(
        self,
        partitions: list["DensityForecast"],
        errors: ForecastErrors,
        first_block: int,
        density: float | None,
        share: float,
        share_error: float,
    ) -> None:
        """The filter joins `partitions`, and is expected to get `share` of their `density` logs per block."""
        partitions.append(self)
        self.density = density and density * share
        """The logs per block that are expected after the last response."""
        self.has_measured = False
        self._partitions = partitions
        self._errors = errors
        self._share = share
        self._share_error = share_error
        self._relations: dict[DensityForecast, _Relation] = {}
        self._next_block = first_block
        self._blocks = np.array([float(first_block)])
        self._totals = np.zeros(1)
        """The logs below each of `_blocks`."""

    def choose_block_count(self, first_block: int, max_log_count: float, is_cap: bool = True) -> float | None:
        """Return the blocks to ask for, or None without any estimate. With `is_cap`, more are refused."""
        leaders = self._list_leaders(first_block)
        density = self.density or next((other.density for other in leaders), None)
        if density is None:
            return None
        scale = max([max_log_count / density, *(other._next_block - first_block for other in leaders[:1])])
        widths = scale * _WIDTH_FACTORS
        counts, errors = self._predict_counts(leaders, first_block, widths)
        log_count = max_log_count
        if is_cap:
            log_count *= self._errors.choose_fill(float(np.interp(0.9 * max_log_count, counts, errors)))
        if leaders and 0 < (index := int(counts.searchsorted(log_count))) < len(counts):
            widths = widths[index - 1] + (widths[index] - widths[index - 1]) * _REFINEMENT
            counts = self._predict_counts(leaders, first_block, widths)[0]
        if log_count < counts.item(0):
            return log_count / counts.item(0) * widths.item(0)
        return float(np.interp(log_count, counts, widths))

    def record_logs(self, blocks: NDArray[np.int64], first_block: int, last_block: int) -> None:
        """`blocks` has the sorted block numbers of all logs from `first_block` through `last_block`."""
        if self._next_block <= last_block:
            first_block = max(first_block, self._next_block)
            blocks = blocks[blocks.searchsorted(first_block) :]
            self._update_errors(blocks, first_block, last_block + 1)
            self._add_knots(blocks, last_block + 1)
        # The later logs say more about the next blocks, unless they are few.
        skipped_count = len(blocks) // 3 if len(blocks) > 10 * PRIOR_LOG_COUNT else 0
        start_block = blocks.item(skipped_count) if skipped_count else first_block
        log_count = len(blocks) - int(blocks.searchsorted(start_block))
        self.density, self.has_measured = (log_count + 0.5) / (last_block + 1 - start_block), True

    def _list_leaders(self, first_block: int) -> list["DensityForecast"]:
        leaders = (
            other for other in self._partitions if other._next_block > first_block and other is not self
        )
        return nlargest(MAX_PREDICTOR_COUNT, leaders, key=lambda other: other._next_block)

    def _get_relation(self, other: "DensityForecast") -> _Relation:
        if other not in self._relations:
            other_count = PRIOR_LOG_COUNT * other._share / self._share
            self._relations[other] = _Relation(PRIOR_LOG_COUNT, other_count, 2 * self._share_error)
        return self._relations[other]

    def _predict_counts(
        self, leaders: list["DensityForecast"], first_block: int, widths: Floats
    ) -> tuple[Floats, Floats]:
        """Return the logs in ranges of ascending `widths`, and the expected errors of their logarithms."""
        error, sums = self._errors.extrapolation_error, np.zeros((kernels.SUM_COUNT, len(widths)))

        def add_predictor(source: "DensityForecast", known_width: int, *ratio_and_errors: float) -> None:
            numbers = first_block, known_width, source.density or 0, *ratio_and_errors
            kernels.add_predictor(sums, widths, source._blocks, source._totals, *map(float, numbers))

        # Until a response has arrived, the density comes from other blocks.
        add_predictor(self, 0, 1, 0, error + 0.3 * (not self.has_measured))
        for other in leaders:
            relation = self._get_relation(other)
            add_predictor(
                other,
                other._next_block - first_block,
                relation.own_count / relation.other_count,
                relation.error,
                error,
            )
        kernels.combine_predictors(sums)
        return sums[0], sums[1]

    def _update_errors(self, blocks: NDArray[np.int64], first_block: int, next_block: int) -> None:
        leaders, errors = self._list_leaders(first_block), self._errors
        widths = np.array([float(next_block - first_block)])
        if self.has_measured and self.density is not None:
            [count], [error] = self._predict_counts(leaders, first_block, widths)
            if max(count, len(blocks)) > 10 * PRIOR_LOG_COUNT:
                errors.residuals = [
                    *errors.residuals[1 - RESIDUAL_COUNT :],
                    float(_compare_counts(len(blocks), count) / error),
                ]
                residual = _compare_counts(len(blocks), self.density * widths[0])
                errors.extrapolation_error += ERROR_WEIGHT * (abs(residual) - errors.extrapolation_error)
        for other in leaders:
            relation = self._get_relation(other)
            own_count = int(blocks.searchsorted(other._next_block))
            other_count = kernels.count_logs(other._blocks, other._totals, float(first_block), widths.item())
            residual = _compare_counts(own_count, relation.own_count / relation.other_count * other_count)
            if self.has_measured:
                relation.error += ERROR_WEIGHT * (abs(residual) - relation.error)
            relation.own_count = RATIO_DECAY * relation.own_count + own_count + 1
            relation.other_count = (
                RATIO_DECAY * relation.other_count + other_count + other._share / self._share
            )

    def _add_knots(self, blocks: NDArray[np.int64], next_block: int) -> None:
        start = max(
            0, int(self._blocks.searchsorted(min(other._next_block for other in self._partitions))) - 1
        )
        count = len(self._blocks) - start
        knots, totals = np.empty((2, count + KNOTS_PER_RESPONSE + 3))
        knots[:count], totals[:count] = self._blocks[start:], self._totals[start:]
        stride = len(blocks) // KNOTS_PER_RESPONSE + 1
        count = kernels.append_knots(knots, totals, count, blocks, stride, int(next_block))
        self._blocks, self._totals, self._next_block = knots[:count], totals[:count], next_block


def _compare_counts(actual: float, predicted: float) -> float:
    return min(max(math.log((actual + PRIOR_LOG_COUNT) / (predicted + PRIOR_LOG_COUNT)), -1.0), 1.0)
