"""The chain's structure: which contract emits which event at which position.

A block is a sequence of operations, each derived from one hash of (seed, branch, block, position).
This module turns operations into rows that describe logs. It computes no field of a log, so a
refused or selective request costs a few nanoseconds per operation. `columns` fills in the fields.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.catalog import CREATION_EVENTS, OPERATION_EVENTS
from chainfill.simulator.primitives import derive_key, get_bit_length, kernel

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
    window_starts: NDArray[np.int64]
    """First blocks of the runs of equal density, then a sentinel."""
    window_minimums: NDArray[np.int64]
    """Operations that each block of the window has at least."""
    window_rates: NDArray[np.int64]
    """Mean further operations per block, in units of 1 / RATE_UNIT."""
    kinds: NDArray[np.uint8]
    parents: NDArray[np.int64]
    creation_blocks: NDArray[np.int64]
    """By contract; 0 for those that are not children. The last child is never created."""


@kernel
def derive_block_key(seed: int, branch: int, block: int) -> int:
    return derive_key(derive_key(seed, branch + 1), block)


@kernel
def draw_rank(random: int, count: int) -> int:
    """A Zipf-distributed index below `count`, from 32 bits: each octave is equally likely."""
    octave = ((random & 1023) * get_bit_length(count)) >> 10
    mask = (1 << octave) - 1
    rank = mask + ((random >> 10) & mask)
    return rank - count if rank >= count else rank


@kernel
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

    Returns the new row count and the first block that was not generated.
    """
    kinds, parents, creation_blocks = tables.kinds, tables.parents, tables.creation_blocks
    window = _find_last(tables.window_starts, first_block)
    next_child = max(_find_last(creation_blocks, first_block - 1) + 1, FIRST_CHILD)
    block = first_block
    while block <= last_block:
        if creation_blocks_only and creation_blocks[next_child] > block:
            block = creation_blocks[next_child]
            continue
        while tables.window_starts[window + 1] <= block:
            window += 1
        first_created = next_child
        while creation_blocks[next_child] == block:
            next_child += 1
        block_key = derive_block_key(tables.seed, branch, block)
        fixed_point = (tables.window_rates[window] * (block_key & 0xFFFF)) >> 15
        operation_count = (fixed_point + ((block_key >> 16) & (RATE_UNIT - 1))) >> 24
        operation_count += tables.window_minimums[window]
        creation_count = next_child - first_created
        creation_position = (((block_key >> 40) & 0xFFFF) * (operation_count + 1)) >> 16
        step_count = operation_count + creation_count
        underflows = tables.log_index_form == LOG_INDEX_UNDERFLOW and (block_key >> 56) & 3 == 0
        block_start = row_count
        transaction = 0
        log_index = 0
        for step in range(step_count):
            random = derive_key(block_key, step + 1)
            is_creation = (step >= creation_position) & (step < creation_position + creation_count)
            starts_transaction = (step > 0) & (is_creation | (random & 255 < 140))
            # The occasional gap is a transaction without logs.
            transaction += (1 + ((random >> 8) & 3 == 0)) * starts_transaction
            if tables.log_index_form == LOG_INDEX_PER_TRANSACTION and starts_transaction:
                log_index = 0
            action = (random >> 55) & 15
            if is_creation:
                contract = first_created + step - creation_position
                first_log = contract & 1  # Every second child emits before its creation log.
                log_count = 3 if announced[contract] else first_log
            else:
                contract = _pick_contract(
                    random, next_child - FIRST_CHILD, tables.noise_threshold, tables.decoy_threshold
                )
                first_log = 0
                log_count = 1 + (OPERATION_EVENTS[kinds[contract], action, 1] >= 0)
                if not contract_mask[contract]:
                    log_index += log_count
                    continue
            for position in range(first_log, log_count):
                emitter = parents[contract] if is_creation and position == 1 else contract
                if is_creation:
                    event = CREATION_EVENTS[kinds[contract], position]
                else:
                    event = OPERATION_EVENTS[kinds[contract], action, position]
                if underflows and step == step_count - 1 and position == log_count - 1:
                    log_index = 0xFFFFFFFC
                if contract_mask[emitter] and (event_mask >> event) & 1:
                    if row_count == len(rows):
                        return block_start, block
                    rows[row_count, BLOCK] = block
                    rows[row_count, BRANCH] = branch
                    rows[row_count, TRANSACTION] = transaction
                    rows[row_count, LOG_INDEX] = log_index
                    rows[row_count, CONTRACT] = emitter
                    rows[row_count, EVENT] = event
                    rows[row_count, KEY] = derive_key(random, position + 1)
                    rows[row_count, CHILD] = contract
                    row_count += 1
                log_index += 1
        block += 1
    return row_count, last_block + 1
