"""A chain's leader without a provider, for `benchmarks.year`. It needs the virtual clock.

The commit log on SQLite, the preconditions, the checkpoints, the garbage collector and the planners of all
merges are the product's. Records state their rows and sizes, but an object is an empty file and an inline
blob is zeros. Key runs and view layers are only their descriptions.
"""

import asyncio
import random
import time
from collections import Counter
from dataclasses import dataclass
from itertools import count
from pathlib import Path

import numpy as np

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.derived import page_store, planning
from chainfill.coordinator.head.inline_budget import InlineBudget
from chainfill.coordinator.maintenance.compaction import MergePlanner
from chainfill.coordinator.maintenance.garbage_collection import GarbageCollector
from chainfill.metastore import manifest, operations
from chainfill.metastore.chain_state import count_blob_bytes
from chainfill.metastore.derived import get_timeline, list_timeline_specs
from chainfill.metastore.election import acquire_leadership
from chainfill.metastore.header_chain import MAX_UNFINALIZED_BLOCKS
from chainfill.metastore.manifest import BlockId, InlineBlob, ManifestEntry, ObjectBlob, RecordKind, RowCount
from chainfill.metastore.object_keys import build_object_key
from chainfill.metastore.replica import ChainReplica
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.loader import parse_config
from chainfill.query.key_runs import builder, jobs
from chainfill.query.key_runs.extents import list_extents
from chainfill.query.views.stacks import plan_merges
from chainfill.storage import derived_pages
from chainfill.storage.key_runs.layout import BOUND_SIZE, PAGE_SIZE, SHARD_COUNT, RunInfo, RunSource
from chainfill.storage.record_builder import MAX_INLINE_BYTES, create_id, list_fingerprints
from tests.scenarios.virtual_time import Clock

CONFIG = """
[chains.year]
required_assurance = "fetched"
chain_id = 31337
rpc_urls = ["http://127.0.0.1:1"]

[sources.Factory]
events = ["Created(address indexed child)"]
chains.year = { addresses = ["0x00000000000000000000000000000000000000f0"], start_block = 1 }

[sources.Child]
events = ["Ping(uint256 id)"]
factories = [{ source = "Factory", event = "Created", parameter = "child" }]
transaction_fields = ["from"]
"""
INLINE_ROW_BYTES, OBJECT_ROW_BYTES, KEY_RUN_ROW_BYTES, TRANSACTION_BYTES = 180, 60, 120, 25
EVENTS_PER_CHILD = 5_000
EVENTS_PER_TRANSACTION = 3
MAX_VIEW_GROUPS = 1_000_000
SHARDS = bytes([1]) * SHARD_COUNT


@dataclass
class ViewLayer:
    first_block: int
    last_block: int
    row_count: int


class YearChain:
    def __init__(self, store, objects, block_seconds, events_per_second, finality_seconds, seed):
        self.store, self.objects = store, objects
        self.is_finality_stuck = False
        self.event_counts = Counter()
        """Of the events that were `saved` on the final branch, and `rewritten` by merges."""
        self.key_runs, self.view_layers = [], []
        self._block_seconds, self._block_events = block_seconds, events_per_second * block_seconds
        self._finality_depth = round(finality_seconds / block_seconds)
        self._random, self._numpy_random = random.Random(seed), np.random.default_rng(seed)
        self._query_definition = parse_config(CONFIG, Path()).chains["year"].definition
        self._serial_numbers = count(1)
        self._tasks = []

    async def start_term(self):
        """Return the seconds of real time that reading the state took."""
        await self.end_term()
        leadership, key = await acquire_leadership(self.store, "node", "url"), self._query_definition.key
        replica, start_time = ChainReplica(self.store, key), time.perf_counter()
        await replica.synchronize()
        seconds, state = time.perf_counter() - start_time, replica.state
        self.state, self._inline_budget = state, InlineBudget()
        self._committer = Committer(state, replica.log, leadership, lambda _: None)
        self._merge_planner = MergePlanner(state, lambda _: False, time.monotonic())
        collector = GarbageCollector(key, state, self._committer, self.objects)
        skip = manifest.SkipEpochs(state.feed.epoch + 1_000)
        await self._commit(skip, manifest.ProposeDefinition(self._query_definition))
        await self._committer.commit(collector.decide_namespace)
        if state.tip is None:
            await self._commit(manifest.SetBase(BlockId(0, bytes(32))))
        self._definition, [self.timeline_spec] = state.definition, list_timeline_specs(state.query_definition)
        self._tasks = [asyncio.create_task(self._committer.run()), asyncio.create_task(collector.run())]
        return seconds

    async def end_term(self):
        for task in self._tasks:
            if task.done():
                task.result()
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def append_blocks(self, block_count, is_abandoned=False):
        """Commit the blocks as the head follower does, and then their transaction fields."""
        state, first_block = self.state, self.state.tip.number + 1
        data = self._random.randbytes(32 * block_count)
        hashes = tuple([data[offset : offset + 32] for offset in range(0, len(data), 32)])
        head = BlockId(first_block + block_count - 1, hashes[-1])
        max_bytes = self._inline_budget.get_max_blob_bytes(state.inline_bytes, time.monotonic())
        records = await self._build_records(first_block, head, max_bytes, has_block_counts=True)
        self._inline_budget.record_bytes(sum(map(count_blob_bytes, records)), time.monotonic())
        await self._commit(
            manifest.AppendBlocks(hashes),
            *self._build_appends(records, is_head=True, level=AssuranceLevel.PROVEN),
            manifest.ReportHead(head.number, head.number, state.sequence),
            *self._decide_finality(head.number, first_block, hashes),
        )
        await self._derive_rows(records[-1], is_abandoned)
        if not is_abandoned:
            await self._pass_blocks(block_count)

    async def reorganize(self, depth):
        ancestor = self.state.tip
        await self.append_blocks(depth, is_abandoned=True)
        await self._commit(operations.Reorg(ancestor, manifest.REORG_REASON, time.time()))

    async def recover_from_outage(self, block_count):
        """The base rises above the missed blocks, and a worker fetches and rechecks them."""
        await self._pass_blocks(block_count)
        first_block = self.state.tip.number + 1
        base = BlockId(first_block + block_count - 1, self._random.randbytes(32))
        await self._commit(manifest.SetBase(base))
        await self._commit(
            operations.Finalize(base.number, manifest.FinalityMode.TAG, base.number, base.hash)
        )
        records = await self._build_records(first_block, base, MAX_INLINE_BYTES, has_block_counts=False)
        await self._commit(*self._build_appends(records))
        sources = tuple(filter(None, records[-1].sources))
        evidence = manifest.SetAssurance(sources, first_block, base.number, AssuranceLevel.RECHECKED)
        await self._commit(operations.Assure(evidence, self.state.sequence))
        await self._derive_rows(records[-1], is_abandoned=False)

    async def merge_records(self):
        while records := self._merge_planner.plan_merge(False, time.monotonic()):
            has_block_counts = records[-1].last_block > self.state.backfill_end_block
            counts = Counter()
            for item in (item for record in records for item in record.row_counts):
                counts[item.last_block if has_block_counts else records[-1].last_block] += item.count
            first, last = records[0], BlockId(records[-1].last_block, records[-1].last_block_hash)
            merged = await self._build_record(
                first.kind, first.first_block, last, counts, 0, has_block_counts
            )
            await self._commit(operations.Compact(merged, tuple(record.id for record in records)))
            self.event_counts["rewritten"] += counts.total() * (first.kind is RecordKind.EVENTS)

    async def merge_derived_pages(self):
        while pages := planning.choose_merge(get_timeline(self.state.derived, self.timeline_spec).pages):
            row_count = sum(page.row_count for page in pages)
            await self._save_page(pages[0].first_block, pages[-1].last_block, row_count)

    def update_key_runs(self):
        [records] = (items for (kind, _), items in self.state.partitions.items() if kind is RecordKind.EVENTS)
        while True:
            extents = list_extents(records, self.key_runs)
            self.key_runs = list(jobs.list_needed_runs(self.key_runs, SHARDS, extents).values())
            if not (chosen := jobs.choose_new_run(extents, SHARDS, 0, ())):
                merged = jobs.choose_merge(extents, builder.MAX_RUN_BYTES, is_busy=False)
                if not (chosen := [record for extent in merged for record in extent.records]):
                    return
            sources = tuple(
                RunSource(item.logs.checksum, item.first_block, item.last_block) for item in chosen
            )
            size, number = (
                KEY_RUN_ROW_BYTES * sum(item.row_count for item in chosen),
                next(self._serial_numbers),
            )
            self.key_runs.append(
                RunInfo(number, number, SHARDS, sources, 1 + size // (PAGE_SIZE + BOUND_SIZE))
            )

    async def _commit(self, *items):
        if not await self._committer.commit(lambda: items):
            raise RuntimeError(f"rejected: {self._committer._build_entry(items)}")

    async def _pass_blocks(self, block_count):
        """The checkpoints and the garbage collector run meanwhile."""
        Clock.seconds += block_count * self._block_seconds
        await asyncio.sleep(1e-6)

    def _decide_finality(self, head_block, first_block, hashes):
        state, depth = self.state, MAX_UNFINALIZED_BLOCKS if self.is_finality_stuck else self._finality_depth
        if (number := head_block - depth) <= state.backfill_end_block:
            return []
        block_hash = hashes[number - first_block] if number >= first_block else state.get_block_hash(number)
        finalize = operations.Finalize(number, manifest.FinalityMode.TAG, head_block, block_hash)
        return [*[finalize] * (not self.is_finality_stuck), manifest.SetBase(BlockId(number, block_hash))]

    def _build_appends(self, records, **options):
        context = operations.FetchContext(
            self._definition.version, self.state.branch_epoch, records[0].last_block
        )
        return [operations.Append(record, context, **options) for record in records]

    async def _build_records(self, first_block, last, max_inline_bytes, has_block_counts):
        """Return the record of children and that of events. The density varies by a factor of about 3."""
        mean = (last.number + 1 - first_block) * self._block_events * self._random.lognormvariate(-0.5, 1)
        event_count = int(self._numpy_random.poisson(mean))
        child_count = int(self._numpy_random.binomial(event_count, 1 / EVENTS_PER_CHILD))
        return [
            await self._build_record(
                kind, first_block, last, {last.number: row_count}, max_inline_bytes, has_block_counts
            )
            for kind, row_count in ((RecordKind.CHILDREN, child_count), (RecordKind.EVENTS, event_count))
        ]

    async def _build_record(self, kind, first_block, last, counts, max_inline_bytes, has_block_counts):
        record_id, row_count, is_events = create_id(), sum(counts.values()), kind is RecordKind.EVENTS
        child_bit = next(1 << bit for bit, source in enumerate(self._definition.sources) if source.factories)
        sizes = row_count * INLINE_ROW_BYTES, row_count * OBJECT_ROW_BYTES
        return ManifestEntry(
            record_id,
            kind,
            first_block,
            last.number,
            last.hash,
            list_fingerprints(self._definition, 3 if is_events else child_bit),
            await self._save_blob(record_id, "parquet", *sizes, max_inline_bytes),
            None if is_events else await self._save_blob(record_id, "children", *sizes, max_inline_bytes),
            tuple(RowCount(number, child_bit, value) for number, value in counts.items() if value),
            has_block_counts,
            first_timestamp=first_block * bool(row_count),
            last_timestamp=last.number * bool(row_count),
        )

    async def _save_blob(self, record_id, extension, inline_size, object_size, max_inline_bytes):
        if inline_size <= max_inline_bytes:
            return InlineBlob(bytes(inline_size)) if inline_size else None
        key = build_object_key(
            self.state.objects.namespace, self.state.object_generation, record_id, extension
        )
        await self.objects.put(key, b"")
        return ObjectBlob(key, object_size, self._random.getrandbits(64), footer_size=1)

    async def _derive_rows(self, record, is_abandoned):
        row_count = -(-record.row_count // EVENTS_PER_TRANSACTION)
        await self._save_page(record.first_block, record.last_block, row_count)
        if is_abandoned:
            return
        self.event_counts["saved"] += record.row_count
        layers = self.view_layers
        layers.append(
            ViewLayer(record.first_block, record.last_block, min(record.row_count, MAX_VIEW_GROUPS))
        )
        for run in plan_merges(layers, self.state.finalized_block):
            start, row_count = layers.index(run[0]), min(sum(item.row_count for item in run), MAX_VIEW_GROUPS)
            layers[start : start + len(run)] = [ViewLayer(run[0].first_block, run[-1].last_block, row_count)]

    async def _save_page(self, first_block, last_block, row_count):
        state, size = self.state, row_count * TRANSACTION_BYTES
        pages = get_timeline(state.derived, self.timeline_spec).pages
        may_inline = (
            sum(isinstance(page.blob, InlineBlob) for page in pages) < page_store.MAX_INLINE_PAGE_COUNT
        )
        max_bytes = derived_pages.MAX_INLINE_BYTES * may_inline
        blob = await self._save_blob(create_id(), "derived", size, size, max_bytes)
        page = manifest.DerivedPage(first_block, last_block, blob, row_count)
        position = state.get_snapshot(state.query_definition).feed_position
        await self._commit(
            operations.AppendDerivedRows(self.timeline_spec, (page,), position, state.fetch_epoch)
        )
