"""How events are spread over a chain's history: growth, epochs, bursts and replayed series."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.settings import ChainSettings, SimulatorError

WINDOW_COUNT = 1024
BURST_SIGMA = 1.2
"""Of the logarithms of a burst's length and of its density."""
MAX_BURST_EVENTS_PER_BLOCK = 300


class StepFunction(NamedTuple):
    """`values[i]` holds from block `boundaries[i]` to the next boundary. Outside them the value is 0."""

    boundaries: NDArray[np.int64]
    values: NDArray[Any]

    def evaluate(self, blocks: NDArray[np.int64]) -> NDArray[Any]:
        return np.pad(self.values, 1)[np.searchsorted(self.boundaries, blocks, side="right")]


ZERO_FUNCTION = StepFunction(np.zeros(1, np.int64), np.zeros(0, np.int64))


def _draw_growth(random: np.random.Generator, start: int, stop: int, ratio: float) -> StepFunction:
    """Relative densities from 1 to `ratio`: growth, with long and short swings."""
    window_count = min(WINDOW_COUNT, stop - start)
    positions = np.linspace(0, 1, window_count)
    level = 2 * positions
    for knot_count, amplitude in ((7, 1.0), (40, 0.6), (300, 0.3)):
        level += amplitude * np.interp(positions, np.linspace(0, 1, knot_count), random.random(knot_count))
    densities = ratio ** ((level - level.min()) / (np.ptp(level) or 1))
    # Rounding hides differences in the last bit between the vector units of different machines.
    return StepFunction(
        start + np.arange(window_count + 1) * (stop - start) // window_count, densities.round(3)
    )


def _draw_epochs(random: np.random.Generator, start: int, stop: int, settings: ChainSettings) -> StepFunction:
    boundaries = np.union1d([start, stop], random.integers(start, stop, settings.epoch_count - 1))
    levels = np.maximum(random.lognormal(0, settings.epoch_sigma, len(boundaries) - 1).round(4), 1e-4)
    empty_count = int(settings.empty_epoch_share * len(levels))
    levels[random.permutation(len(levels))[:empty_count]] = settings.empty_epoch_level
    return StepFunction(boundaries, levels)


def draw_densities(
    random: np.random.Generator, start: int, stop: int, settings: ChainSettings
) -> StepFunction:
    """The relative density, from block `start` to before `stop`, of the events that all pools share."""
    growth = _draw_growth(random, start, stop, settings.density_ratio)
    if not settings.epoch_count:
        return growth
    epochs = _draw_epochs(random, start, stop, settings)
    boundaries = np.union1d(growth.boundaries, epochs.boundaries)
    return StepFunction(boundaries, growth.evaluate(boundaries[:-1]) * epochs.evaluate(boundaries[:-1]))


def draw_blocks(random: np.random.Generator, densities: StepFunction, count: int) -> NDArray[np.int64]:
    """Blocks that are more likely where the density is high, by its square root."""
    cumulative = np.concatenate([[0], np.cumsum(np.sqrt(densities.values) * np.diff(densities.boundaries))])
    return np.array(
        np.interp(random.random(count) * cumulative[-1], cumulative, densities.boundaries), np.int64
    )


def draw_bursts(
    random: np.random.Generator, densities: StepFunction, settings: ChainSettings, event_count: float
) -> StepFunction:
    """The events per block of bursts that do not overlap, and have about `event_count` events together."""
    if not event_count:
        return ZERO_FUNCTION
    starts = np.unique(draw_blocks(random, densities, settings.burst_count))
    lengths = 1 + (settings.burst_blocks * random.lognormal(0, BURST_SIGMA, len(starts))).astype(np.int64)
    lengths = np.minimum(lengths, np.diff(starts, append=densities.boundaries[-1]))
    levels = random.lognormal(0, BURST_SIGMA, len(starts)).round(4)
    values = np.zeros(2 * len(starts) - 1)
    values[::2] = np.minimum(levels * event_count / (levels * lengths).sum(), MAX_BURST_EVENTS_PER_BLOCK)
    return StepFunction(np.column_stack([starts, starts + lengths]).ravel(), values)


def read_density_series(path: str) -> NDArray[np.int64]:
    """The log count of each block, from the first to the last of a CSV file, which may be gzipped."""
    try:
        blocks, counts = np.loadtxt(path, np.int64, delimiter=",", skiprows=1, ndmin=2, unpack=True)
        if counts.min() < 0:
            raise ValueError(f"the count {counts.min()} is negative")
    except (OSError, EOFError, ValueError) as error:
        raise SimulatorError(
            f"Cannot read chain.density_file {path!r}, expected a CSV file of block_number,count: {error}"
        ) from None
    return np.bincount(blocks - blocks.min(), counts).astype(np.int64)


def replay_density_series(start: int, stop: int, settings: ChainSettings) -> StepFunction:
    """The events of each block from `start` to before `stop`. The series repeats, or is cut."""
    if settings.density_file is None or start >= stop:
        return ZERO_FUNCTION
    counts = np.resize(read_density_series(settings.density_file), stop - start) * settings.density_multiplier
    offsets = np.flatnonzero(np.diff(counts, prepend=-1))
    return StepFunction(np.append(start + offsets, stop), counts[offsets])
