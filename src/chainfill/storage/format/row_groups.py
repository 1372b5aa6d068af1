"""Subroutines that read and verify the parts of a row group. `entry` is the address of its footer entry.

`group` is the address of a buffer in which each part lies at its offset in the row group.
"""

from chainfill.runtime.jit import subroutine
from chainfill.runtime.memory import count_trailing_zeros, get_bit_length, load32, load64, store64
from chainfill.storage.format import layout
from chainfill.storage.format.file_reads import hash_range, read_range
from chainfill.storage.format.layout import CHUNK_COUNT
from chainfill.storage.format.layout import ROW_GROUP_FIELDS as FIELDS

ALL_CHUNKS = (1 << CHUNK_COUNT) - 1


@subroutine
def get_chunk_size(region_size: int) -> int:
    return region_size // CHUNK_COUNT + 1


@subroutine
def _locate_chunks(region_size: int, first_chunk: int, stop_chunk: int) -> tuple[int, int]:
    """Return their offset in the region, and their size."""
    start = min(region_size, first_chunk * get_chunk_size(region_size))
    return start, min(region_size, stop_chunk * get_chunk_size(region_size)) - start


@subroutine
def write_chunk_checksums(checksums: int, region: int, region_size: int) -> None:
    for chunk in range(CHUNK_COUNT):
        offset, size = _locate_chunks(region_size, chunk, chunk + 1)
        store64(checksums + 8 * chunk, hash_range(region + offset, size))


@subroutine
def find_chunks(region_size: int, start: int, stop: int) -> int:
    """Return a bit for each chunk that holds one of the region's bytes `[start:stop]`."""
    chunk_size = get_chunk_size(region_size)
    return (2 << (stop - 1) // chunk_size) - (1 << start // chunk_size) if start < stop else 0


@subroutine
def _read_chunks(
    descriptor: int, file_offset: int, region: int, region_size: int, checksums: int, chunks: int
) -> bool:
    while chunks:
        # Copying the few chunks in a gap costs less than another system call.
        first_chunk = count_trailing_zeros(chunks)
        gap = first_chunk + count_trailing_zeros(~((chunks | chunks << 1 | chunks << 2) >> first_chunk))
        stop_chunk = get_bit_length(chunks & (1 << gap) - 1)
        offset, size = _locate_chunks(region_size, first_chunk, stop_chunk)
        if not read_range(descriptor, region + offset, size, file_offset + offset):
            return False
        for chunk in range(first_chunk, stop_chunk):
            offset, size = _locate_chunks(region_size, chunk, chunk + 1)
            if hash_range(region + offset, size) != load64(checksums + 8 * chunk):
                return False
        chunks &= -1 << stop_chunk
    return True


@subroutine
def get_directory(group: int, entry: int) -> int:
    return group + load32(entry + FIELDS.core_start)


@subroutine
def read_core(descriptor: int, entry: int, group: int) -> bool:
    start = load32(entry + FIELDS.core_start)
    size = load32(entry + FIELDS.core_stop) - start
    if not read_range(descriptor, group + start, size, load64(entry + FIELDS.offset) + start):
        return False
    return hash_range(group + start, size) == load64(entry + FIELDS.core_checksum)


@subroutine
def read_hash_chunks(descriptor: int, entry: int, group: int, chunks: int) -> bool:
    checksums, size = (
        get_directory(group, entry) + layout.HASH_CHECKSUMS_FIELD,
        load32(entry + FIELDS.core_start),
    )
    return _read_chunks(descriptor, load64(entry + FIELDS.offset), group, size, checksums, chunks)


@subroutine
def read_data_chunks(descriptor: int, entry: int, group: int, chunks: int) -> bool:
    checksums, start = (
        get_directory(group, entry) + layout.DATA_CHECKSUMS_FIELD,
        load32(entry + FIELDS.core_stop),
    )
    size = load32(entry + FIELDS.size) - start
    return _read_chunks(
        descriptor, load64(entry + FIELDS.offset) + start, group + start, size, checksums, chunks
    )
