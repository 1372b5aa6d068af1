"""Compares key-ordered copies with small pages in block order that have a posting for each row.

    python benchmarks/key_layouts.py DIRECTORY [--events 10000000] [--seed N]

Both layouts get the same rows, the same row encoding and the same keys. The postings are an array in memory
with no checksums, which favours them. Each lookup takes a key's latest 50 rows from a warm file, on one core
and without HTTP, and the answers of the layouts are compared.
"""

import argparse
import os
import secrets
import shutil
import time
from pathlib import Path

import numpy as np
from simulated_logs import SimulatedLogs

from chainfill.model.logs import LogBatch
from chainfill.model.logs.buffers import ColumnBuffer
from chainfill.runtime.jit import kernel
from chainfill.runtime.memory import copy_bytes, fill_bytes, get_address, load16, store16
from chainfill.storage.format.decoder import MAX_INTEGER
from chainfill.storage.format.file_reads import hash_range, read_range
from chainfill.storage.format.layout import ADDRESS, TOPIC0
from chainfill.storage.key_runs import layout, search, writer
from chainfill.storage.key_runs.entries import COLUMNS, KEY, ROW_ADDRESS, list_log_entries
from chainfill.storage.key_runs.runs import ALL_SHARDS, RunDirectory

PAGE_ROWS = 16
RESULT_ROWS = 50
LOOKUP_COUNT = 5000
SEGMENT_ROWS = 250_000
HOLDER_COUNT = 12
POSTING_BYTES = 4
"""An estimate for delta-encoded row numbers."""
KINDS = {"pool": 1 << ADDRESS, "wallet": 0b1110 << TOPIC0}


@kernel
def write_small_pages(rows, state, output, offsets, checksums):
    page = get_address(state)
    for number in range(len(checksums)):
        fill_bytes(page + writer._WORD_TABLE, 0, writer._SLOTS - writer._WORD_TABLE)
        cursor = page + 2 * PAGE_ROWS
        for row in range(PAGE_ROWS * number, min(PAGE_ROWS * (number + 1), len(rows))):
            store16(page + 2 * (row % PAGE_ROWS), cursor - page)
            cursor = writer._copy_row(page, cursor, rows[row])
        copy_bytes(get_address(output) + offsets[number], page, cursor - page)
        offsets[number + 1], checksums[number] = (
            offsets[number] + cursor - page,
            hash_range(page, cursor - page),
        )


@kernel
def read_small_pages(
    descriptor, postings, columns, offsets, checksums, key, column_mask, state, addresses, work
):
    page, current, count = get_address(work) + 64, -1, 0
    for index in range(np.searchsorted(postings, key + 1 << 31) - 1, -1, -1):
        if postings[index] >> 31 != key or count == RESULT_ROWS:
            break
        if columns[index] & column_mask:
            row = postings[index] & (1 << 31) - 1
            if row // PAGE_ROWS != current:
                current = row // PAGE_ROWS
                size = offsets[current + 1] - offsets[current]
                is_read = read_range(descriptor, page, size, offsets[current])
                if not is_read or hash_range(page, size) != checksums[current]:
                    return -1
            source = page + load16(page + 2 * (row % PAGE_ROWS))
            search._add_row(source, get_address(state), get_address(addresses), get_address(work))
            count += 1
    return count


class SmallPages:
    def __init__(self, path, parts):
        fields = np.concatenate([part.fields for part in parts])
        is_first = np.diff(fields[:, ROW_ADDRESS], prepend=0) != 0
        rows, postings = fields[is_first, ROW_ADDRESS], fields[:, KEY] << 31 | is_first.cumsum() - 1
        order = postings.argsort()
        self._postings, self._columns = postings[order], fields[order, COLUMNS].astype(np.uint16)
        self._checksums = np.empty(-(-len(rows) // PAGE_ROWS), np.int64)
        self._offsets = np.zeros(len(self._checksums) + 1, np.int64)
        output = np.empty(sum(len(part.buffer) for part in parts), np.uint8)
        write_small_pages(
            rows, np.zeros(writer._STATE_SIZE, np.uint8), output, self._offsets, self._checksums
        )
        path.write_bytes(output[: self._offsets[-1]].data)
        self._descriptor, self._work = os.open(path, os.O_RDONLY), np.empty(1 << 16, np.uint8)
        self.page_bytes = self._offsets[-1] + 12 * len(self._checksums)
        self.posting_bytes = POSTING_BYTES * len(postings)

    def read_latest(self, key, column_mask):
        buffer = ColumnBuffer(RESULT_ROWS, 1 << 15)
        limits = RESULT_ROWS, 1 << 15, 0, 0, 0, 0
        state = bytearray(search._STATE.pack(0, 0, 2**64 - 1, -1, -MAX_INTEGER, 0, 0, 0, 0, *limits))
        tables = self._postings, self._columns, self._offsets, self._checksums
        count = read_small_pages(
            self._descriptor, *tables, key, column_mask, state, buffer.addresses, self._work
        )
        return LogBatch.view_rows(buffer, 0, count)

    def count_holders(self, key, column_mask):
        """Of the latest rows, with consecutive segments dealt to different holders."""
        start, stop = self._postings.searchsorted([key << 31, key + 1 << 31])
        rows = self._postings[start:stop][self._columns[start:stop] & column_mask != 0][-RESULT_ROWS:]
        return len(np.unique((rows & (1 << 31) - 1) // SEGMENT_ROWS % HOLDER_COUNT))


class KeyOrderedCopy:
    def __init__(self, path, parts):
        directory = RunDirectory(path)
        self.size = directory.write_run(lambda run_writer: run_writer.append_entries(parts), ALL_SHARDS, ())
        directory.refresh()
        (self._run,) = directory.runs.values()
        self._extent = self._run.encode_extent(0, 2**62)

    def search_latest(self, key, column_mask):
        query = search.KeyQuery(key, column_mask, b"", 2**64 - 1, 0, 2**62, True, None, RESULT_ROWS)
        return search.search_runs(self._extent, query)


def measure_call(function, *arguments):
    start_time = time.process_time()
    return function(*arguments), time.process_time() - start_time


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--events", type=int, default=10_000_000)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**31))
    options = parser.parse_args()
    options.directory.mkdir()
    counts = f"chain.event_count={options.events}", f"chain.block_count={options.events // 50}"
    source, generator = SimulatedLogs(options.seed, "full", counts), np.random.default_rng()
    parts, event_count = [], 0
    for logs in source.iterate_batches(0, source.last_block):
        parts.append(list_log_entries(logs, ALL_SHARDS))
        event_count += len(logs)
    print(f"seed {options.seed}, {event_count} events")
    SmallPages(options.directory / "pages", parts[:1]).read_latest(0, 0)
    pages, seconds = measure_call(SmallPages, options.directory / "pages", parts)
    print(
        f"small pages: {pages.page_bytes / event_count:.0f} bytes an event and "
        f"{pages.posting_bytes / event_count:.0f} of postings, {1e9 * seconds / event_count:.0f} ns"
    )
    default_row_count = layout.MAX_KEY_ROWS
    for layout.MAX_KEY_ROWS in (64, 128, 256, 1024, default_row_count):
        shutil.rmtree(options.directory / "run", ignore_errors=True)
        copy, seconds = measure_call(KeyOrderedCopy, options.directory / "run", parts)
        print(
            f"key run of {layout.MAX_KEY_ROWS} rows a key: {copy.size / event_count:.0f} bytes an event, "
            f"{1e9 * seconds / event_count:.0f} ns"
        )
    fields = np.concatenate([part.fields for part in parts])
    copy.search_latest(0, 0)
    for kind, mask in KINDS.items():
        occurrences = fields[fields[:, COLUMNS] & mask != 0, KEY]
        for law, keys in {"zipf": occurrences, "uniform": np.unique(occurrences)}.items():
            queries = [(key, mask) for key in generator.choice(keys, LOOKUP_COUNT).tolist()]
            page_seconds, run_seconds = (
                measure_call(
                    lambda read=read, queries=queries: all(read(*item) is not None for item in queries)
                )[1]
                for read in (pages.read_latest, copy.search_latest)
            )
            results = [(copy.search_latest(*item), pages.read_latest(*item)) for item in queries]
            assert all(result.logs == expected for result, expected in results if result.gap is None)
            print(
                f"{kind}/{law}: small pages {1e6 * page_seconds / LOOKUP_COUNT:.0f} us on "
                f"{np.mean([pages.count_holders(*item) for item in queries[:500]]):.1f} holders, "
                f"key run {1e6 * run_seconds / LOOKUP_COUNT:.0f} us on one; "
                f"{np.mean([result.gap is not None for result, _ in results]):.1%} need the segments"
            )
    shutil.rmtree(options.directory)


if __name__ == "__main__":
    main()
