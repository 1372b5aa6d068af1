"""The event count is exact at the watermark, through any series of commits."""

from itertools import pairwise
from random import Random

import pytest

from chainfill.coordinator.scheduling.gaps import find_gap, find_lowest_unclaimed, list_timelines
from chainfill.metastore.manifest import (
    AddRecord,
    AppendBlocks,
    RecordKind,
    RemoveRecords,
    Rollback,
    SetFinalized,
)
from chainfill.model.abi import parse_signature
from chainfill.model.matching import Matcher
from chainfill.query.event_counter import EventCounter
from chainfill.storage.child_index import ChildIndex
from chainfill.storage.record_builder import RecordBuilder, list_fingerprints
from tests.model.logs.builders import Log, build_batch, format_hex
from tests.query.stored_chain import StoredChain, parse_definition

LAST_BLOCK = 59
CONTRACTS = [bytes([value]) * 20 for value in range(1, 5)]
SOURCES = [(CONTRACTS[:2], 3), (CONTRACTS[1:3], 3), (CONTRACTS[1:], 20)]
"""The addresses and start block of each."""
TOPICS = (parse_signature("Ping()").topic0,)


class OverlappingChain(StoredChain):
    def __init__(self, directory, seed=0):
        text = "".join(
            f'[sources.S{index}]\nevents = ["Ping()"]\n'
            f"chains.test = {{ addresses = {list(map(format_hex, addresses))}, start_block = {start} }}\n"
            for index, (addresses, start) in enumerate(SOURCES)
        )
        super().__init__(directory, parse_definition(text), LAST_BLOCK)
        self.commit(SetFinalized(30))
        self.random, self.logs = Random(seed), []
        self.replace_logs(0)

    def replace_logs(self, first_block):
        self.logs = [log for log in self.logs if log.block_number < first_block] + [
            Log(block, 0, index, self.random.choice(CONTRACTS), TOPICS)
            for block in range(first_block, LAST_BLOCK + 1)
            for index in range(self.random.randrange(3))
        ]

    def count_true_events(self, last_block):
        return sum(
            any(
                log.address in addresses and start <= log.block_number <= last_block
                for addresses, start in SOURCES
            )
            for log in self.logs
        )

    async def commit_record(self, mask, first_block, last_block, replaces=(), has_block_counts=False):
        sources = list_fingerprints(self.definition, mask)
        builder = RecordBuilder(RecordKind.EVENTS, sources, first_block, 1 << 20, has_block_counts)
        logs = build_batch(self.logs).slice_blocks(first_block, last_block)
        builder.append(logs.select(Matcher(self.definition, {}).match(logs, mask)), last_block, bytes(32))
        builder.finish()
        record = await builder.save(self.blobs, self.definition.key, 0)
        removals = [RemoveRecords(tuple(item.id for item in replaces))] if replaces else []
        if replaces or not self.state.coverage.overlaps(record):  # As `check_overlap` demands.
            self.commit(*removals, AddRecord(record))
        return record

    async def fill_gap(self):
        timelines = list_timelines(self.definition, RecordKind, [self.state.coverage])
        timelines = self.random.sample(timelines, self.random.choice([1, 1, 2, 3]))
        if (first_block := find_lowest_unclaimed(timelines)) <= LAST_BLOCK:
            gap = find_gap(timelines, first_block, min(LAST_BLOCK, first_block + self.random.randrange(9)))
            if all(first_block == timeline.start_block for timeline in timelines):
                first_block = 0  # As in a task that also fetches for an earlier source of another definition.
            await self.commit_record(
                gap.event_mask, first_block, gap.last_block, (), self.random.random() < 0.3
            )

    async def replace_records(self, *records):
        mask = sum(1 << bit for bit, fingerprint in enumerate(records[0].sources) if fingerprint)
        await self.commit_record(mask, records[0].first_block, records[-1].last_block, records)

    async def merge_or_repair(self):
        pairs = [
            pair
            for partition in self.state.partitions.values()
            for pair in pairwise(partition)
            if pair[0].last_block + 1 == pair[1].first_block
        ]
        if pairs:
            await self.replace_records(*self.random.choice(pairs)[: self.random.randint(1, 2)])

    async def roll_back(self):
        ancestor, ancestor_hash = self.random.randrange(LAST_BLOCK), self.random.choice([None, bytes(32)])
        self.commit(Rollback(ancestor, ancestor_hash, "reorg", 0.0))
        if ancestor_hash is not None:
            self.replace_logs(ancestor + 1)
            self.commit(AppendBlocks((bytes(32),) * (LAST_BLOCK - ancestor)), SetFinalized(30))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(20))
async def test_count_is_exact_after_every_commit(tmp_path, seed):
    chain = OverlappingChain(tmp_path, seed)
    counter = EventCounter(chain.blobs, ChildIndex(chain.blobs), chain.definition, tmp_path)
    for action in chain.random.choices(
        [chain.fill_gap, chain.merge_or_repair, chain.roll_back], [20, 6, 1], k=300
    ):
        await action()

        count = await counter.count_events(chain.snapshot)
        assert count.event_count == chain.count_true_events(chain.snapshot.watermark or -1)


async def test_repair_that_adds_rows_is_counted_again(tmp_path):
    chain = OverlappingChain(tmp_path)
    await chain.commit_record(0b001, 0, LAST_BLOCK)
    all_logs, chain.logs = chain.logs, chain.logs[::2]
    incomplete = await chain.commit_record(0b110, 0, LAST_BLOCK)
    await chain.count_events()

    chain.logs = all_logs
    await chain.replace_records(incomplete)

    assert await chain.count_events() == chain.count_true_events(LAST_BLOCK)


async def test_flipped_bit_in_the_cached_counts_never_changes_the_count(tmp_path):
    chain = OverlappingChain(tmp_path)
    for mask in (0b001, 0b110):
        builder = RecordBuilder(RecordKind.EVENTS, list_fingerprints(chain.definition, mask), 0, 0, False)
        logs = build_batch(chain.logs)
        builder.append(logs.select(Matcher(chain.definition, {}).match(logs, mask)), LAST_BLOCK, bytes(32))
        builder.finish()
        chain.commit(AddRecord(await builder.save(chain.blobs, chain.definition.key, 0)))
    expected = await chain.count_events()
    [path] = tmp_path.glob("*.counts")
    content = path.read_bytes()

    for offset, byte in enumerate(content):
        path.write_bytes(content[:offset] + bytes([byte ^ 1]) + content[offset + 1 :])
        assert await chain.count_events() == expected
