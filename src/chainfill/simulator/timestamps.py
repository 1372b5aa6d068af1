"""Block timestamps. They are independent of the wall clock, so that a seed always has the same digest."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.primitives import inline_kernel
from chainfill.simulator.settings import ChainSettings

GENESIS_TIMESTAMP = 1_700_000_000
RANDOM_PERIOD_BITS = 20


class Schedule(NamedTuple):
    """Intervals between blocks, which repeat after `2 ** period_bits` blocks."""

    period_bits: int
    offsets_ms: NDArray[np.int64]
    """From the period's start to each of its blocks, then to the next period."""
    odd_branch_seconds: int = 0


DEFAULT_SCHEDULE = Schedule(0, np.array([0, ChainSettings().slot_ms]), odd_branch_seconds=1)


def build_schedule(seed: int, settings: ChainSettings) -> Schedule:
    random, count = np.random.default_rng(seed), 1 << RANDOM_PERIOD_BITS
    match settings.timestamp_schedule:
        case "slots":
            intervals = settings.slot_ms * random.geometric(1 - settings.missed_slot_share, count)
        case "irregular":
            intervals = random.exponential(settings.slot_ms, count).astype(np.int64)
        case name:
            return Schedule(0, np.array([0, settings.slot_ms]), int(name == "by_branch"))
    return Schedule(RANDOM_PERIOD_BITS, np.concatenate([[0], intervals.cumsum()]))


def compute_timestamp(schedule: Schedule, branch: int, block: int) -> int:
    period_index = block >> schedule.period_bits
    offset_ms = schedule.offsets_ms[block - (period_index << schedule.period_bits)]
    seconds = int(period_index * schedule.offsets_ms[-1] + offset_ms) // 1000
    return GENESIS_TIMESTAMP + seconds + schedule.odd_branch_seconds * (branch & 1)


compute_timestamp_in_kernel = inline_kernel(compute_timestamp)
"""Python calls the plain function: dispatching on a named tuple would add a quarter to a header's cost."""
