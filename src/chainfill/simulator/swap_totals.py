"""The ground truth of aggregate queries: the number and the exact volume of swaps, by pool or by day."""

from threading import Lock
from typing import Any

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.catalog import EVENTS, Kind
from chainfill.simulator.chain import Selection, build_contract_mask
from chainfill.simulator.columns import CHUNK_DATA_BYTES, CHUNK_ROWS, allocate_columns, fill_columns
from chainfill.simulator.generator import CONTRACT, EVENT, Rows
from chainfill.simulator.primitives import kernel
from chainfill.simulator.settings import SimulatorError
from chainfill.simulator.timestamps import Schedule
from chainfill.simulator.truth import Scope

SECONDS_PER_DAY = 86_400
_DAY_COUNT = 1 << 16
_V2_SWAP, _V3_SWAP = (
    [(event.kind, event.name) for event in EVENTS].index((kind, "Swap"))
    for kind in (Kind.V2Pair, Kind.V3Pool)
)
_LIMB_COUNT = 8

Totals = NDArray[np.uint64]
"""By group, the sum of each 32-bit limb of the volumes, highest first, and then the number of swaps."""


@kernel
def _add_swaps(seed: int, schedule: Schedule, rows: Rows, pool: int, totals: Totals) -> None:
    """Overwrites `rows`."""
    count = 0
    for index in range(len(rows)):
        if rows[index, EVENT] in (_V2_SWAP, _V3_SWAP) and pool in (-1, rows[index, CONTRACT]):
            for column in range(rows.shape[1]):
                rows[count, column] = rows[index, column]
            count += 1
    logs = allocate_columns(CHUNK_ROWS, CHUNK_DATA_BYTES)
    for start in range(0, count, CHUNK_ROWS):
        chunk = rows[start : min(start + CHUNK_ROWS, count)]
        fill_columns(seed, schedule, chunk, logs)
        for index in range(len(chunk)):
            group = chunk[index, CONTRACT] if pool < 0 else logs.block_timestamp[index] // SECONDS_PER_DAY
            offset, is_signed = logs.data_offsets[index], chunk[index, EVENT] == _V3_SWAP
            is_negative = is_signed and logs.data[offset] >= 128
            for word in range(offset, offset + (32 if is_signed else 96), 64):
                for position in range(32):
                    byte = np.int64(logs.data[word + position]) ^ (255 * is_negative)
                    totals[group, position >> 2] += np.uint64(byte << 8 * (3 - (position & 3)))
            totals[group, _LIMB_COUNT - 1] += np.uint64(is_negative)
            totals[group, _LIMB_COUNT] += np.uint64(1)


def list_swap_totals(scope: Scope, address: str) -> list[dict[str, Any]]:
    """Return the totals of each pool, or with an `address` those of each of its days."""
    chain = scope.view.chain
    if not address:
        return [
            {"address": chain.format_address(pool), "source": Kind(chain.tables.kinds[pool]).name} | totals
            for pool, totals in _compute_totals(scope, None).items()
        ]
    for pool in range(len(chain.tables.kinds)):
        if chain.format_address(pool) == address:
            return [{"day": day} | totals for day, totals in _compute_totals(scope, pool).items()]
    raise SimulatorError(f"Unknown contract {address!r}")


def _compute_totals(scope: Scope, pool: int | None) -> dict[int, dict[str, Any]]:
    """Return the count and the volume by contract, or for one `pool` by day since 1970.

    The volume is `abs(amount0)` in a V3 pool, and `amount0In + amount0Out` in a V2 pair.
    """

    def add_part(part: Scope) -> None:
        part_totals = np.zeros_like(totals)
        for rows in map(
            part.keep_events, part.view.iterate_rows(part.first_block, part.last_block, selection)
        ):
            _add_swaps(chain.seed, chain.schedule, rows, -1 if pool is None else pool, part_totals)
        with lock:
            np.add(totals, part_totals, out=totals)

    chain, lock = scope.view.chain, Lock()
    selection = chain.everything if pool is None else Selection(build_contract_mask(np.array([pool])))
    group_count = len(chain.tables.kinds) if pool is None else _DAY_COUNT
    totals: Totals = np.zeros((group_count, _LIMB_COUNT + 1), np.uint64)
    scope.map_parts(add_part)
    groups = totals[:, _LIMB_COUNT].nonzero()[0]
    return {
        group: {
            "count": count,
            "volume": str(sum(limb << 32 * index for index, limb in enumerate(limbs[::-1]))),
        }
        for group, (*limbs, count) in zip(groups.tolist(), totals[groups].tolist(), strict=True)
    }
