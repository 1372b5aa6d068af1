"""A model of a chain, of workers and of the leader's I/O, which drives the coordinator's state machines."""

import itertools
import random
import zlib
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec

from chainfill.coordinator.commit_requests import add_commit_request
from chainfill.coordinator.head.block_search import list_sparse_blocks
from chainfill.coordinator.head.follower import HeadFollower
from chainfill.coordinator.maintenance.compaction import SWEEP_INTERVAL_SECONDS, MergePlanner
from chainfill.coordinator.scheduling.scheduler import ProviderLimits, Scheduler
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import get_gate_mask, split_by_depth
from chainfill.metastore.manifest import (
    REORG_REASON,
    AddCheckpoint,
    AppendBlocks,
    BlockId,
    FinalityMode,
    InlineBlob,
    ManifestEntry,
    Mutation,
    ProposeDefinition,
    RecordKind,
    ReportHead,
    RowCount,
    SetBase,
)
from chainfill.metastore.operations import Append, FetchContext, Finalize, Reorg, list_unclippable_records
from chainfill.metastore.preconditions import PendingEntry, Rejection, build_entry
from chainfill.model.config import parse_config
from chainfill.protocol import CommitRequest, TaskStatus
from chainfill.rpc.client import BlockHeader
from chainfill.storage.record_builder import list_fingerprints

FINALITY_DEPTH = 8
CONFIG = f"""
[chains.test]
required_assurance = "fetched"
chain_id = 1
rpc_urls = ["http://127.0.0.1"]
chunk_size = 12
finality_depth = {FINALITY_DEPTH}
[sources.Root]
events = ["Created(address child)"]
chains.test = {{ addresses = ["0x{"11" * 20}"] }}
[sources.Child]
events = ["Created(address child)"]
factories = [{{ source = "Root", event = "Created", parameter = "child" }}]
[sources.Grandchild]
events = ["Swap(address sender)"]
factories = [{{ source = "Child", event = "Created", parameter = "child" }}]
"""
DEFINITION = parse_config(CONFIG, Path()).chains["test"].definition
ADDRESS_COUNT = 25
UNRELATED_LEVEL = 3
"""Of a source without factories or children, which `DEFINITION` lacks."""


@dataclass(frozen=True)
class Log:
    """Emitted by contract `address` of source `level`; below the last level it announces `child`."""

    block_number: int
    block_hash: bytes
    level: int
    address: int
    child: int


@dataclass(frozen=True)
class Block:
    header: BlockHeader
    logs: list[Log]


def is_match(log, children):
    return (
        log.level in (0, UNRELATED_LEVEL)
        or children.get((log.level, log.address), 1 << 62) <= log.block_number
    )


def add_children(children, logs):
    for log in logs:
        key = (log.level + 1, log.child)
        children[key] = min(children.get(key, 1 << 62), log.block_number)


def select_logs(logs, kind, source_mask, children):
    shift = int(kind is RecordKind.CHILDREN)
    return [log for log in logs if source_mask >> (log.level + shift) & 1 and is_match(log, children)]


def list_stages(work):
    stages = [(RecordKind.CHILDREN, mask) for mask in split_by_depth(DEFINITION, work.child_mask)]
    return stages + [(RecordKind.EVENTS, work.event_mask)] * bool(work.event_mask)


def compute_truth(blocks, definition):
    logs, children = [log for block in blocks for log in block.logs], {}
    for level in (0, 1):
        add_children(children, select_logs(logs, RecordKind.CHILDREN, 2 << level, children))
    return select_logs(logs, RecordKind.EVENTS, (1 << len(definition.sources)) - 1, children)


class Chain:
    def __init__(self, rng):
        self.rng = rng
        self.by_hash = {}
        self.blocks = []
        self.abandoned = None
        self.highest_finalized = 0

    def mine(self, count):
        for _ in range(count):
            number, block_hash = len(self.blocks), self.rng.randbytes(32)
            parent_hash = self.blocks[-1].header.hash if self.blocks else bytes(32)
            levels = [level for level, share in enumerate((0.1, 0.4, 0.8, 0.3)) if self.rng.random() < share]
            logs = [
                Log(
                    number,
                    block_hash,
                    level,
                    self.rng.randrange(ADDRESS_COUNT),
                    self.rng.randrange(ADDRESS_COUNT),
                )
                for level in (levels if number else ())
            ]
            self.blocks.append(Block(BlockHeader(number, block_hash, parent_hash, number + 1), logs))
            self.by_hash[block_hash] = self.blocks[-1]
        self.highest_finalized = max(self.highest_finalized, len(self.blocks) - 1 - FINALITY_DEPTH)

    def reorganize(self, crosses_finality):
        lowest = 0 if crosses_finality else self.highest_finalized
        if (
            self.abandoned
            and not crosses_finality
            and self.abandoned[0] >= lowest
            and self.rng.random() < 0.3
        ):
            self.blocks, self.abandoned = self.abandoned[1], None
            return
        head = len(self.blocks) - 1
        if lowest < head:
            ancestor = self.rng.randint(max(lowest, head - 40), head - 1)
            self.replace_blocks(ancestor, max(1, head - ancestor + self.rng.randint(-2, 2)))

    def replace_blocks(self, ancestor, new_block_count):
        self.abandoned = (ancestor, self.blocks)
        self.blocks = self.blocks[: ancestor + 1]
        self.mine(new_block_count)

    def get_branch(self, tip_hash):
        blocks = []
        while tip_hash in self.by_hash:
            blocks.append(self.by_hash[tip_hash])
            tip_hash = blocks[-1].header.parent_hash
        return blocks[::-1]

    def get_header(self, number):
        return self.blocks[number].header if number < len(self.blocks) else None


@dataclass
class RunningTask:
    task: object
    definition: object
    next_blocks: dict
    """The next block of each stage."""


class World:
    def __init__(self, seed, crosses_finality=False):
        self.rng = random.Random(seed)
        self.crosses_finality = crosses_finality
        self.chain = Chain(self.rng)
        self.chain.mine(self.rng.randint(5, 120))
        self.limits = ProviderLimits(self.rng.choice([None, 4]), self.rng.random() < 0.85)
        self.ids = map(str, itertools.count())
        self.rows = {}
        self.entries, self.checkpoint = [], (0, ChainState().encode_checkpoint())
        self.tasks, self.commit_requests = {}, []
        self.delayed_requests = []
        self.counts = Counter()
        self.time = 0.0
        self.definition = DEFINITION
        self.fail_over()

    def commit_entry(self, entry):
        self.counts.update(type(operation).__name__ for operation in entry.operations)
        branch_epoch = self.state.branch_epoch
        self.commit(entry.mutations)
        if self.state.branch_epoch > branch_epoch:
            self.commit_requests, self.delayed_requests = self.commit_requests + self.delayed_requests, []

    def commit(self, mutations):
        if mutations:
            self.entries.append(msgspec.msgpack.encode(mutations))
            self.state.apply(len(self.entries), mutations)
            for task_id in self.scheduler.find_obsolete_tasks():
                self.scheduler.release_task(task_id)  # Its worker may never hear of it.

    def fail_over(self):
        self.state = ChainState.decode_checkpoint(*self.checkpoint)
        for payload in self.entries[self.state.sequence :]:
            self.state.apply(self.state.sequence + 1, msgspec.msgpack.decode(payload, type=list[Mutation]))
        self.scheduler = Scheduler(self.state, self.ids.__next__)
        self.follower = HeadFollower(self.state, ["endpoint"], self.time)
        self.head_operations = None
        self.commit([ProposeDefinition(self.definition)])
        for running in self.tasks.values():
            if self.rng.random() < 0.7:
                self.scheduler.adopt_task(running.task)

    def write_checkpoint(self):
        self.checkpoint = (self.state.sequence, self.state.encode_checkpoint())

    def read_rows(self, record):
        source_mask = record.source_mask >> (record.kind is RecordKind.CHILDREN)
        return [
            log
            for log in self.rows[record.id]
            if record.first_block <= log.block_number <= record.last_block and source_mask >> log.level & 1
        ]

    def read_children(self):
        children = {}
        for record in self.state.get_records(RecordKind.CHILDREN):
            add_children(children, self.read_rows(record))
        return children

    def build_record(self, kind, sources, first_block, header, logs, has_block_counts):
        shift = int(kind is RecordKind.CHILDREN)
        counts = Counter((log.block_number if has_block_counts else header.number, log.level) for log in logs)
        record = ManifestEntry(
            id=next(self.ids),
            kind=kind,
            first_block=first_block,
            last_block=header.number,
            last_block_hash=header.hash,
            sources=sources,
            logs=InlineBlob(b"rows"),
            row_counts=tuple(
                RowCount(block, 1 << level + shift, count) for (block, level), count in counts.items()
            ),
            has_block_counts=has_block_counts,
            content_digest=zlib.crc32(repr(logs).encode()),
        )
        self.rows[record.id] = logs
        return record

    def index_blocks(self, definition, kind, mask, blocks, children, has_block_counts):
        logs = select_logs([log for block in blocks for log in block.logs], kind, mask, children)
        sources = list_fingerprints(definition, mask)
        return self.build_record(
            kind, sources, blocks[0].header.number, blocks[-1].header, logs, has_block_counts
        )

    def build_prefixes(self, records, last_block):
        return tuple(
            self.build_record(
                record.kind,
                record.sources,
                record.first_block,
                self.chain.get_branch(record.last_block_hash)[last_block].header,
                [log for log in self.read_rows(record) if log.block_number <= last_block],
                record.has_block_counts,
            )
            for record in records
        )

    def build_context(self, definition, record):
        return FetchContext(definition.version, self.state.branch_epoch, record.last_block)

    def lease_task(self):
        task = self.scheduler.lease_task(self.limits, 1 << 30)
        if task is not None:
            assert self.limits.allows_topic_scans or not task.pending_discovery_mask
            self.counts["combined"] += bool(task.event_mask and task.child_mask)
            definition = self.scheduler.leases[task.id].definition
            for kind, mask in list_stages(task):
                scope = ManifestEntry(
                    "", kind, task.first_block, task.last_block, b"", list_fingerprints(definition, mask)
                )
                is_stored = self.state.coverage.overlaps(scope)
                assert not is_stored or self.scheduler.repairs.is_pending(scope), f"{scope} is fetched again"
            self.tasks[task.id] = RunningTask(
                task, definition, dict.fromkeys(list_stages(task), task.first_block)
            )

    def advance_task(self, is_faulty=False):
        """Submit the next record of one stage. A faulty worker doesn't wait for the frontier."""
        if not self.tasks:
            return
        running = self.rng.choice(list(self.tasks.values()))
        task = running.task
        (kind, mask), first_block = self.rng.choice(list(running.next_blocks.items()))
        last_block = task.last_block if task.replaces else self.rng.randint(first_block, task.last_block)
        frontier = self.state.coverage.get_frontier(DEFINITION, get_gate_mask(DEFINITION, kind, mask))
        if last_block >= len(self.chain.blocks) or (frontier < last_block and not is_faulty):
            return
        # A record is fetched in several requests, so a reorg below finality can fall between them.
        middle = self.rng.randint(first_block, last_block)
        blocks = self.chain.blocks[first_block:middle]
        if self.crosses_finality and is_faulty and self.rng.random() < 0.3:
            self.chain.reorganize(True)
            if last_block >= len(self.chain.blocks):
                return
        blocks += self.chain.blocks[middle : last_block + 1]
        record = self.index_blocks(running.definition, kind, mask, blocks, self.read_children(), False)
        context = FetchContext(task.definition_version, task.branch_epoch, frontier)
        if task.is_repair:
            self.submit_repair(task.id, record, context, task.replaces[0])
        else:
            self.commit_requests.append(CommitRequest("test", task.id, context, record))
        running.next_blocks[kind, mask] = last_block + 1
        if task.id in self.scheduler.leases:
            status = TaskStatus(
                task.id, last_block + 1, task.last_block, 5, 0, self.rng.uniform(0.2, 6), 1, b"hint"
            )
            self.scheduler.update_task(status)
        if last_block == task.last_block:
            del running.next_blocks[kind, mask]
        if not running.next_blocks:
            del self.tasks[task.id]
            if task.id in self.scheduler.leases:
                self.scheduler.release_task(task.id, is_finished=True)

    def split_task(self):
        for task_id in self.scheduler.choose_splits(1, has_empty_worker=True):
            running = self.tasks[task_id]
            next_block = max(running.next_blocks.values())
            if len(running.next_blocks) == 1 and next_block < running.task.last_block:
                last_block = (next_block + running.task.last_block) // 2
                running.task = msgspec.structs.replace(running.task, last_block=last_block)
                self.scheduler.update_task(TaskStatus(task_id, next_block, last_block))

    def expire_lease(self):
        """The worker is dead, or only paused and goes on submitting records."""
        if self.tasks:
            task_id = self.rng.choice(list(self.tasks))
            if task_id in self.scheduler.leases:
                self.scheduler.release_task(task_id)
            if self.rng.random() < 0.5:
                del self.tasks[task_id]

    def deliver_commit_requests(self, duplicate_share=0.2):
        self.rng.shuffle(self.commit_requests)
        batch = self.commit_requests[: self.rng.randint(1, 4)]
        self.commit_requests = self.commit_requests[len(batch) :] + [
            request for request in batch if self.rng.random() < duplicate_share
        ]
        entry = PendingEntry(self.state)
        rejections = [add_commit_request(entry, request) for request in batch]
        self.counts["rejections"] += sum(rejection is not None for rejection in rejections)
        if entry.operations:
            self.commit_entry(entry)

    def pause_worker(self):
        """Its commit requests arrive after the next rollback."""
        self.delayed_requests += self.commit_requests

    def abandon_undelivered_record(self):
        """A reorg below finality replaces the last block of a record that is not delivered yet."""
        if self.commit_requests:
            ancestor = max(0, self.rng.choice(self.commit_requests).record.last_block - 3)
            self.delayed_requests, self.commit_requests = self.delayed_requests + self.commit_requests, []
            self.chain.replace_blocks(ancestor, len(self.chain.blocks) - ancestor)

    def merge_records(self):
        now = self.state.sequence % 2 * SWEEP_INTERVAL_SECONDS
        records = MergePlanner(self.state, self.scheduler.is_busy, 0).plan_merge(False, now)
        if records is not None:
            task = self.scheduler.lease_merge(records)
            logs = [log for record in records for log in self.read_rows(record)]
            header = self.chain.by_hash[records[-1].last_block_hash].header
            first = records[0]
            record = self.build_record(
                first.kind, first.sources, first.first_block, header, logs, task.keeps_block_counts
            )
            ids = tuple(record.id for record in records)
            self.commit_requests.append(
                CommitRequest("test", task.id, self.build_context(self.definition, record), record, ids)
            )
            self.scheduler.release_task(task.id)

    def step_follower(self, is_faulty=False):
        """Prepare an entry or commit it, so that reorgs and other commits fall between the two.

        `head_harness.py` has the real follower. This one knows the chain, so that many seeds can run.
        """
        self.time += 0.4
        if self.head_operations is None:
            self.head_operations = self.state.branch_epoch, self.prepare_head_operations()
            return
        (epoch, operations), self.head_operations = self.head_operations, None
        if operations and not is_faulty and epoch == self.state.branch_epoch:
            self.commit_head_operations(operations)

    def commit_head_operations(self, operations):
        if isinstance(reorg := operations[0], Reorg):
            records = list_unclippable_records(self.state, reorg.ancestor.number)
            operations = [replace(reorg, prefixes=self.build_prefixes(records, reorg.ancestor.number))]
        entry = build_entry(self.state, operations)
        if not isinstance(entry, Rejection):
            self.commit_entry(entry)
        return not isinstance(entry, Rejection)

    def prepare_head_operations(self):
        state, blocks = self.state, self.chain.blocks
        head_block, tip = len(blocks) - 1, state.tip

        def get_block(number):
            return BlockId(number, blocks[number].header.hash)

        final = get_block(max(0, head_block - FINALITY_DEPTH))
        finalize = Finalize(final.number, FinalityMode.CONFIGURED_DEPTH, head_block, None)
        if tip is not None and (tip.number > head_block or tip != get_block(tip.number)):
            stored = [*list_sparse_blocks(state), *state.blocks]
            shared = [item for item in stored if item.number <= head_block and item == get_block(item.number)]
            reorg = Reorg(shared[-1], REORG_REASON, 0.0, is_chain_id_checked=True)
            return [reorg] if reorg.ancestor.number < head_block else []
        if tip is None or final.number > tip.number + 32:
            report = ReportHead(head_block, None, state.sequence)
            return [AddCheckpoint(get_block(0)), SetBase(final), finalize, report]
        is_following = self.follower.can_index(state.definition)
        is_following = is_following and not self.scheduler.has_unleased_blocks(state.definition)
        last_block = min(head_block, tip.number + 16 * is_following)
        hashes = tuple(block.header.hash for block in blocks[tip.number + 1 : last_block + 1])
        operations = [AppendBlocks(hashes)] * bool(hashes) + [
            ReportHead(head_block, last_block, state.sequence)
        ]
        for definition in self.follower.list_indexable_definitions() if is_following else ():
            if (first_block := self.follower.find_first_missing(definition)) <= last_block:
                gap = self.follower.find_gap(definition, first_block, last_block)
                operations += self.index_gap(definition, gap, blocks[first_block : gap.last_block + 1])
                break
        if (state.finalized_block or 0) < final.number <= last_block:
            operations.append(finalize)
        covered = min(map(self.follower.find_first_missing, state.definitions)) - 1
        if (number := min(covered, state.finalized_block or 0)) > state.backfill_end_block:
            operations.append(SetBase(get_block(number)))
        return operations if len(operations) > 1 or state.unverified_records else []

    def index_gap(self, definition, gap, blocks):
        logs, children = [log for block in blocks for log in block.logs], self.read_children()
        for mask in split_by_depth(DEFINITION, gap.child_mask):
            add_children(children, select_logs(logs, RecordKind.CHILDREN, mask, children))
        records = [
            self.index_blocks(definition, *stage, blocks, children, True) for stage in list_stages(gap)
        ]
        return [Append(item, self.build_context(definition, item), is_head=True) for item in records]

    def list_actions(self):
        return [
            (self.lease_task, 8),
            (self.advance_task, 22),
            (lambda: self.advance_task(is_faulty=True), 3),
            (self.split_task, 2),
            (self.expire_lease, 1),
            (self.deliver_commit_requests, 12),
            (self.pause_worker, 2),
            (self.abandon_undelivered_record, 0.5 * self.crosses_finality),
            (self.merge_records, 2),
            (self.step_follower, 30),
            (lambda: self.step_follower(is_faulty=True), 2),
            (lambda: self.chain.mine(self.rng.choice([1, 1, 1, 2, 3])), 5),
            (lambda: self.chain.mine(45), 0.2),
            (lambda: self.chain.reorganize(self.crosses_finality and self.rng.random() < 0.3), 2),
            (self.write_checkpoint, 1),
            (self.fail_over, 0.7),
        ]

    def run_random_step(self):
        functions, weights = zip(*self.list_actions(), strict=True)
        self.rng.choices(functions, weights)[0]()

    def run_maintenance(self):
        """Return whether no maintenance is left."""
        return True

    def get_last_correct_block(self):
        return 1 << 62

    def run_until_live(self):
        """Stop the faults. A shorter branch is accepted only once it grows, so the chain goes on."""
        self.chain.mine(45)
        head = self.chain.blocks[-1].header
        for index in range(5000):
            is_idle = self.run_maintenance()
            snapshot = self.state.get_snapshot(self.state.query_definition)
            if is_idle and (snapshot.watermark, snapshot.watermark_hash) == (head.number, head.hash):
                return
            for task_id in self.tasks.keys() - self.scheduler.leases.keys():
                del self.tasks[task_id]
            if self.rng.random() < 0.02:
                self.expire_lease()  # A worker ends a task when one of its records is rejected.
            if index == 4000 and self.tasks:  # The random choice may always have missed the one that waits.
                self.scheduler.release_task(next(iter(self.scheduler.leases)))
                continue
            self.lease_task()
            self.advance_task()
            self.deliver_commit_requests(duplicate_share=0)
            self.step_follower()
        raise AssertionError(f"the watermark stays at {snapshot.watermark}, below the head {head.number}")

    def check_no_overlap(self):
        for kind, source in itertools.product(RecordKind, DEFINITION.sources):
            records = [
                record for record in self.state.get_records(kind) if source.fingerprint in record.sources
            ]
            assert all(left.last_block < right.first_block for left, right in itertools.pairwise(records))

    def check_events(self):
        """The events through the watermark are exactly those of the stored branch."""
        snapshot = self.state.get_snapshot(self.state.query_definition)
        if snapshot.watermark is None:
            return
        last_block = min(snapshot.watermark, self.get_last_correct_block())
        expected = compute_truth(
            self.chain.get_branch(self.state.tip.hash)[: last_block + 1], snapshot.definition
        )
        rows = (log for record in snapshot.get_records(RecordKind.EVENTS) for log in self.read_rows(record))
        stored = [log for log in rows if log.level < len(snapshot.definition.sources)]
        assert Counter(log for log in stored if log.block_number <= last_block) == Counter(expected)
        assert snapshot.saved_event_count == len(stored)
