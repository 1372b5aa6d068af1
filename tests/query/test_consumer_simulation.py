"""Seeded config changes, prunes and restores over a provider whose every answer differs.

Idle cursors, anchors and table copies must notice each row that is no longer what they have read.
"""

import copy
from dataclasses import dataclass, field
from functools import partial
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest

from chainfill.coordinator.head.indexer import BlockLogs, plan_head_records
from chainfill.coordinator.scheduling.copy_planner import CopyPlanner
from chainfill.coordinator.scheduling.gaps import find_gap, find_lowest_unclaimed, list_timelines
from chainfill.metastore import chain_state, refetched_rows
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    MarkRestored,
    ProposeDefinition,
    RecordKind,
    SetFinalized,
    SetUncheckedBlocks,
)
from chainfill.metastore.operations import ActivateConfig, Append, FetchContext, Prune, build_mutations
from chainfill.metastore.source_dependencies import find_dependent_fingerprints, find_unused_fingerprints
from chainfill.model.logs import LogBatch
from chainfill.query import cursor_checks
from chainfill.query.children import ChildLister, build_child_filter
from chainfill.query.cursors import decode_cursor
from chainfill.query.errors import ReorgError
from chainfill.query.filters import build_event_filter
from chainfill.query.positions import get_block_end
from chainfill.query.selection import Selection
from chainfill.query.snapshots import Anchor, ChainReader, RangeRequest
from chainfill.query.table_changes import FeedCursor, list_table_updates, narrow_table_changes
from chainfill.storage.child_index import ChildIndex
from chainfill.storage.record_content import read_record_rows
from tests.model.config.test_parts import (
    ALL_BLOCKS,
    CONTRACTS,
    LAST_BLOCK,
    NAMED_EVENTS,
    build_definition,
    change_source,
    create_sources,
    generate_logs,
)
from tests.model.logs.builders import format_hex
from tests.query.stored_chain import StoredChain

pytestmark = pytest.mark.slow

STEP_COUNT = 25
QUERIES = [
    (RecordKind.EVENTS, {}),
    *((RecordKind.EVENTS, {"sources": [name]}) for name in create_sources()),
    (RecordKind.EVENTS, {"sources": ["Child"], "addresses": [format_hex(CONTRACTS[3])]}),
    (RecordKind.EVENTS, {"addresses": [format_hex(CONTRACTS[0])]}),
    (RecordKind.CHILDREN, {}),
    (RecordKind.CHILDREN, {"sources": ["Child"], "parents": [format_hex(CONTRACTS[0])]}),
]


class OperatedChain(StoredChain):
    def __init__(self, directory, random, definition):
        super().__init__(directory, definition, LAST_BLOCK)
        self.commit(SetFinalized(LAST_BLOCK))
        self.random, self.logs = random, generate_logs(random)
        self.lister, self.children = ChildLister(self.scanner), ChildIndex(self.blobs)
        """Those of an API process, which only a restore ends."""

    def run_operation(self, operation):
        self.commit(*build_mutations(self.state, operation))

    async def apply_definition(self, definition):
        self.run_operation(ProposeDefinition(definition))
        parts, planner = self.state.definitions[-1], CopyPlanner(self.state)
        timelines = list_timelines(parts, RecordKind, [self.state.coverage])
        while (first_block := find_lowest_unclaimed(timelines)) <= LAST_BLOCK:
            plan = planner.plan_copy(parts, timelines, 40) if self.random.random() < 0.95 else None
            if plan is None:
                gap, inputs = find_gap(timelines, first_block, min(first_block + 19, LAST_BLOCK)), ()
                logs = self.logs.take(
                    np.flatnonzero([self.random.random() < 0.9 for _ in range(len(self.logs))])
                )
            else:
                gap, inputs = plan
                logs = LogBatch.merge([rows async for rows in read_record_rows(self.blobs, *inputs)])
            await (index := ChildIndex(self.blobs)).synchronize(self.state.get_snapshot(parts))
            block_logs = BlockLogs(logs.slice_blocks(gap.first_block, gap.last_block), [])
            fingerprints = tuple(key for record in inputs for key in record.sources if key)
            for plan in plan_head_records(index, parts, gap, block_logs, bytes(32), 1 << 20):
                context = FetchContext(parts.version, 0, LAST_BLOCK, input_fingerprints=fingerprints)
                self.run_operation(Append(await plan.save(self.blobs, parts.key, 0), context))
        # The leader repairs these blocks of a source that returns. Here that finds no difference.
        if fingerprints := tuple(
            self.state.unchecked_blocks.keys() & {item.fingerprint for item in parts.sources}
        ):
            self.commit(SetUncheckedBlocks(fingerprints, 0, LAST_BLOCK, is_unchecked=False))
        if self.state.pending_definition:
            self.run_operation(ActivateConfig(0.0))
        self.definition = self.state.query_definition

    def prune_sources(self):
        if unused := find_unused_fingerprints(self.state):
            fingerprints = find_dependent_fingerprints(self.state, [self.random.choice(sorted(unused))])
            self.run_operation(Prune(frozenset(fingerprints & unused), self.random.choice([0, 30])))

    async def pin_range(self, selection, **fields):
        replica = SimpleNamespace(state=self.state, has_seen=bool, is_confirmed=bool, synchronize=AsyncMock())
        reader = ChainReader(replica, self.definition, self.scanner)
        return await reader.pin(RangeRequest(to_block=LAST_BLOCK, timeout=0, **fields), selection)

    async def read_rows(self, selection):
        """Return the block first, and then all that identifies a row."""
        names = [source.name for source in self.definition.sources]
        if selection.kind is RecordKind.CHILDREN:
            lister, child_filter = ChildLister(self.scanner), selection.get_filter(self.definition)
            page = await lister.read_page(
                self.snapshot, child_filter, ALL_BLOCKS, 10_000, ChildIndex(self.blobs)
            )
            assert (
                page.logs
                == (
                    await self.lister.read_page(
                        self.snapshot, child_filter, ALL_BLOCKS, 10_000, self.children
                    )
                ).logs
            )
            logs, labels = (
                page.logs,
                zip(map(names.__getitem__, page.source_index), map(bytes, page.address), strict=True),
            )
        else:
            logs = await self.read_logs(selection.get_filter(self.definition), ALL_BLOCKS)
            labels = (names[(mask & -mask).bit_length() - 1] for mask in logs.source_mask.tolist())
        return set(zip(logs.block_number.tolist(), logs.log_index.tolist(), labels, strict=True))


def create_selection(kind, filters):
    build_filter = partial(build_event_filter if kind is RecordKind.EVENTS else build_child_filter, **filters)
    return Selection(build_filter, filters.get("sources", ()), kind=kind)


@dataclass
class Reader:
    selection: Selection
    """Kept between updates, as in an open stream."""
    rows: set = field(default_factory=set)
    cursor: object = None

    async def check_and_update(self, chain):
        rows, kept_block = await chain.read_rows(self.selection), LAST_BLOCK
        if self.cursor is not None:
            try:
                await chain.pin_range(self.selection, anchor=Anchor(self.cursor.branch_epoch, LAST_BLOCK))
                assert rows == self.rows
            except ReorgError as error:
                assert all(row[0] > error.details["ancestor_block"] for row in rows ^ self.rows)
            try:
                await chain.pin_range(self.selection, cursor=self.cursor)
            except ReorgError as error:
                kept_block = error.details["ancestor_block"]
                await chain.pin_range(self.selection, cursor=decode_cursor(error.details["resume_cursor"], 0))
            assert all(row[0] > kept_block for row in rows ^ self.rows)
        self.selection.config_changes.clear()
        pinned = await chain.pin_range(self.selection)
        self.rows, self.cursor = rows, pinned.create_cursor(0, get_block_end(LAST_BLOCK), follows_chain=True)


@dataclass
class TableReader:
    tables: dict = field(default_factory=dict)
    cursor: object = None

    async def check_and_update(self, chain):
        tables = {}
        narrowed = self.cursor and await narrow_table_changes(
            chain.scanner, chain.state, chain.definition, self.cursor
        )
        for update in list_table_updates(chain.state, chain.definition, self.cursor, narrowed):
            filters = {"sources": [update.source], "events": [update.event]}
            rows = tables[update.name] = await chain.read_rows(create_selection(RecordKind.EVENTS, filters))
            ranges = [(item.first_block, item.last_block) for item in update.changed_blocks]
            for block, *_ in rows ^ self.tables.get(update.name, set()):
                assert any(first <= block and (last is None or block <= last) for first, last in ranges)
        self.tables = tables
        self.cursor = FeedCursor("", chain.definition.version, chain.snapshot.feed_position, LAST_BLOCK)


def change_blocks(random, sources, *_):
    """The ranges overlap, so that no source ends below its factories' start."""
    source = random.choice(list(sources.values()))
    if random.random() < 0.3:
        source["start_block"] = random.choice([0, random.randrange(30)])
    elif source.pop("end_block", None) is None or random.random() < 0.7:
        source["end_block"] = random.randint(max(30, source["start_block"]), LAST_BLOCK + 5)


async def run_seed(directory, seed, change_source=change_source):
    random, configs = Random(seed), [create_sources()]
    chain = OperatedChain(directory, random, build_definition(configs[0]))
    consumers = [Reader(create_selection(*query)) for query in QUERIES * 2] + [TableReader(), TableReader()]
    backup = None
    for step in range(1, STEP_COUNT):
        sources = copy.deepcopy(random.choice(configs[-4:]))
        if random.random() < 0.5:
            for _ in range(random.randint(1, 2)):
                change_source(random, sources, NAMED_EVENTS, random.random() < 0.5, 0)
            configs.append(sources)
        if step > 1 and random.random() < 0.1:
            backup = chain.state.sequence, chain.state.encode_checkpoint()
        elif backup and random.random() < 0.1:
            chain.state = ChainState.decode_checkpoint(*backup)
            chain.commit(MarkRestored(1000 * step))
            chain.children = ChildIndex(chain.blobs)
        await chain.apply_definition(build_definition(configs[0] if step == 1 else sources))
        if random.random() < 0.4:
            chain.prune_sources()
        for consumer in random.sample(consumers, len(consumers) // 3):
            await consumer.check_and_update(chain)


@pytest.mark.parametrize("seed", range(8))
async def test_consumers_notice_every_changed_row(tmp_path, monkeypatch, seed):
    if seed % 4 == 3:
        for module in (chain_state, refetched_rows, cursor_checks):
            monkeypatch.setattr(module, "RETAINED_DEFINITIONS", 2)
    await run_seed(tmp_path, seed)


@pytest.mark.parametrize("seed", range(4))
async def test_consumers_notice_every_row_that_a_block_range_changes(tmp_path, seed):
    await run_seed(tmp_path, seed, change_blocks)


@pytest.mark.parametrize(
    "rule", ["metastore.refetched_rows.list_replaced_parts", "metastore.operations.find_proposal_changes"]
)
async def test_simulation_detects_a_removed_rule(tmp_path, monkeypatch, rule):
    monkeypatch.setattr(f"chainfill.{rule}", lambda *_: [])
    with pytest.raises(AssertionError):
        for seed in range(8):
            await run_seed(tmp_path / str(seed), seed)
