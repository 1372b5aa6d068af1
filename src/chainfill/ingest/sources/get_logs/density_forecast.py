"""Predicts how many blocks fill a response of one filter. No I/O and no clock.

The last response predicts the next one badly where activity comes in bursts. So a task's logs are divided
into filter *partitions*. A filter's own recent density is one predictor of its logs, and the partitions that
are ahead are others. They are weighted by their past errors, and the range aims as high as pays under those
errors. A burst raises the events of one source only, so logs are counted by *topic class*.
See journal/range-sizing.md.
"""

import math
from array import array
from bisect import bisect_left
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from heapq import nlargest

import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.model.matching.topic_classes import TopicClassifier
from chainfill.runtime.jit import kernel

MIN_DENSITY = 1e-9
MAX_PREDICTOR_COUNT = 8
SAMPLES_PER_CLASS = 256
"""Of the logs in one response."""
RESIDUAL_COUNT = 96
ERROR_WEIGHT, UNTIERED_ERROR_WEIGHT = 0.1, 0.02
RATIO_DECAY = 0.85
PRIOR_LOG_COUNT = 10
"""A few logs say little, so what was known before counts as this many."""
FILL_WITHOUT_HINT = 0.6
"""Of the response after a refusal."""

_Predictor = Callable[[float], tuple[float, float]]
"""Maps a block count to the log count and the expected error of its logarithm."""


class ForecastErrors(Struct):
    """The filters of a task update one instance."""

    residuals: list[float] = field(default_factory=lambda: [-1.5, -0.6, 0.0, 0.6, 1.5, 2.5])
    """The last values of ln(actual / predicted log count), each divided by the error that was expected."""
    extrapolation_error: float = 0.2
    untiered_error: float = 0.1
    """The mean absolute value of that logarithm, for the filters without a lower tier."""
    has_hints: bool = False
    """The last refusal for too many results suggested a range."""

    def choose_fill(self, error: float) -> float:
        """Return the share of the result cap that gives the most logs per call."""
        ratios = np.exp(error * np.array(self.residuals))
        return _find_best_fill(ratios, 1.0 if self.has_hints else FILL_WITHOUT_HINT)


@dataclass(frozen=True, slots=True)
class TopicClass:
    """The topics of one filter that belong to one source."""

    topics: tuple[bytes, ...] | None
    """None for all logs of the filter."""
    share: float
    """Of the logs of all partitions."""


class _LogCurve:
    """A sample of the block numbers of one topic class."""

    def __init__(self) -> None:
        self.blocks = array("q")
        self.totals = array("q", [0])
        """The log count below each of `blocks`, and that of all."""

    def count_logs(self, start: float, stop: float) -> int:
        return self.totals[bisect_left(self.blocks, stop)] - self.totals[bisect_left(self.blocks, start)]

    def append_blocks(self, blocks: NDArray[np.int64], lowest_block: int) -> None:
        """Also drop the samples below `lowest_block`."""
        start = bisect_left(self.blocks, lowest_block)
        del self.blocks[:start], self.totals[:start]
        stride, total = len(blocks) // SAMPLES_PER_CLASS + 1, self.totals[-1]
        samples = blocks[stride // 2 :: stride]
        self.blocks.frombytes(samples.tobytes())
        self.totals.frombytes(np.arange(total + stride, total + stride * len(samples) + 1, stride).tobytes())


class _Reference:
    """Partitions whose summed logs predict those of a filter. The lists are by topic class."""

    def __init__(self, members: Sequence["DensityForecast"], error: float) -> None:
        self.members = members
        self.shares = [
            sum(item.share for item in items) for items in zip(*(m.classes for m in members), strict=True)
        ]
        self.counts = [0.0] * len(self.shares)
        self.own_counts = list(self.counts)
        """The filter's recent logs in the blocks of `counts`."""
        self.error = error

    @property
    def next_block(self) -> int:
        return min(member.next_block for member in self.members)

    @property
    def density(self) -> float:
        return sum(member.density or 0.0 for member in self.members)

    def count_logs(self, start: int, stop: int) -> list[int]:
        classes = zip(*(member.curves for member in self.members), strict=True)
        return [sum(curve.count_logs(start, stop) for curve in curves) for curves in classes]


class DensityForecast:
    def __init__(
        self,
        partitions: list["DensityForecast"],
        errors: ForecastErrors,
        first_block: int,
        density: float | None,
        classes: Sequence[TopicClass],
        share_error: float,
    ) -> None:
        """The filter joins `partitions`, which have `density` logs per block and equally many `classes`."""
        partitions.append(self)
        self._share = sum(topic_class.share for topic_class in classes)
        self.density = density and density * self._share
        """The logs per block that are expected after the last response."""
        self.has_measured = False
        self.next_block = first_block
        self._partitions = partitions
        self._errors = errors
        self.classes = classes
        self._classifier = TopicClassifier([topic_class.topics for topic_class in classes])
        self.curves = [_LogCurve() for _ in classes]
        self._share_error = share_error
        self._references: list[_Reference] = []
        self._has_lower_tier = False

    def add_siblings(self, siblings: Sequence["DensityForecast"]) -> None:
        """Each of `siblings` has the same topics for other addresses."""
        self._references += (
            _Reference([other], 2 * self._share_error) for other in siblings if other is not self
        )

    def add_lower_tiers(self, tiers: Sequence["DensityForecast"]) -> None:
        """`tiers` have rarer topics for the same addresses. The first is the furthest ahead."""
        self._has_lower_tier = True
        self._references += (_Reference(tiers[:count], 2 * self._share_error) for count in {1, len(tiers)})

    def choose_block_count(self, first_block: int, max_log_count: float, is_cap: bool = True) -> float | None:
        """Return the blocks to ask for, or None without any estimate. With `is_cap`, more are refused."""
        leaders = self._list_leaders(first_block)
        density = self.density or next((other.density for other in leaders if other.density), None)
        if density is None:
            return None
        predict_count = self._build_predictor(leaders, first_block)
        block_count = _solve_block_count(predict_count, 0.9 * max_log_count, max_log_count / density, 3)
        fill = self._errors.choose_fill(predict_count(block_count)[1]) if is_cap else 1
        return _solve_block_count(predict_count, fill * max_log_count, block_count, 8)

    def count_known_logs(self, first_block: int) -> int:
        return sum(curve.count_logs(first_block, math.inf) for curve in self.curves)

    def predict_covered_logs(self, stop_block: int) -> float:
        """Return how many logs this filter has below `stop_block`, as far as its lower tiers show."""
        reference = max(self._references, key=lambda reference: len(reference.members))
        return self._scale_logs(reference, self.next_block, stop_block)

    def record_logs(self, logs: LogBatch, first_block: int, last_block: int) -> None:
        """`logs` are sorted, and all that the filter has from `first_block` through `last_block`."""
        blocks = logs.block_number
        if self.next_block <= last_block:
            first_block = max(first_block, self.next_block)
            start = int(blocks.searchsorted(first_block))
            blocks = blocks[start:]
            lowest_block = min(other.next_block for other in self._partitions)
            parts = self._classifier.list_blocks(logs, start)
            for part, curve in zip(parts, self.curves, strict=True):
                curve.append_blocks(part, lowest_block)
            self._update_errors(len(blocks), first_block, last_block + 1)
            self.next_block = last_block + 1
        # The later logs say more about the next blocks, unless they are few.
        skipped_count = len(blocks) // 3 if len(blocks) > 10 * PRIOR_LOG_COUNT else 0
        start_block = blocks.item(skipped_count) if skipped_count else first_block
        log_count = len(blocks) - int(blocks.searchsorted(start_block))
        self.density, self.has_measured = (log_count + 0.5) / (last_block + 1 - start_block), True

    def _list_leaders(self, first_block: int) -> list[_Reference]:
        leaders = [reference for reference in self._references if reference.next_block > first_block]
        return nlargest(MAX_PREDICTOR_COUNT, leaders, key=lambda reference: reference.next_block)

    def _list_ratios(self, reference: _Reference) -> list[float]:
        """Return the logs of this filter per log of `reference`, by topic class."""
        entries = zip(self.classes, reference.shares, reference.own_counts, reference.counts, strict=True)
        return [
            (own_count + PRIOR_LOG_COUNT * own.share / (own.share + share))
            / (other_count + PRIOR_LOG_COUNT * share / (own.share + share))
            if share
            else 0.0
            for own, share, own_count, other_count in entries
        ]

    def _scale_logs(self, reference: _Reference, start: int, stop: int) -> float:
        entries = zip(self._list_ratios(reference), reference.count_logs(start, stop), strict=True)
        return sum(ratio * count for ratio, count in entries)

    def _build_predictor(self, leaders: list[_Reference], first_block: int) -> _Predictor:
        variance = self._errors.extrapolation_error**2 + 1e-6
        # Until a response has arrived, the density comes from other blocks.
        own_precision, own_density = 1 / (variance + 0.2 * (not self.has_measured)), self.density or 0.0
        predictors = []
        for reference in leaders:
            ratios = self._list_ratios(reference)
            terms = [
                (ratio, curve.blocks, curve.totals, curve.totals[bisect_left(curve.blocks, first_block)])
                for member in reference.members
                for ratio, curve in zip(ratios, member.curves, strict=True)
                if ratio and curve.blocks
            ]
            total_ratio = (sum(reference.own_counts) + PRIOR_LOG_COUNT * self._share) / (
                sum(reference.counts) + PRIOR_LOG_COUNT * sum(reference.shares)
            )
            density = total_ratio * reference.density
            predictors.append((terms, reference.next_block - first_block, density, reference.error**2 + 1e-6))

        def predict_count(block_count: float) -> tuple[float, float]:
            total_precision = max_precision = own_precision
            total_weight = own_precision * own_precision
            total_count = total_weight * own_density * block_count
            for terms, known_count, density, known_variance in predictors:
                unknown_share = 1 - known_count / block_count if block_count > known_count else 0.0
                count = density * unknown_share * block_count
                for ratio, blocks, totals, first_total in terms:
                    count += ratio * (
                        totals[bisect_left(blocks, first_block + int(block_count))] - first_total
                    )
                precision = 1 / ((1 - unknown_share) * known_variance + unknown_share**2 * variance)
                total_count += count * precision * precision
                total_weight += precision * precision
                total_precision += precision
                max_precision = precision if precision > max_precision else max_precision
            # The errors are partly common, so the result's lies between the best and the pooled one.
            return total_count / total_weight, (max_precision * total_precision) ** -0.25

        return predict_count

    def _update_errors(self, log_count: int, first_block: int, next_block: int) -> None:
        leaders, errors = self._list_leaders(first_block), self._errors
        if self.has_measured and self.density is not None:
            count, error = self._build_predictor(leaders, first_block)(next_block - first_block)
            if max(count, log_count) > 10 * PRIOR_LOG_COUNT:
                residual = _compare_counts(log_count, count)
                errors.residuals = [*errors.residuals[1 - RESIDUAL_COUNT :], residual / error]
                if not self._has_lower_tier:
                    errors.untiered_error += UNTIERED_ERROR_WEIGHT * (abs(residual) - errors.untiered_error)
                residual = _compare_counts(log_count, self.density * (next_block - first_block))
                errors.extrapolation_error += ERROR_WEIGHT * (abs(residual) - errors.extrapolation_error)
        for reference in leaders:
            stop = min(next_block, reference.next_block)
            own_counts = [curve.count_logs(first_block, stop) for curve in self.curves]
            if self.has_measured:
                residual = _compare_counts(sum(own_counts), self._scale_logs(reference, first_block, stop))
                reference.error += ERROR_WEIGHT * (abs(residual) - reference.error)
            for index, count in enumerate(reference.count_logs(first_block, stop)):
                reference.own_counts[index] = RATIO_DECAY * reference.own_counts[index] + own_counts[index]
                reference.counts[index] = RATIO_DECAY * reference.counts[index] + count


def _solve_block_count(predict_count: _Predictor, log_count: float, guess: float, step_count: int) -> float:
    """Return a block count with fewer than `log_count` logs, to a relative precision of 2**-step_count."""
    lower = guess
    while lower > 1 and predict_count(lower)[0] >= log_count:
        lower /= 2
    while guess <= lower < 1 / MIN_DENSITY and predict_count(2 * lower)[0] < log_count:
        lower *= 2
    step = lower
    for _ in range(step_count):
        step /= 2
        lower += step * (predict_count(lower + step)[0] < log_count)
    return lower


def _compare_counts(actual: float, predicted: float) -> float:
    return min(max(math.log((actual + PRIOR_LOG_COUNT) / (predicted + PRIOR_LOG_COUNT)), -1.0), 1.0)


@kernel
def _find_best_fill(ratios: NDArray[np.float64], fill_after_refusal: float) -> float:
    """`ratios` has samples of the actual log count divided by the predicted one."""
    best_fill = best_yield = 0.0
    for percent in range(40, 100):
        total, call_count = 0.0, len(ratios)
        for index in range(len(ratios)):
            fill = percent / 100 * ratios[index]
            total += fill_after_refusal if fill > 1 else fill
            call_count += fill > 1
        if total / call_count > best_yield:
            best_fill, best_yield = percent / 100, total / call_count
    return best_fill
