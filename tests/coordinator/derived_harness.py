"""A leader's derived timelines over real records, pages and preconditions, with a provider in memory."""

import asyncio
import hashlib
from dataclasses import replace
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec

from chainfill.cli.prune import _report_derived_rows
from chainfill.coordinator.committer import Committer
from chainfill.coordinator.derived.driver import DerivedDriver
from chainfill.coordinator.derived.fetchers import create_fetcher
from chainfill.coordinator.maintenance.garbage_collection import GarbageCollector
from chainfill.coordinator.maintenance.pruning import Pruner
from chainfill.coordinator.scheduling.gaps import find_gap, find_lowest_unclaimed, list_timelines
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.derived import get_frontier, get_timeline, list_timeline_specs
from chainfill.metastore.manifest import (
    AddRecord,
    BlockId,
    MarkRestored,
    ProposeDefinition,
    RecordKind,
    SetBase,
    SetUncheckedBlocks,
)
from chainfill.metastore.operations import ActivateConfig, FetchContext, Repair
from chainfill.metastore.prune_requests import PruneRequest
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.metastore.source_dependencies import find_unused_fingerprints
from chainfill.model.abi import parse_signature
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.config.parts import find_covering_rules
from chainfill.rpc.errors import RpcError
from chainfill.rpc.recent_receipts import RecentReceipts
from chainfill.storage import BlobStore
from chainfill.storage.child_index import ChildIndex
from chainfill.storage.derived_pages import DerivedReader
from chainfill.storage.object_store.local import DirectoryStore
from chainfill.storage.record_builder import RecordBuilder, list_fingerprints, select_rows
from chainfill.storage.record_comparison import compare_records
from tests.model.logs.builders import Log, build_batch, format_hex
from tests.query.stored_chain import encode_word, parse_definition

STATE_BLOCK_COUNT = 128
RECORD_BLOCK_COUNT = 50
SETTLE_TIMEOUT_SECONDS = 120
CONTRACTS = [bytes([0x20 + index]) * 20 for index in range(4)]
PAID, PINGED = "Paid(address indexed owner)", "Pinged(address indexed owner)"
TIMINGS = "first_event", "every_event", "latest"


def compute_hash(*values):
    return hashlib.sha256(repr(values).encode()).digest()


def build_definition(
    contracts=CONTRACTS[:2], events=(PAID,), fields=("from",), has_pool=True, timings=TIMINGS
):
    """`Token` has a table for each timing, and `Pool` only transaction fields."""
    text = f"[sources.Token]\nevents = {list(events)}\ntransaction_fields = {list(fields)}\n"
    text += f"chains.test.addresses = {list(map(format_hex, contracts))}\n"
    if has_pool:
        text += f'[sources.Pool]\nevents = ["{PAID}"]\ntransaction_fields = ["from"]\n'
        text += f'chains.test.addresses = ["{format_hex(CONTRACTS[3])}"]\n'
    for timing in timings:
        text += (
            f'[calls.{timing}]\nsource = "Token"\nevent = "Paid"\narguments = ["owner"]\nat = "{timing}"\n'
        )
        text += f'function = "{timing}(address owner) returns (bytes32 value)"\n'
    return parse_definition(text)


class Provider:
    """Below its last `STATE_BLOCK_COUNT` blocks, it refuses all values or only those of `saved_values`."""

    def __init__(self, seed):
        self.random = Random(seed)
        self.blocks = [[]]
        self.saved_values = set()
        self.refuses_old_blocks = True
        self.refused_blocks = range(0)
        self.salt = 0
        """Another one changes all values."""
        self.latest_salt = 0

    @property
    def head_block(self):
        return len(self.blocks) - 1

    def build_logs(self, number):
        block_hash, random = self.random.randbytes(32), self.random
        return [
            Log(
                number,
                index,
                index,
                random.choice(CONTRACTS),
                (
                    parse_signature(random.choice([PAID, PAID, PINGED])).topic0,
                    encode_word(random.randrange(100, 140)),
                ),
                block_hash=block_hash,
                transaction_hash=random.randbytes(32),
            )
            for index in range(random.randrange(4))
        ]

    def get_output(self, timing, block_hash, key):
        return compute_hash(self.salt, self.latest_salt if timing == "latest" else block_hash, timing, key)

    def get_address(self, name, block_hash, transaction_hash):
        return compute_hash(self.salt, name, block_hash, transaction_hash)[:20]

    def _check_state(self, number, value):
        is_old = number <= self.head_block - STATE_BLOCK_COUNT
        if number in self.refused_blocks or (
            is_old and (self.refuses_old_blocks or value in self.saved_values)
        ):
            raise RpcError(f"block {number} is pruned")

    async def execute_calls(self, call, requests, _priority):
        for request in requests:
            output = self.get_output(call.timing, request.block_hash, request.key)
            if call.timing != "latest":
                self._check_state(request.block_number, output)
            yield [output]

    async def complete_transactions(self, transactions, fields, _priority):
        for item in transactions:
            for name in set(fields) - item.values.keys():
                value = self.get_address(
                    name, bytes.fromhex(item.block_hash[2:]), bytes.fromhex(item.hash[2:])
                )
                self._check_state(item.block_number, value)
                item.values[name] = value


class Leader:
    def __init__(self, directory, seed=0):
        self.provider = Provider(seed)
        self.state = ChainState()
        self.objects = DirectoryStore(directory / "objects")
        self.blobs = BlobStore(self.objects, directory / "cache", 1 << 20)
        self.directory = directory
        self.repair_failures = None
        self.items = {}
        """Of the metadata store, outside of the log."""
        self.has_backlog = False
        """While it is set, the history is not filled."""
        self._task = None

    async def start(self):
        """Begin a term, with empty caches."""
        await self.stop()
        self.state = ChainState.decode_checkpoint(self.state.sequence, self.state.encode_checkpoint())
        self.blobs = BlobStore(self.objects, self.directory / "cache", 1 << 20)
        self.committer = Committer(self.state, AsyncMock(), None, lambda _: self.driver.handle_commit())
        self.collector = GarbageCollector("test-1", self.state, self.committer, self.objects)
        client = SimpleNamespace(
            chain=SimpleNamespace(portal=None, definition=SimpleNamespace(name="test")),
            transport=SimpleNamespace(recent_receipts=RecentReceipts()),
        )
        store = SimpleNamespace(
            get=AsyncMock(side_effect=self.items.get),
            transact=AsyncMock(side_effect=lambda _, puts: self.items.update(puts)),
        )
        self.driver = DerivedDriver(
            SimpleNamespace(
                state=self.state, report_corrupt_object=AsyncMock(), store=store, chain_key="test-1"
            ),
            self.committer,
            self.blobs,
            lambda spec, reader: create_fetcher(client, self.provider, spec, reader),
            lambda: self.has_backlog,
            self._save_failures,
        )
        await self.committer.commit(self.collector.decide_namespace)
        self._task = asyncio.create_task(self.driver.run())

    async def stop(self):
        if self._task is not None:
            self._task.cancel()
            [result] = await asyncio.gather(self._task, return_exceptions=True)
            assert isinstance(result, asyncio.CancelledError)
            self._task = None

    async def _save_failures(self, _request, failures):
        self.repair_failures = failures

    async def wait_until(self, predicate):
        async with asyncio.timeout(SETTLE_TIMEOUT_SECONDS):
            while not predicate():
                assert not self._task.done(), self._task.exception()
                await asyncio.sleep(0.002)

    async def commit(self, operation):
        assert await self.committer.commit_operation(operation) is None

    async def index_history(self, definition, block_count):
        """Follow the head, so that each block is fetched while the provider has its state."""
        await self.start()
        await self.commit(ProposeDefinition(definition))
        while self.provider.head_block < block_count:
            await self.mine_blocks(RECORD_BLOCK_COUNT)
            await self.check_rows()

    async def mine_blocks(self, count):
        provider = self.provider
        provider.blocks += [provider.build_logs(provider.head_block + 1 + index) for index in range(count)]
        await self.commit(SetBase(BlockId(provider.head_block, bytes(32))))
        await self.fetch_missing_logs()

    async def fetch_missing_logs(self):
        """A part that stored ones cover counts as their copy."""
        state, head_block = self.state, self.provider.head_block
        for definition in state.definitions:
            timelines = list_timelines(definition, [RecordKind.EVENTS], [state.coverage])
            while (first_block := find_lowest_unclaimed(timelines)) <= head_block:
                gap = find_gap(timelines, first_block, min(first_block + RECORD_BLOCK_COUNT, head_block))
                record = await self._build_record(definition, gap.event_mask, gap.first_block, gap.last_block)
                state.apply(state.sequence + 1, [AddRecord(record, self._list_inputs(definition, record))])

    def _list_inputs(self, definition, record):
        if definition is self.state.definition:
            return ()
        rules, active = self.state.match_rules, [part.fingerprint for part in self.state.definition.sources]
        covering = [find_covering_rules(rules[key], map(rules.get, active)) for key in record.sources if key]
        return tuple(rule.fingerprint for items in covering for rule in items) if all(covering) else ()

    async def _build_record(self, definition, source_mask, first_block, last_block, timestamp=1):
        blocks = self.provider.blocks[first_block : last_block + 1]
        logs = build_batch([replace(log, block_timestamp=timestamp) for items in blocks for log in items])
        matcher = ChildIndex(self.blobs).create_matcher(definition)
        builder = RecordBuilder(RecordKind.EVENTS, list_fingerprints(definition, source_mask), first_block, 0)
        builder.append(select_rows(matcher, RecordKind.EVENTS, source_mask, logs)[0], last_block, bytes(32))
        builder.finish()
        return await builder.save(self.blobs, self.state.objects.namespace, self.state.object_generation)

    async def apply_definition(self, definition):
        await self.commit(ProposeDefinition(definition))
        await self.fetch_missing_logs()
        await self.commit(SetUncheckedBlocks(tuple(self.state.unchecked_blocks), 0, MAX_BLOCK, False))
        if self.state.pending_definition is not None:
            await self.wait_until(self.driver.allows_activation)
            await self.commit(ActivateConfig(0.0))

    def build_prune_request(self):
        """Return what `chainfill prune` would list now."""
        fingerprints = frozenset(find_unused_fingerprints(self.state))
        derived_ranges = _report_derived_rows(self.state, "test", is_removed=False)
        return PruneRequest("test-1", "", fingerprints, derived_ranges=derived_ranges)

    async def prune(self, request=None):
        pruner = Pruner("test-1", self.state, self.committer, self.collector, AsyncMock(), 0)
        await pruner._drop_sources(request or self.build_prune_request())

    async def collect_garbage(self):
        for _ in range(3):
            await self.collector.raise_generation()
        await self.collector.collect_garbage()

    async def restore(self):
        await self.stop()
        self.state.apply(self.state.sequence + 1, [MarkRestored(0, 1)])
        await self.start()

    async def repair_records(self, block_number, is_lost=False, timestamp=1):
        """Replace the records in use that have the block. With `is_lost`, they cannot be compared."""
        definition = self.state.definition
        for stored in self.state.get_records(RecordKind.EVENTS, block_number, block_number):
            parts = enumerate(definition.sources)
            if mask := sum(1 << index for index, part in parts if part.fingerprint in stored.sources):
                blocks = stored.first_block, stored.last_block
                record = await self._build_record(definition, mask, *blocks, timestamp)
                compared = stored
                if is_lost and stored.logs:
                    lost_blob = msgspec.structs.replace(stored.logs, key="lost")
                    compared = msgspec.structs.replace(stored, logs=lost_blob)
                difference = await compare_records(self.blobs, compared, record)
                context = FetchContext(definition.version, self.state.branch_epoch, record.last_block)
                digests = frozenset([record.content_digest])
                await self.commit(Repair(record, context, stored.id, difference, True, digests))

    async def repair_derived_rows(self, first_block, last_block):
        """Return what the operator's repair could not fetch again."""
        request = RepairRequest("test-1", None, first_block, last_block, "command")
        await self.wait_until(lambda: self.driver.update_repair(request))
        self.driver.finish_repair(request)
        return self.repair_failures

    def list_expected_rows(self, spec):
        """Return the block number and the values of each row."""
        definition, provider, rows = self.state.query_definition, self.provider, {}
        for log in (log for logs in provider.blocks for log in logs):
            for source in (item for item in definition.sources if item.name in spec.source_names):
                events = [spec.call.event] if spec.call else source.events
                if log.address not in source.addresses or log.topics[0] not in (
                    item.topic0 for item in events
                ):
                    continue
                if spec.call is None:
                    names = spec.identity.transaction_fields
                    values = (
                        provider.get_address(name, log.block_hash, log.transaction_hash) for name in names
                    )
                    rows[log.transaction_hash] = log.block_number, *values
                else:
                    key = log.address + log.topics[1]
                    row = log.block_number, provider.get_output(spec.call.timing, log.block_hash, key)
                    rows.setdefault(key if spec.identity.is_ordered else (log.block_number, key), row)
        return list(rows.values())

    async def read_rows(self, spec):
        tables = await DerivedReader(self.blobs).read_pages(get_timeline(self.state.derived, spec).pages)
        names = ["block_number", *(spec.identity.transaction_fields or ["output"])]
        return [tuple(row.values()) for table in tables for row in table.select(names).to_pylist()]

    async def check_rows(self):
        """Wait for all timelines, and compare them with the provider, which then refuses their old rows."""
        specs, head_block = list_timeline_specs(self.state.query_definition), self.provider.head_block
        try:
            await self.wait_until(lambda: get_frontier(self.state.derived, specs, head_block) == head_block)
        except TimeoutError:
            raise AssertionError(f"the timelines are stalled: {self.driver.get_stall_reason()}") from None
        values = set()
        for spec in specs:
            rows = self.list_expected_rows(spec)
            assert await self.read_rows(spec) == rows, spec.label
            values.update(value for row in rows for value in row[1:])
        self.provider.saved_values = values
