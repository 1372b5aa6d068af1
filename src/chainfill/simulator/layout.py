"""Derives the generator's tables from a seed and the chain settings."""

from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.catalog import FACTORY_RULES, TRANSFER, Kind
from chainfill.simulator.generator import (
    COLUMN_COUNT,
    CONTRACT,
    DECOY_COUNT,
    EVENT,
    FIRST_CHILD,
    FIRST_DECOY,
    RATE_UNIT,
    SHARE_UNIT,
    Tables,
    generate_rows,
)
from chainfill.simulator.sampling import sample_keys
from chainfill.simulator.settings import ChainSettings, SimulatorError

NEVER = 1 << 60
MAX_OPERATIONS_PER_BLOCK = 30_000
"""Keeps transaction indexes within the 16 bits that a transaction hash has for them."""

WINDOW_COUNT = 1024
LIVE_BLOCK_COUNT = 256
"""Blocks below the initial head that already have the live density and creation interval."""
LIVE_CHILD_COUNT = 50_000
SKIPPED_LIVE_BLOCKS = 100_000
"""`skipped_share` applies up to this many blocks above the initial head."""

FACTORY_KINDS = (Kind.V2Factory, Kind.V3Factory, Kind.LendingRegistry, Kind.LendingProvider)
"""Contracts 0 to 3, which the config may declare. Contracts 4 to 7 are decoy factories."""
POOL_KINDS = {"v2": (Kind.V2Pair, 0.5), "v3": (Kind.V3Pool, 0.35), "lending": (Kind.LendingPool, 0.15)}


def get_declared_factories(settings: ChainSettings) -> dict[Kind, int]:
    """The contract of each source that the config declares by address."""
    kinds = [FACTORY_RULES[POOL_KINDS[name][0]][0] for name in settings.factories]
    if settings.nested:
        kinds = [Kind.LendingRegistry if kind == Kind.LendingProvider else kind for kind in kinds]
    return {kind: FACTORY_KINDS.index(kind) for kind in kinds}


def find_matching_contracts(
    tables: Tables, settings: ChainSettings, announced: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """The declared factories, and the contracts that descend from them by announcements."""
    matching = np.zeros(len(announced), np.bool_)
    matching[list(get_declared_factories(settings).values())] = True
    for _generation in range(2):
        matching[FIRST_CHILD:] = announced[FIRST_CHILD:] & matching[tables.parents[FIRST_CHILD:]]
    return matching


def list_skipped_blocks(seed: int, settings: ChainSettings) -> NDArray[np.int64]:
    """The sorted numbers above the first block that have no block."""
    blocks = np.arange(settings.block_count + SKIPPED_LIVE_BLOCKS if settings.skipped_share else 0)
    runs = blocks // settings.skipped_run_length
    sampled = blocks[sample_keys(seed % NEVER, "skipped", runs, settings.skipped_share)]
    blocks = np.union1d(sampled, np.array(settings.skipped_blocks, np.int64))
    return blocks[blocks > settings.first_block]


def find_existing_blocks(skipped_blocks: NDArray[np.int64], blocks: Any, step: int) -> Any:
    """Move each skipped number in `blocks` to the next block, or with `step` -1 to the previous one."""
    if not len(skipped_blocks):
        return blocks
    while (
        is_skipped := skipped_blocks.take(skipped_blocks.searchsorted(blocks), mode="clip") == blocks
    ).any():
        blocks = blocks + step * is_skipped
    return blocks


def _draw_densities(random: np.random.Generator, window_count: int, ratio: float) -> NDArray[np.float64]:
    """Relative densities from 1 to `ratio`: growth, with long and short swings."""
    positions = np.linspace(0, 1, window_count)
    level = 2 * positions
    for knot_count, amplitude in ((7, 1.0), (40, 0.6), (300, 0.3)):
        level += amplitude * np.interp(positions, np.linspace(0, 1, knot_count), random.random(knot_count))
    # Rounding hides differences in the last bit between the vector units of different machines.
    densities: NDArray[np.float64] = ratio ** ((level - level.min()) / (np.ptp(level) or 1))
    return densities.round(3)


def _draw_creation_blocks(
    random: np.random.Generator,
    settings: ChainSettings,
    boundaries: NDArray[np.int64],
    densities: NDArray[np.float64],
) -> NDArray[np.int64]:
    live_start = int(boundaries[-1])
    cumulative = np.concatenate([[0], np.cumsum(np.sqrt(densities) * np.diff(boundaries))])
    blocks = np.interp(random.random(settings.child_count) * cumulative[-1], cumulative, boundaries)
    history = np.maximum(blocks.astype(np.int64), 1)
    # Pools exist from the start, so that the earliest ranges have events too.
    history[:8] = np.minimum(boundaries[0] + np.arange(8), live_start - 1)[: len(history)]
    parts = [history, np.array([NEVER])]
    if settings.pinned_creation_block is not None:
        parts.append(np.array([settings.pinned_creation_block]))
    if settings.live_creation_interval:
        parts.append(live_start + np.arange(LIVE_CHILD_COUNT) * settings.live_creation_interval)
    return np.sort(np.concatenate(parts))


def _draw_pool_kinds(random: np.random.Generator, settings: ChainSettings, count: int) -> NDArray[np.uint8]:
    choices, weights = zip(*(POOL_KINDS[name] for name in settings.factories), strict=True)
    kinds = random.choice(np.array(choices, np.uint8), count, p=np.array(weights) / sum(weights))
    kinds[: len(choices)] = choices[:count]  # The busiest pools are one of each kind.
    return kinds


def _draw_contracts(
    random: np.random.Generator, settings: ChainSettings, child_blocks: NDArray[np.int64]
) -> tuple[NDArray[np.uint8], NDArray[np.int64]]:
    """The kind and the parent of each contract. Moves some of `child_blocks` to the parent's block."""
    kinds = np.full(FIRST_CHILD + len(child_blocks), Kind.Token, np.uint8)
    kinds[: 2 * len(FACTORY_KINDS)] = FACTORY_KINDS * 2
    kinds[FIRST_DECOY:FIRST_CHILD] = _draw_pool_kinds(random, settings, DECOY_COUNT)
    kinds[FIRST_CHILD:] = _draw_pool_kinds(random, settings, len(child_blocks))
    is_nested = settings.nested and "lending" in settings.factories
    if is_nested:
        kinds[FIRST_CHILD + np.flatnonzero(kinds[FIRST_CHILD:] == Kind.LendingPool)[::5]] = (
            Kind.LendingProvider
        )
        # Every second provider announces a pool in its own creation block.
        early_pools = 1 + np.flatnonzero(kinds[FIRST_CHILD:-2] == Kind.LendingProvider)[::2]
        early_pools = early_pools[child_blocks[early_pools] != settings.pinned_creation_block]
        kinds[FIRST_CHILD + early_pools] = Kind.LendingPool
        child_blocks[early_pools] = child_blocks[early_pools - 1]
    parents = np.zeros(len(kinds), np.int64)
    for kind, (parent_kind, _, _) in FACTORY_RULES.items():
        parents[kinds == kind] = FACTORY_KINDS.index(parent_kind)
    if is_nested:
        providers = FIRST_CHILD + np.flatnonzero(kinds[FIRST_CHILD:] == Kind.LendingProvider)
        pools = FIRST_CHILD + np.flatnonzero(kinds[FIRST_CHILD:] == Kind.LendingPool)
        newest = np.searchsorted(providers, pools) - 1
        age = (random.random(len(pools)) ** 4 * (newest + 1)).astype(np.int64)
        parents[pools] = providers[newest - age]
        parents[FIRST_CHILD + early_pools] = FIRST_CHILD + early_pools - 1
    return kinds, parents


def _add_decoy_children(
    random: np.random.Generator, tables: Tables, settings: ChainSettings, live_start: int
) -> Tables:
    """Insert pools that decoy factories announce. They have no effect on `child_count`."""
    history_count = int(np.searchsorted(tables.creation_blocks[FIRST_CHILD:], live_start))
    candidates = np.arange(FIRST_CHILD + 16, FIRST_CHILD + history_count)
    originals = candidates[random.random(len(candidates)) < 0.03 * (settings.decoy_share > 0)]
    kinds = tables.kinds[originals]
    factories = [FACTORY_KINDS.index(FACTORY_RULES[Kind(kind)][0]) for kind in kinds.tolist()]
    parents = tables.parents + np.searchsorted(originals, tables.parents, side="right")
    return tables._replace(
        kinds=np.insert(tables.kinds, originals, kinds),
        parents=np.insert(parents, originals, np.array(factories, np.int64) + len(FACTORY_KINDS)),
        creation_blocks=np.insert(tables.creation_blocks, originals, tables.creation_blocks[originals]),
    )


def _set_windows(
    tables: Tables, starts: NDArray[np.int64], minimums: NDArray[np.int64], rates: NDArray[np.float64]
) -> Tables:
    creation_count = np.unique_counts(tables.creation_blocks[FIRST_CHILD:]).counts.max()
    max_step_count = int((minimums + 2 * rates).max() + 2 + creation_count)
    if max_step_count > MAX_OPERATIONS_PER_BLOCK:
        raise SimulatorError(
            f"A block would have more than {MAX_OPERATIONS_PER_BLOCK:,} operations. Raise chain.block_count,"
            " or lower chain.event_count, chain.child_count, chain.decoy_share or chain.large_block_events."
        )
    return tables._replace(
        max_step_count=max_step_count,
        window_starts=np.append(starts, NEVER),
        window_minimums=minimums,
        window_rates=(rates * RATE_UNIT).astype(np.int64),
    )


def _measure_events_per_operation(tables: Tables, settings: ChainSettings, blocks: list[int]) -> float:
    """Sample `blocks` without their creations, at a fixed number of operations each."""
    operation_count = 1000
    sample_tables = _set_windows(tables, np.array([0]), np.array([operation_count]), np.array([0]))
    everything = np.ones(len(tables.kinds), np.bool_)
    matching = find_matching_contracts(tables, settings, everything)
    rows = np.empty((2 * operation_count, COLUMN_COUNT), np.int64)
    generate = partial(generate_rows, sample_tables, 0, ~everything)
    event_count = 0
    for block in blocks:
        sample = rows[: generate(block, block, everything, -1, False, rows, 0)[0]]
        exists = tables.creation_blocks[sample[:, CONTRACT]] <= block
        event_count += int((matching[sample[:, CONTRACT]] & exists & (sample[:, EVENT] != TRANSFER)).sum())
    # A chain without children has no events, but keeps its decoys.
    return event_count / (operation_count * len(blocks)) or 1.0


def build_tables(seed: int, settings: ChainSettings, skipped_blocks: NDArray[np.int64]) -> Tables:
    random = np.random.default_rng(seed)
    history_start = settings.first_block + 1
    live_block_count = min(LIVE_BLOCK_COUNT, (settings.block_count - settings.first_block) // 4)
    live_start = settings.block_count + 1 - live_block_count
    window_count = min(WINDOW_COUNT, live_start - history_start)
    boundaries = history_start + np.arange(window_count + 1) * (live_start - history_start) // window_count
    densities = _draw_densities(random, window_count, settings.density_ratio)
    child_blocks = _draw_creation_blocks(random, settings, boundaries, densities)
    child_blocks = find_existing_blocks(skipped_blocks, child_blocks, 1)
    kinds, parents = _draw_contracts(random, settings, child_blocks)
    noise_threshold = int(settings.noise_share * SHARE_UNIT)
    unset = np.zeros(0, np.int64)
    tables = Tables(
        seed=int(random.integers(1 << 62)),
        noise_threshold=noise_threshold,
        decoy_threshold=noise_threshold + int(settings.decoy_share * (SHARE_UNIT - noise_threshold)),
        log_index_form=("block", "transaction", "underflow").index(settings.log_index_form),
        max_step_count=0,
        window_starts=unset,
        window_minimums=unset,
        window_rates=unset,
        kinds=kinds,
        parents=parents,
        creation_blocks=np.concatenate([np.zeros(FIRST_CHILD, np.int64), child_blocks]),
    )
    tables = _add_decoy_children(random, tables, settings, live_start)

    weights = densities * np.diff(boundaries)
    sample_blocks = random.choice(boundaries[:-1], 200, p=weights / weights.sum()).tolist()
    events_per_operation = _measure_events_per_operation(tables, settings, sample_blocks)
    live_event_count = live_block_count * settings.live_events_per_block
    # A creation brings its own log and, on average, 1.5 logs of the child.
    history_event_count = max(settings.event_count - 2.5 * settings.child_count - live_event_count, 0)
    events_per_block = [0, *(densities * history_event_count / weights.sum()), settings.live_events_per_block]
    rates = np.array(events_per_block) / events_per_operation

    starts = np.concatenate([[0], boundaries])
    large_blocks = np.setdiff1d(np.array(settings.large_blocks, np.int64), skipped_blocks)
    single_blocks = np.concatenate([large_blocks, skipped_blocks])
    window_starts = np.unique(np.concatenate([starts, single_blocks, single_blocks + 1]))
    is_large = np.isin(window_starts, large_blocks)
    rates = rates[np.searchsorted(starts, window_starts, side="right") - 1]
    rates *= ~np.isin(window_starts, single_blocks)
    minimums = is_large * int(settings.large_block_events / events_per_operation)
    return _set_windows(tables, window_starts, minimums, rates)
