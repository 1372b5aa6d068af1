"""The chain's structure: which contract emits which event at which position.

A block is a sequence of operations, each derived from one hash of (seed, branch, block, position).
This module turns operations into rows that describe logs. It computes no field of a log, so a
refused or selective request costs a few nanoseconds per operation. `columns` fills in the fields.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.catalog import CREATION_EVENTS, OPERATION_EVENTS, OPERATION_SIZES
from chainfill.simulator.primitives import derive_key, get_bit_length, inline_kernel, kernel

Rows = NDArray[np.int64]

BLOCK, BRANCH, TRANSACTION, LOG_INDEX, CONTRACT, EVENT, KEY, CHILD = range(8)
"""The columns of `Rows`. KEY seeds the log's values; CHILD is the contract that it announces."""
COLUMN_COUNT = 8

FACTORY_COUNT = 8
TOKEN_COUNT = 1023
DECOY_COUNT = 4095
FIRST_TOKEN = FACTORY_COUNT
FIRST_DECOY = FIRST_TOKEN + TOKEN_COUNT
FIRST_CHILD = FIRST_DECOY + DECOY_COUNT
"""Contracts are numbered: factories, tokens, decoy pools, then children in order of creation."""

BURST_POOL, BURST_RATE, REPLAY_COUNT, BACKGROUND_RATE = range(4)
"""The columns of `Tables.window_extras`."""

RATE_UNIT = 1 << 24
SHARE_UNIT = 1 << 10
LOG_INDEX_PER_TRANSACTION = 1
LOG_INDEX_UNDERFLOW = 2


class Tables(NamedTuple):
    """All that the generator knows about a chain, on every branch."""

    seed: int
    noise_threshold: int
    decoy_threshold: int
    log_index_form: int
    max_step_count: int
    """An upper bound on the operations and creations of one block."""
    window_starts: NDArray[np.int64]
    """First blocks of the runs of equal density, then a sentinel."""
    window_minimums: NDArray[np.int64]
    """Operations that each block of the window has at least."""
    window_rates: NDArray[np.int64]
    """Mean further operations per block, in units of 1 / RATE_UNIT."""
    window_extras: NDArray[np.int64]
    """By window, the further operations of particular contracts. Empty if the chain has none."""
    replay_pool: int
    kinds: NDArray[np.uint8]
    parents: NDArray[np.int32]
    creation_blocks: NDArray[np.int64]
    """By contract; 0 for those that are not children. The last child is never created."""


@inline_kernel
def derive_block_key(seed: int, branch: int, block: int) -> int:
    return derive_key(derive_key(seed, branch + 1), block)


@inline_kernel
def draw_rank(random: int, count: int) -> int:
    """A Zipf-distributed index below `count`, from 32 bits: each octave is equally likely."""
    octave = ((random & 1023) * get_bit_length(count)) >> 10
    mask = (1 << octave) - 1
    rank = mask + ((random >> 10) & mask)
    return rank - count if rank >= count else rank


@inline_kernel
def _pick_contract(random: int, child_count: int, noise_threshold: int, decoy_threshold: int) -> int:
    category = (random >> 10) & (SHARE_UNIT - 1)
    is_token = category < noise_threshold
    is_child = (category >= decoy_threshold) & (child_count > 0)
    first = FIRST_CHILD if is_child else (FIRST_TOKEN if is_token else FIRST_DECOY)
    count = child_count if is_child else (TOKEN_COUNT if is_token else DECOY_COUNT)
    rank = draw_rank(random >> 20, count)
    # One operation in eight favors new children, including the next one before its announcement.
    favors_new = is_child & ((random >> 52) & 7 == 0)
    return first + (count - rank if favors_new else rank)


@kernel
def _find_last(values: NDArray[np.int64], limit: int) -> int:
    """The index of the last of the sorted `values` that is at most `limit`, or -1."""
    low, high = 0, len(values)
    while low < high:
        middle = (low + high) >> 1
        if values[middle] <= limit:
            low = middle + 1
        else:
            high = middle
    return low - 1


@inline_kernel
def _count_operations(block_key: int, minimum: int, rate: int) -> int:
    """`minimum`, plus a uniform draw with the mean `rate`, rounded at random."""
    fixed_point = (rate * (block_key & 0xFFFF)) >> 15
    return minimum + (fixed_point + ((block_key >> 16) & (RATE_UNIT - 1))) // RATE_UNIT


@kernel
def generate_rows(
    tables: Tables,
    branch: int,
    announced: NDArray[np.bool_],
    first_block: int,
    last_block: int,
    contract_mask: NDArray[np.bool_],
    event_mask: int,
    creation_blocks_only: bool,
    rows: Rows,
    row_count: int,
) -> tuple[int, int]:
    """Append the selected logs of whole blocks to `rows[:row_count]` while they fit.

    Returns the new row count and the first block that was not generated. A block's steps are its
    operations and creations. Drawing, selecting and numbering them are separate loops without
    unpredictable branches, and indexes are unsigned, which spares the check for negative ones.

    The last element of `contract_mask` also applies to all later contracts. `announced` ends with the last
    contract, and its first element also applies to all earlier ones.
    """
    kinds, parents, creation_blocks = tables.kinds, tables.parents, tables.creation_blocks
    noise_threshold, decoy_threshold = tables.noise_threshold, tables.decoy_threshold
    restarts_log_index = tables.log_index_form == LOG_INDEX_PER_TRANSACTION
    steps = np.empty((5, tables.max_step_count + 1), np.int64)
    randoms, contracts, selected_steps, transactions, log_indexes = (
        steps[0],
        steps[1],
        steps[2],
        steps[3],
        steps[4],
    )
    last_masked, first_announced = len(contract_mask) - 1, len(kinds) - len(announced)
    extras = tables.window_extras
    burst_count = replay_count = background_count = 0
    window = _find_last(tables.window_starts, first_block)
    next_child = max(_find_last(creation_blocks, first_block - 1) + 1, FIRST_CHILD)
    block = first_block - 1
    while True:
        block = creation_blocks[next_child] if creation_blocks_only else block + 1
        if block > last_block:
            return row_count, last_block + 1
        while tables.window_starts[window + 1] <= block:
            window += 1
        first_created = next_child
        while creation_blocks[next_child] == block:
            next_child += 1
        block_key = derive_block_key(tables.seed, branch, block)
        operation_count = _count_operations(
            block_key, tables.window_minimums[window], tables.window_rates[window]
        )
        if len(extras):
            burst_count = _count_operations(derive_key(~block_key, 1), 0, extras[window, BURST_RATE])
            replay_count = extras[window, REPLAY_COUNT]
            background_count = _count_operations(
                derive_key(~block_key, 2), 0, extras[window, BACKGROUND_RATE]
            )
            operation_count += burst_count + replay_count + background_count
        first_creation = (((block_key >> 40) & 0xFFFF) * (operation_count + 1)) >> 16
        creation_stop = first_creation + next_child - first_created
        step_count = operation_count + next_child - first_created

        for step in range(step_count):
            random = derive_key(block_key, step + 1)
            randoms[step] = random
            contracts[step] = _pick_contract(
                random, next_child - FIRST_CHILD, noise_threshold, decoy_threshold
            )
        # Drawing without replacement spreads exactly the counted extra operations over the block.
        for index in range(operation_count if burst_count + replay_count + background_count else 0):
            step = index if index < first_creation else index + creation_stop - first_creation
            draw = ((derive_key(randoms[step], 0) & 0xFFFFFFFF) * (operation_count - index)) >> 32
            if draw < burst_count:
                contracts[step] = extras[window, BURST_POOL]
                burst_count -= 1
            elif draw < burst_count + replay_count:
                contracts[step] = tables.replay_pool
                replay_count -= 1
            elif draw < burst_count + replay_count + background_count:
                contracts[step] = FIRST_TOKEN + draw_rank(randoms[step] >> 20, TOKEN_COUNT)
                background_count -= 1
        for step in range(first_creation, creation_stop):
            contracts[step] = first_created + step - first_creation

        selected_count = 0
        for step in range(step_count):
            is_creation = (step >= first_creation) & (step < creation_stop)
            selected_steps[np.uint64(selected_count)] = step
            selected_count += contract_mask[np.uint64(min(contracts[step], last_masked))] | is_creation
        if selected_count == 0:
            continue

        transaction = log_index = 0
        for step in range(selected_steps[selected_count - 1] + 1):
            random, contract = randoms[step], np.uint64(contracts[step])
            starts_transaction = int(random & 255 < 140)
            log_count = OPERATION_SIZES[kinds[contract], np.uint64((random >> 55) & 15)]
            if first_creation <= step < creation_stop:
                starts_transaction = 1
                is_announced = announced[np.uint64(max(contracts[step] - first_announced, 0))]
                log_count = (3 - (contracts[step] & 1)) * is_announced
            starts_transaction &= step > 0
            # The occasional gap is a transaction without logs.
            transaction += starts_transaction << ((random >> 8) & 3 == 0)
            log_index &= (starts_transaction & restarts_log_index) - 1
            transactions[step] = transaction
            log_indexes[step] = log_index
            log_index += log_count

        block_start = row_count
        underflows = tables.log_index_form == LOG_INDEX_UNDERFLOW and (block_key >> 56) & 3 == 0
        for selected in range(selected_count):
            step = selected_steps[selected]
            random, child = randoms[step], contracts[step]
            kind, action = kinds[np.uint64(child)], np.uint64((random >> 55) & 15)
            is_creation = first_creation <= step < creation_stop
            # Every second child emits a log before its creation log.
            first_log = child & 1 if is_creation else 0
            log_stop = OPERATION_SIZES[kind, action]
            if is_creation:
                log_stop = 3 * announced[np.uint64(max(child - first_announced, 0))]
            for position in range(first_log, log_stop):
                emitter = parents[child] if is_creation and position == 1 else child
                event = (
                    CREATION_EVENTS[kind, position]
                    if is_creation
                    else OPERATION_EVENTS[kind, action, position]
                )
                if not (contract_mask[np.uint64(min(emitter, last_masked))] and (event_mask >> event) & 1):
                    continue
                if row_count == len(rows):
                    return block_start, block
                is_last = step == step_count - 1 and position == log_stop - 1
                row = np.uint64(row_count)
                rows[row, BLOCK] = block
                rows[row, BRANCH] = branch
                rows[row, TRANSACTION] = transactions[step]
                rows[row, LOG_INDEX] = (
                    0xFFFFFFFC if underflows and is_last else log_indexes[step] + position - first_log
                )
                rows[row, CONTRACT] = emitter
                rows[row, EVENT] = event
                rows[row, KEY] = derive_key(random, position + 1)
                rows[row, CHILD] = child
                row_count += 1
