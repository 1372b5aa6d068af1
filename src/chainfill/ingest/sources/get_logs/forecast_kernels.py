"""The arithmetic of `density_forecast`. As NumPy calls on short arrays it took 8% of a worker's CPU time."""

import math

import numpy as np
from numpy.typing import NDArray

from chainfill.runtime.jit import kernel, subroutine

Floats = NDArray[np.float64]

SUM_COUNT = 4
_WEIGHTED_COUNT, _WEIGHT, _PRECISION, _MAX_PRECISION = range(SUM_COUNT)


@subroutine
def _count_lower(values: NDArray[np.float64 | np.int64], limit: float) -> int:
    start, stop = 0, len(values)
    while start < stop:
        middle = start + stop >> 1
        start, stop = (middle + 1, stop) if values[middle] < limit else (start, middle)
    return start


@subroutine
def _interpolate(position: float, positions: Floats, values: Floats) -> float:
    index = _count_lower(positions, position)
    if index == 0 or index == len(positions):
        return float(values[min(index, len(positions) - 1)])
    share = (position - positions[index - 1]) / (positions[index] - positions[index - 1])
    return float(values[index - 1] + share * (values[index] - values[index - 1]))


@kernel
def count_logs(blocks: Floats, totals: Floats, first_block: float, width: float) -> float:
    """`totals` has the logs below each of `blocks`."""
    return _interpolate(first_block + width, blocks, totals) - _interpolate(first_block, blocks, totals)


@kernel
def add_predictor(
    sums: Floats,
    widths: Floats,
    blocks: Floats,
    totals: Floats,
    first_block: float,
    known_width: float,
    density: float,
    ratio: float,
    known_error: float,
    extrapolation_error: float,
) -> None:
    """Add `ratio` times the logs that `totals` has in `known_width` blocks, and `density` beyond them."""
    first_total = _interpolate(first_block, blocks, totals)
    for index in range(len(widths)):
        extrapolated = max(0.0, widths[index] - known_width)
        known_count = (
            _interpolate(first_block + min(widths[index], known_width), blocks, totals) - first_total
        )
        share = extrapolated / widths[index]
        error = share * extrapolation_error
        precision = 1 / ((1 - share) * known_error * known_error + error * error + 1e-6)
        sums[_WEIGHTED_COUNT, index] += ratio * (known_count + density * extrapolated) * precision * precision
        sums[_WEIGHT, index] += precision * precision
        sums[_PRECISION, index] += precision
        sums[_MAX_PRECISION, index] = max(sums[_MAX_PRECISION, index], precision)


@kernel
def combine_predictors(sums: Floats) -> None:
    """Replace the first two rows of `sums` with ascending log counts, and the errors of their logarithms."""
    count = 0.0
    for index in range(sums.shape[1]):
        count = max(count, sums[_WEIGHTED_COUNT, index] / sums[_WEIGHT, index])
        sums[0, index] = count
        # The predictors' errors are partly common, so theirs lies between the best one's and the pooled one.
        sums[1, index] = 1 / math.sqrt(math.sqrt(sums[_MAX_PRECISION, index] * sums[_PRECISION, index]))


@kernel
def find_best_fill(ratios: Floats, fill_after_refusal: float) -> float:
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


@kernel
def append_knots(
    knots: Floats, totals: Floats, count: int, blocks: NDArray[np.int64], stride: int, next_block: int
) -> int:
    """Extend `count` knots by both ends of `blocks` and every `stride`th. Return the new count."""
    first_count, first_total = count, totals[count - 1]
    for row in range(-stride if len(blocks) else stride, len(blocks) + 2 * stride, stride):
        if row >= len(blocks) + stride:
            knot = next_block
        else:
            knot = blocks[0] if row < 0 else blocks[min(row, len(blocks) - 1)] + 1
        if count == first_count or knot > knots[count - 1]:
            knots[count], totals[count] = knot, first_total + _count_lower(blocks, knot)
            count += 1
    return count
