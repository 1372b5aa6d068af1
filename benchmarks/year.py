"""Follow a chain's head for a year of virtual time, and print what the store holds along the way.

    python -m benchmarks.year --block-seconds 2 --events-per-second 25
    python -m benchmarks.year --block-seconds 0.25 --events-per-second 0.002

Each day has reorgs, and ends with a downtime and a new leader. Finality is stuck on every 30th day.
The last --single-blocks of a day have one commit each. To save time, the others span --commit-seconds.
benchmarks/year_chain.py says which parts are the product's. A column has the highest count of its days,
and their median time.
"""

import argparse
import os
import random
import secrets
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from benchmarks.year_chain import YearChain
from chainfill.metastore.backends.sqlite import SqliteStore
from chainfill.metastore.change_feed import Scope, find_deepest_change
from chainfill.metastore.derived import get_timeline
from chainfill.metastore.manifest import RecordKind
from chainfill.storage.object_store.local import DirectoryStore
from tests.scenarios import virtual_time

DAY_SECONDS = 86_400
DOWNTIME_SECONDS = 1_800
STUCK_FINALITY_INTERVAL_DAYS = 30
MERGE_SECONDS = 5
KEY_RUN_SECONDS = 4 * 3_600
MAX_REORG_DEPTH = 8
COLUMN_COUNT = 4
MIB = 2**20


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--days", type=int, default=365)
    add("--block-seconds", type=float, default=2)
    add("--events-per-second", type=float, default=25)
    add("--finality-seconds", type=float, default=900)
    add("--reorgs-per-day", type=float, default=50)
    add("--single-blocks", type=int, default=100)
    add("--commit-seconds", type=float, default=600)
    add("--seed", type=int, default=secrets.randbelow(2**31), help="default: a fresh one")
    return parser.parse_args()


def measure_milliseconds(function, *arguments):
    start_time = time.perf_counter()
    function(*arguments)
    return 1_000 * (time.perf_counter() - start_time)


async def follow_day(chain, options, generator):
    """Return the real milliseconds of each single block's commits, and of each search for merges."""
    block_count = round((DAY_SECONDS - DOWNTIME_SECONDS) / options.block_seconds)
    merge_time = key_run_time = 0.0
    commit_times, merge_times = [], []
    while block_count:
        count = min(
            round(options.commit_seconds / options.block_seconds), block_count - options.single_blocks
        )
        count, start_time = max(1, count), time.perf_counter()
        await chain.append_blocks(count)
        commit_times += [1_000 * (time.perf_counter() - start_time)] * (count == 1)
        block_count -= count
        if generator.random() < options.reorgs_per_day * count * options.block_seconds / DAY_SECONDS:
            await chain.reorganize(generator.randint(1, MAX_REORG_DEPTH))
        if time.monotonic() >= merge_time:
            merge_time, start_time = time.monotonic() + MERGE_SECONDS, time.perf_counter()
            await chain.merge_records()
            await chain.merge_derived_pages()
            merge_times += [1_000 * (time.perf_counter() - start_time)] * (count == 1)
        if time.monotonic() >= key_run_time:
            key_run_time = time.monotonic() + KEY_RUN_SECONDS
            chain.update_key_runs()
    return commit_times, merge_times


def count_state(chain, directory):
    state, feed = chain.state, chain.state.feed
    records = list(state.records.values())
    paths = list(os.walk(directory / "objects"))
    return {
        "Blocks, millions": state.tip.number / 1e6,
        "Events, millions": chain.event_counts["saved"] / 1e6,
        "Reorgs": state.branch_epoch,
        "Records of events": sum(record.kind is RecordKind.EVENTS for record in records),
        "Records of children": sum(record.kind is RecordKind.CHILDREN for record in records),
        "Row counts": sum(len(record.row_counts) for record in records),
        "Inline MiB": state.inline_bytes / MIB,
        "Rewrites of an event": chain.event_counts["rewritten"] / max(1, chain.event_counts["saved"]),
        "Derived pages": len(get_timeline(state.derived, chain.timeline_spec).pages),
        "Key runs": len(chain.key_runs),
        "View layers": len(chain.view_layers),
        "Stored hashes": len(state.blocks) + len(state.header_chain.checkpoints),
        "Assurance ranges": sum(
            len(item[-1]) for sets in state.stored_assurance.marks.values() for item in sets
        ),
        "Rollback entries": len(state.rollbacks),
        "Feed entries": len(feed.unfinalized_entries) + len(feed.finalized_entries),
        "Garbage objects": sum(len(names) for *_, names in paths) - len(state.objects.blobs),
        "Directories": len(paths),
        "Checkpoint MiB": len(state.encode_checkpoint()) / MIB,
        "SQLite MiB": (directory / "metadata.sqlite").stat().st_size / MIB,
    }


def check_cursor(state, position, last_block):
    if change := find_deepest_change(state.feed.list_changes(position), Scope(0, last_block)):
        raise RuntimeError(f"a cursor through finalized block {last_block} was refused for {change}")


async def check_store(chain):
    """Every block and event is there once, and the collector has left every object that a record names."""
    state = chain.state
    snapshot = state.get_snapshot(state.query_definition)
    found = snapshot.watermark, snapshot.saved_event_count
    if found != (expected := (state.tip.number, chain.event_counts["saved"])):
        raise RuntimeError(f"expected the watermark and the event count {expected}, found {found}")
    if missing := state.objects.blobs.keys() - set(await chain.objects.list_keys("")):
        raise RuntimeError(f"{len(missing)} needed objects were deleted")


async def follow_days(options, directory):
    """Return the counts and the times by name, with a value for each day."""
    counts, times = defaultdict(list), defaultdict(list)
    async with SqliteStore(directory / "metadata.sqlite") as store:
        chain = YearChain(
            store,
            DirectoryStore(directory / "objects"),
            options.block_seconds,
            options.events_per_second,
            options.finality_seconds,
            options.seed,
        )
        generator, cursor = random.Random(options.seed), None
        await chain.start_term()
        for day in range(1, options.days + 1):
            chain.is_finality_stuck = day % STUCK_FINALITY_INTERVAL_DAYS == 0
            commit_times, merge_times = await follow_day(chain, options, generator)
            state = chain.state
            cursor = cursor or (
                state.get_snapshot(state.query_definition).feed_position,
                state.finalized_block,
            )
            for name, value in count_state(chain, directory).items():
                counts[name].append(value)
            times["Commits of a block, ms"].append(statistics.median(commit_times))
            times["Search for merges, ms"].append(statistics.median(merge_times))
            times["Check of a cursor of day 1, ms"].append(measure_milliseconds(check_cursor, state, *cursor))
            times["Reading the state, ms"].append(1_000 * await chain.start_term())
            await chain.recover_from_outage(round(DOWNTIME_SECONDS / options.block_seconds))
            await check_store(chain)
        await chain.end_term()
    return counts, times


def print_table(day_count, counts, times):
    ends = sorted({-(-day_count * index // COLUMN_COUNT) for index in range(1, COLUMN_COUNT + 1)})
    print(f"{'Through day':<32}" + "".join(f"{end:>12}" for end in ends))
    for series, summarize in (counts, max), (times, statistics.median):
        for name, values in series.items():
            cells = (summarize(values[start:end]) for start, end in zip([0, *ends], ends, strict=False))
            print(f"{name:<32}" + "".join(f"{cell:>12,.{2 * isinstance(cell, float)}f}" for cell in cells))


def main():
    options = parse_options()
    print(f"seed {options.seed}")
    virtual_time.install_clock()
    os.fsync = lambda _: None
    with tempfile.TemporaryDirectory(prefix="chainfill-benchmark-", dir="/dev/shm") as directory:
        print_table(options.days, *virtual_time.run_in_virtual_time(follow_days(options, Path(directory))))


if __name__ == "__main__":
    main()
