"""The protocol rules that determine timestamps, and the choice of headers to fetch. No I/O.

Every rule is a minimum time between blocks. So a header is a lower bound for all later timestamps and an
upper bound for all earlier ones. A timestamp is derived only where its two bounds are equal.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from chainfill.model.logs.block_timestamps import BlockTimestamps, Integers
from chainfill.runtime.errors import ChainfillError
from chainfill.storage.timestamp_reader import ORDER_MARGIN_BLOCKS, select_neighbors

MS_PER_SECOND = 1000
INTERPOLATION_STEPS = 4
"""They suffice where block times are random. Later steps also bisect, which ends on any chain."""


class Era(NamedTuple):
    start_time: int
    slot_ms: int
    """The minimum time between two blocks. A timestamp is the block's time, rounded down to seconds."""


ERAS_BY_CHAIN_ID: dict[int, tuple[Era, ...]] = {
    1: (Era(1_663_286_400, 12_000),),  # Ethereum, from the day after its merge
    10: (Era(1_686_096_000, 2000),),  # OP Mainnet, from the day after Bedrock
    100: (Era(1_670_544_000, 5000),),  # Gnosis, from the day after its merge
    8453: (Era(1_686_789_347, 2000), Era(1_793_901_600, 200)),  # Base
    42161: (Era(1_661_990_400, 0),),  # Arbitrum One, from the day after Nitro
}


class RuleViolationError(ChainfillError):
    """Two headers are closer in time than the chain's rule allows."""


def _find_era_indexes(eras: Sequence[Era], timestamps: Integers) -> Integers:
    """Return -1 for a time before the first era."""
    return np.searchsorted([era.start_time for era in eras], timestamps, "right") - 1


def get_slot_ms(eras: Sequence[Era], timestamp: int) -> int:
    return next((era.slot_ms for era in reversed(eras) if era.start_time <= timestamp), 0)


def derive_timestamps(eras: Sequence[Era], known: BlockTimestamps, blocks: Integers) -> Integers:
    """Return the timestamps of `blocks` that `known` determines, and `UNKNOWN_TIMESTAMP` for the others."""
    timestamps = known.get_timestamps(blocks)
    era_indexes = _find_era_indexes(eras, known.timestamps)
    if len(indexes := np.flatnonzero(np.diff(era_indexes) < 0)):
        raise RuleViolationError(f"block {known.blocks[indexes[0]]} has a higher timestamp than a later one")
    for index, era in enumerate(eras):
        numbers, seconds = (column[era_indexes == index] for column in known)
        if len(numbers):
            # The time of a block, less the slots of all blocks before it, never decreases.
            offsets = seconds * MS_PER_SECOND - numbers * era.slot_ms
            lower_offsets = np.maximum.accumulate(offsets)
            upper_offsets = np.minimum.accumulate(offsets[::-1])[::-1] + MS_PER_SECOND - 1
            if len(violations := numbers[lower_offsets > upper_offsets]):
                raise RuleViolationError(f"blocks after {violations[0]} are less than {era.slot_ms} ms apart")
            rows = np.flatnonzero((blocks >= numbers[0]) & (blocks < numbers[-1]))
            right, slots_ms = numbers.searchsorted(blocks[rows], "right"), blocks[rows] * era.slot_ms
            lower = (lower_offsets[right - 1] + slots_ms) // MS_PER_SECOND
            is_determined = lower == (upper_offsets[right] + slots_ms) // MS_PER_SECOND
            timestamps[rows[is_determined]] = lower[is_determined]
    return timestamps


def choose_headers(eras: Sequence[Era], known: BlockTimestamps, blocks: Integers) -> Integers:
    """Return the blocks to fetch next, for the ascending, non-empty `blocks` that are not determined."""
    if not len(known.blocks) or blocks[0] < known.blocks[0] or blocks[-1] > known.blocks[-1]:
        ends = blocks[[0, -1]]
        return np.unique(ends[np.isin(known.blocks.searchsorted(ends), [0, len(known.blocks)])])
    # The blocks of one second at each end give the fraction that the timestamps omit.
    slot_ms = get_slot_ms(eras, int(known.timestamps[-1]))
    end_count = math.ceil(MS_PER_SECOND / slot_ms) if slot_ms else 0
    near_ends: Integers = blocks[
        (blocks < known.blocks[0] + end_count) | (blocks > known.blocks[-1] - end_count)
    ]
    if len(near_ends):
        return near_ends
    gaps = known.blocks.searchsorted(blocks)
    _, starts, counts = np.unique(gaps, return_index=True, return_counts=True)
    has_no_rule = _find_era_indexes(eras, known.timestamps[gaps]) < 0
    return np.union1d(blocks[starts + counts // 2], blocks[has_no_rule])


def choose_search_headers(
    known: BlockTimestamps, unix_time: int, first_block: int, last_block: int, step_index: int
) -> set[int]:
    """Return the blocks to fetch next to locate `unix_time` in a block range, or none if it is located."""
    neighbors = select_neighbors(known, unix_time)
    pairs = list(zip(neighbors.blocks.tolist(), neighbors.timestamps.tolist(), strict=True))
    lower_block, lower_time = pairs[0] if pairs and pairs[0][1] < unix_time else (first_block - 1, None)
    upper_block, upper_time = pairs[-1] if pairs and pairs[-1][1] >= unix_time else (last_block + 1, None)
    first_block, last_block = max(first_block, lower_block + 1), min(last_block, upper_block - 1)
    if last_block - first_block < ORDER_MARGIN_BLOCKS:
        return set()
    if lower_time is None or upper_time is None:
        return {
            first_block if lower_time is None else last_block,
            last_block if upper_time is None else first_block,
        }
    distance = upper_block - lower_block
    estimate = lower_block + distance * (unix_time - lower_time) // (upper_time - lower_time)
    probes = [estimate]
    if step_index > 1:
        # Two headers around the estimate close the range from both sides.
        spread = max(
            math.isqrt(min(estimate - lower_block, upper_block - estimate)), ORDER_MARGIN_BLOCKS // 2
        )
        probes = [estimate - spread, estimate + spread]
    if step_index > INTERPOLATION_STEPS:
        probes.append((first_block + last_block) // 2)
    return {min(max(block, first_block), last_block) for block in probes}
