"""Derives the generator's tables from a seed and the chain settings."""

from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.catalog import FACTORY_RULES, OPERATION_SIZES, TRANSFER, Kind
from chainfill.simulator.density import (
    ZERO_FUNCTION,
    StepFunction,
    draw_blocks,
    draw_bursts,
    draw_densities,
    replay_density_series,
)
from chainfill.simulator.generator import (
    COLUMN_COUNT,
    CONTRACT,
    DECOY_COUNT,
    EVENT,
    FIRST_CHILD,
    FIRST_DECOY,
    FIRST_TOKEN,
    RATE_UNIT,
    SHARE_UNIT,
    Tables,
    generate_rows,
)
from chainfill.simulator.primitives import kernel
from chainfill.simulator.sampling import sample_keys
from chainfill.simulator.settings import ChainSettings, SimulatorError

NEVER = 1 << 60
MAX_OPERATIONS_PER_BLOCK = 30_000
"""Keeps transaction indexes within the 16 bits that a transaction hash has for them."""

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


def find_matching_contracts(tables: Tables, settings: ChainSettings) -> NDArray[np.bool_]:
    """The declared factories and their descendants, on a branch that announces every child."""
    matching = np.zeros(len(tables.kinds), np.bool_)
    matching[list(get_declared_factories(settings).values())] = True
    for _generation in range(2):
        matching[FIRST_CHILD:] = matching[tables.parents[FIRST_CHILD:]]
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


def _draw_creation_blocks(
    random: np.random.Generator, settings: ChainSettings, densities: StepFunction
) -> NDArray[np.int64]:
    history_start, live_start = densities.boundaries[[0, -1]]
    history = draw_blocks(random, densities, settings.child_count)
    # Pools exist from the start, so that the earliest ranges have events too.
    history[:8] = np.minimum(history_start + np.arange(8), live_start - 1)[: len(history)]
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
) -> tuple[NDArray[np.uint8], NDArray[np.int32]]:
    """The kind and the parent of each contract. Moves some of `child_blocks` to the parent's block."""
    kinds = np.full(FIRST_CHILD + len(child_blocks), Kind.Token, np.uint8)
    kinds[: 2 * len(FACTORY_KINDS)] = FACTORY_KINDS * 2
    if settings.background_logs_per_block:
        kinds[FIRST_TOKEN:FIRST_DECOY:2] = Kind.WrappedToken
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
    parents = np.zeros(len(kinds), np.int32)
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
    is_original = random.random(max(history_count - 16, 0)) < 0.03 * (settings.decoy_share > 0)
    originals = FIRST_CHILD + 16 + np.flatnonzero(is_original)
    kinds = tables.kinds[originals]
    factory_by_kind = np.zeros(len(Kind), np.int32)
    for kind, (parent_kind, _, _) in FACTORY_RULES.items():
        factory_by_kind[kind] = FACTORY_KINDS.index(parent_kind)
    parents = tables.parents + np.searchsorted(originals, tables.parents, side="right").astype(np.int32)
    return tables._replace(
        kinds=np.insert(tables.kinds, originals, kinds),
        parents=np.insert(parents, originals, factory_by_kind[kinds] + len(FACTORY_KINDS)),
        creation_blocks=np.insert(tables.creation_blocks, originals, tables.creation_blocks[originals]),
    )


@kernel
def _find_longest_run(values: NDArray[np.int64]) -> int:
    """The largest number of consecutive equal `values`."""
    longest = length = 1
    for index in range(1, len(values)):
        length = length * (values[index] == values[index - 1]) + 1
        longest = max(longest, length)
    return longest


def _set_windows(
    tables: Tables,
    starts: NDArray[np.int64],
    minimums: NDArray[np.int64],
    rates: NDArray[np.float64],
    max_extra_count: float = 0,
) -> Tables:
    creation_count = _find_longest_run(tables.creation_blocks[FIRST_CHILD:])
    max_step_count = int((minimums + 2 * rates).max() + 2 + creation_count + max_extra_count)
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
    everything = np.ones(1, np.bool_)
    matching = find_matching_contracts(tables, settings)
    rows = np.empty((2 * operation_count, COLUMN_COUNT), np.int64)
    generate = partial(generate_rows, sample_tables, 0, ~everything)
    event_count = 0
    for block in blocks:
        sample = rows[: generate(block, block, everything, -1, False, rows, 0)[0]]
        exists = tables.creation_blocks[sample[:, CONTRACT]] <= block
        event_count += int((matching[sample[:, CONTRACT]] & exists & (sample[:, EVENT] != TRANSFER)).sum())
    # A chain without children has no events, but keeps its decoys.
    return event_count / (operation_count * len(blocks)) or 1.0


def _find_replay_pool(settings: ChainSettings, kinds: NDArray[np.uint8]) -> int:
    """The first V3 pool. It is among the first children, whose numbers no decoy child shifts."""
    if settings.density_file is None:
        return 0
    for index in np.flatnonzero(
        kinds[FIRST_CHILD:][: min(settings.child_count, len(POOL_KINDS))] == Kind.V3Pool
    ):
        return FIRST_CHILD + int(index)
    raise SimulatorError(
        'chain.density_file needs a V3 pool: set chain.factories=["v3"] and chain.child_count=1'
    )


def _draw_burst_pools(
    random: np.random.Generator, tables: Tables, settings: ChainSettings, bursts: StepFunction
) -> StepFunction:
    """For each burst, any declared pool that exists at its start, or else the first child."""
    if not len(bursts.values):
        return ZERO_FUNCTION
    is_pool = np.isin(tables.kinds, [kind for kind, _ in POOL_KINDS.values()])
    pools = np.flatnonzero(is_pool & find_matching_contracts(tables, settings))
    pool_counts = np.searchsorted(tables.creation_blocks[pools], bursts.boundaries[:-1], side="right")
    indexes = (random.random(len(pool_counts)) * pool_counts).astype(np.int64)
    return StepFunction(bursts.boundaries, np.append(pools, FIRST_CHILD)[indexes])


def _lay_out_operations(
    random: np.random.Generator,
    tables: Tables,
    settings: ChainSettings,
    densities: StepFunction,
    skipped_blocks: NDArray[np.int64],
) -> Tables:
    """Set the windows, so that the chain has about `event_count` events."""
    boundaries, live_start = densities.boundaries, int(densities.boundaries[-1])
    weights = densities.values * np.diff(boundaries)
    sample_blocks = random.choice(boundaries[:-1], 200, p=weights / weights.sum()).tolist()
    events_per_operation = _measure_events_per_operation(tables, settings, sample_blocks)
    live_event_count = (settings.block_count + 1 - live_start) * settings.live_events_per_block
    # A creation brings its own log and, on average, 1.5 logs of the child.
    history_event_count = max(settings.event_count - 2.5 * settings.child_count - live_event_count, 0)
    history_rates = densities.values * (history_event_count * (1 - settings.burst_share)) / weights.sum()
    events = StepFunction(
        np.append(boundaries, NEVER), np.append(history_rates, settings.live_events_per_block)
    )
    bursts = draw_bursts(random, densities, settings, history_event_count * settings.burst_share)
    replay = replay_density_series(int(tables.creation_blocks[tables.replay_pool]) + 1, live_start, settings)

    large_blocks = np.array(settings.large_blocks, np.int64)
    single_blocks = np.concatenate([large_blocks, skipped_blocks])
    starts = np.unique(
        np.concatenate(
            [[0], boundaries, bursts.boundaries, replay.boundaries, single_blocks, single_blocks + 1]
        )
    )
    has_logs = (starts >= boundaries[0]) & ~np.isin(starts, skipped_blocks)
    is_large = np.isin(starts, np.setdiff1d(large_blocks, skipped_blocks)) & (starts >= settings.first_block)
    rates = events.evaluate(starts) / events_per_operation * (has_logs & ~is_large)
    minimums = is_large * int(settings.large_block_events / events_per_operation)

    burst_pools = _draw_burst_pools(random, tables, settings, bursts).evaluate(starts)
    burst_rates = has_logs * bursts.evaluate(starts) / OPERATION_SIZES.mean(axis=1)[tables.kinds[burst_pools]]
    replay_counts = has_logs * replay.evaluate(starts)
    background_rates = has_logs * settings.background_logs_per_block
    max_extra_count = (np.ceil(2 * burst_rates) + replay_counts + np.ceil(2 * background_rates)).max()
    if max_extra_count:
        columns = [burst_pools, burst_rates * RATE_UNIT, replay_counts, background_rates * RATE_UNIT]
        tables = tables._replace(window_extras=np.column_stack(columns).astype(np.int64))
    return _set_windows(tables, starts, minimums, rates, max_extra_count)


def build_tables(seed: int, settings: ChainSettings, skipped_blocks: NDArray[np.int64]) -> Tables:
    random = np.random.default_rng(seed)
    history_start = settings.first_block + 1
    live_block_count = min(LIVE_BLOCK_COUNT, (settings.block_count - settings.first_block) // 4)
    live_start = settings.block_count + 1 - live_block_count
    densities = draw_densities(random, history_start, live_start, settings)
    child_blocks = _draw_creation_blocks(random, settings, densities)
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
        window_extras=np.zeros((0, 4), np.int64),
        replay_pool=_find_replay_pool(settings, kinds),
        kinds=kinds,
        parents=parents,
        creation_blocks=np.concatenate([np.zeros(FIRST_CHILD, np.int64), child_blocks]),
    )
    tables = _add_decoy_children(random, tables, settings, live_start)
    return _lay_out_operations(random, tables, settings, densities, skipped_blocks)
