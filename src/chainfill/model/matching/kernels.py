"""Kernels that match all rows of a batch in one call."""

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs.columns import ADDRESS, BLOCK_NUMBER, TOPIC_COUNT
from chainfill.model.logs.gather import (
    get_column_address,
    get_row_count,
    get_topic_columns,
    locate_first_topic,
)
from chainfill.model.matching.address_table import ABSENT, TABLE_DESCRIPTOR_SIZE, find_row_values, read_table
from chainfill.model.matching.event_table import find_event_sources
from chainfill.model.matching.sealed_children import SEALED_WORK_LENGTH, find_sealed_values
from chainfill.runtime.jit import kernel, subroutine
from chainfill.runtime.memory import get_address, load8, load64, store8, store64

CHUNK_ROWS = 512
"""Each pass over a chunk finds the results of the previous pass in the first-level cache."""
WORK_LENGTH = 3 * CHUNK_ROWS + SEALED_WORK_LENGTH


@kernel
def match_sources(
    logs: bytes,
    events: NDArray[np.uint64],
    block_ranges: bytes,
    lookups: bytes,
    source_mask: int,
    any_address_mask: int,
    work: NDArray[np.int64],
    output: NDArray[np.uint64],
) -> None:
    """Set `output` to the sources in `source_mask` that each row matches. Masks are signed here.

    `block_ranges` has the bit, the first block and the last block of each source. `lookups` has a mask of
    sources and a descriptor like `ChildSet`'s: first of the declared addresses, then of each child set.
    """
    descriptor, candidates = get_address(logs), get_address(work)
    rows, values = candidates + 8 * CHUNK_ROWS, candidates + 16 * CHUNK_ROWS
    for start in range(0, len(output), CHUNK_ROWS):
        row_count, matches = min(CHUNK_ROWS, len(output) - start), get_address(output) + 8 * start
        blocks = get_column_address(descriptor, BLOCK_NUMBER) + 8 * start
        addresses = get_column_address(descriptor, ADDRESS) + 20 * start
        topics = get_topic_columns(descriptor)
        topic_counts = get_column_address(descriptor, TOPIC_COUNT) + start
        for row in range(row_count):
            topic = locate_first_topic(topics, start + row)
            sources = find_event_sources(get_address(events), topic, load8(topic_counts + row))
            store64(candidates + 8 * row, sources & source_mask)
        _apply_block_ranges(get_address(block_ranges), len(block_ranges), blocks, row_count, candidates)
        for row in range(row_count):
            store64(matches + 8 * row, load64(candidates + 8 * row) & any_address_mask)
        for offset in range(0, len(lookups), 16 + TABLE_DESCRIPTOR_SIZE):
            mask, count = load64(get_address(lookups) + offset), 0
            for row in range(row_count):
                store64(rows + 8 * count, row)
                count += load64(candidates + 8 * row) & mask != 0
            find_row_values(
                read_table(get_address(lookups) + offset + 8),
                addresses,
                rows,
                count,
                ABSENT if offset else 0,
                values,
            )
            sealed = load64(get_address(lookups) + offset + 8 + TABLE_DESCRIPTOR_SIZE)
            find_sealed_values(sealed, addresses, rows, count, values, values + 8 * CHUNK_ROWS)
            for index in range(count):
                row, value = load64(rows + 8 * index), load64(values + 8 * index)
                if offset:
                    value = mask * ((value != ABSENT) & (value <= load64(blocks + 8 * row)))
                store64(matches + 8 * row, load64(matches + 8 * row) | load64(candidates + 8 * row) & value)


@subroutine
def _apply_block_ranges(block_ranges: int, size: int, blocks: int, row_count: int, masks: int) -> None:
    lowest = highest = load64(blocks)
    for row in range(row_count):
        lowest, highest = min(lowest, load64(blocks + 8 * row)), max(highest, load64(blocks + 8 * row))
    for entry in range(block_ranges, block_ranges + size, 24):
        first_block, last_block = load64(entry + 8), load64(entry + 16)
        for row in range(row_count if lowest < first_block or highest > last_block else 0):
            if not first_block <= load64(blocks + 8 * row) <= last_block:
                store64(masks + 8 * row, load64(masks + 8 * row) & ~load64(entry))


@kernel
def match_filter(
    logs: bytes,
    first_block: int,
    last_block: int,
    topic_prefixes: bytes,
    address_table: bytes,
    work: NDArray[np.int64],
    output: NDArray[np.bool_],
) -> int:
    """Set `output` where a row satisfies all conditions, and return how many do.

    `topic_prefixes` has the first 8 bytes of each topic, sorted as int64s. `address_table` is a descriptor.
    Either is empty if it has no condition.
    """
    descriptor, flags, rows = get_address(logs), get_address(output), get_address(work)
    row_count, values = get_row_count(descriptor), rows + 8 * CHUNK_ROWS
    blocks, topics = get_column_address(descriptor, BLOCK_NUMBER), get_topic_columns(descriptor)
    for row in range(row_count):
        block = load64(blocks + 8 * row)
        store8(flags + row, (first_block <= block) & (block <= last_block))
    for row in range(row_count if len(topic_prefixes) else 0):
        prefix = load64(locate_first_topic(topics, row))
        entry, width = get_address(topic_prefixes), len(topic_prefixes) >> 3
        while width > 8:
            entry += 8 * (width >> 1) * (load64(entry + 8 * (width >> 1)) <= prefix)
            width -= width >> 1
        is_listed = False
        for index in range(8):
            is_listed |= load64(entry + 8 * min(index, width - 1)) == prefix
        store8(flags + row, load8(flags + row) & is_listed)
    for row in range(CHUNK_ROWS):
        store64(rows + 8 * row, row)
    for start in range(0, row_count if len(address_table) else 0, CHUNK_ROWS):
        count, addresses = (
            min(CHUNK_ROWS, row_count - start),
            get_column_address(descriptor, ADDRESS) + 20 * start,
        )
        find_row_values(read_table(get_address(address_table)), addresses, rows, count, ABSENT, values)
        for row in range(count):
            store8(flags + start + row, load8(flags + start + row) & (load64(values + 8 * row) != ABSENT))
    match_count = 0
    for row in range(row_count):
        match_count += load8(flags + row)
    return match_count
