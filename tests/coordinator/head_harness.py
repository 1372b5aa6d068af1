"""Runs the real `HeadDriver` in virtual time, on the chain and the commit log of a `World`."""

import asyncio
import contextlib
import math
from collections import Counter
from functools import partial
from types import SimpleNamespace
from unittest import mock

from chainfill.coordinator.head import appender, driver, endpoint_reader, poller
from chainfill.coordinator.head.indexer import BlockLogs
from chainfill.metastore.manifest import RecordKind
from chainfill.model.logs import LogBatch
from chainfill.rpc.errors import RpcError

LOOPS = []
"""Those of the running test, which `close_loops` ends."""


class VirtualLoop(asyncio.BaseEventLoop):
    """Its clock advances only while it is idle, and a little with each iteration."""

    current = None

    def __init__(self):
        super().__init__()
        self.seconds, self._selector = 1_000.0, self
        LOOPS.append(self)

    def time(self):
        return self.seconds

    def select(self, timeout):
        self.seconds += timeout + 1e-6

    def _process_events(self, _events):
        pass

    def run_for(self, seconds):
        VirtualLoop.current = self
        self.run_until_complete(asyncio.sleep(seconds))

    def cancel_tasks(self):
        for task in asyncio.all_tasks(self):
            task.cancel()
        self.run_for(1e-3)


def close_loops():
    while LOOPS:
        (loop := LOOPS.pop()).cancel_tasks()
        loop.close()


@contextlib.contextmanager
def use_virtual_time():
    def get_time():
        return VirtualLoop.current.seconds

    async def keep_reorg(_state, _blobs, reorg):
        return reorg

    with contextlib.ExitStack() as stack:
        for module in appender, driver, endpoint_reader, poller:
            stack.enter_context(
                mock.patch.object(module, "time", SimpleNamespace(monotonic=get_time, time=get_time))
            )
        stack.enter_context(mock.patch.object(appender, "add_reorg_prefixes", keep_reorg))
        stack.enter_context(mock.patch.object(poller, "subscribe_to_headers", receive_announcements))
        stack.enter_context(
            mock.patch.object(driver, "AncestorFetcher", lambda *_: SimpleNamespace(run=wait_forever))
        )
        stack.callback(close_loops)
        yield


async def receive_announcements(endpoint, _chain_id):
    while True:
        yield await endpoint.announcements.get()


async def wait_forever(*_):
    await asyncio.Event().wait()


def get_header(blocks, number):
    return blocks[number].header if number < len(blocks) else None


def has_block(blocks, block):
    return block.number < len(blocks) and blocks[block.number].header.hash == block.hash


class Endpoint:
    """`route(kind)` returns the blocks of the backend that gets a call. `kind` may be a block number."""

    def __init__(self, route, latency=0.0):
        self.route, self.latency = route, latency
        self.splits_batches = self.ignores_anchors = False
        self.delays_responses = False
        """The latency of `latest` follows the read of the head, instead of preceding it."""
        self.is_down = self.is_hanging = False
        self.response_time, self.rate, self.permit_time = -math.inf, 1e6, 0.0
        self.find_orphan = lambda _: None
        self.get_tag = lambda: None
        self.call_counts = Counter()
        self.announcements = asyncio.Queue()

    async def send_calls(self, method, count=1):
        loop = asyncio.get_running_loop()
        self.call_counts[method] += count
        self.permit_time = max(self.permit_time, loop.time() - 0.2) + count / self.rate
        await asyncio.sleep(21 if self.is_hanging else max(0, self.permit_time - loop.time()) + self.latency)
        if self.is_down or self.is_hanging:
            raise RpcError("the endpoint is down")
        self.response_time = loop.time()

    def route_batch(self, numbers, kind):
        blocks = None if self.splits_batches else self.route(kind)
        return [get_header(blocks or self.route(number), number) for number in numbers]

    async def get_headers(self, numbers, _raises_if_pruned):
        headers = []
        for start in range(0, len(numbers), size := max(4, int(self.rate / 4))):
            await self.send_calls("number", len(batch := numbers[start : start + size]))
            headers += self.route_batch(batch, batch[0])
        return headers

    async def get_headers_by_hash(self, hashes):
        await self.send_calls("hash", len(hashes))
        headers = {block.header.hash: block.header for block in self.route("hash")}
        return [headers.get(value) or self.find_orphan(value) for value in hashes]

    def build_error(self, cause):
        return RpcError(cause)


class FakeClient:
    def __init__(self, chain, endpoints):
        self.chain, self._endpoints = chain, endpoints
        self.get_head_client = endpoints.__getitem__

    def set_head_listener(self, listener):
        self._listener = listener

    def get_head_latency(self, index):
        return self._endpoints[index].latency

    async def check_chain_id(self, index):
        await self._endpoints[index].send_calls("chain_id")

    async def get_finalized_tag(self, index):
        await self._endpoints[index].send_calls("finalized")
        return self._endpoints[index].get_tag()

    async def get_header(self, _tag, index):
        start_time = asyncio.get_running_loop().time()
        endpoint = self._endpoints[index]
        blocks = endpoint.route("latest") if endpoint.delays_responses else None
        await endpoint.send_calls("latest")
        header = (blocks or endpoint.route("latest"))[-1].header
        self._listener(index, header, start_time)
        return header

    async def fetch_anchored_hashes(self, numbers, anchor, index):
        endpoint = self._endpoints[index]
        for _ in range(8):
            await endpoint.send_calls("anchored", len(numbers) + 1)
            *headers, served = endpoint.route_batch([*numbers, anchor.number], "anchored")
            if endpoint.ignores_anchors or (served is not None and served.hash == anchor.hash):
                return {header.number: header.hash for header in headers if header}
        return None


class Leader:
    """One term. Unless it `polls_by_itself`, only `start_poll` starts a poll, with no first samples."""

    def __init__(self, world, loop, endpoints, polls_by_itself=True):
        self.world, self.endpoints = world, endpoints
        self.on_commit = lambda operations: None
        for index, endpoint in enumerate(endpoints):
            endpoint.label = f"endpoint{index}"
        chain = SimpleNamespace(definition=world.definition, endpoints=endpoints)
        guard = SimpleNamespace(
            run=wait_forever,
            is_base_disputed=lambda: False,
            get_stall_reason=lambda: None,
            get_sample_count=lambda _, max_count=16: max_count * polls_by_itself,
            request_check=lambda _: None,
            set_head_conflict=lambda *_: None,
        )
        permits = SimpleNamespace(
            head_listeners={},
            describe_endpoints=lambda _: [
                SimpleNamespace(requests_per_second=item.rate) for item in endpoints
            ],
            is_backfill_paced=lambda _: False,
            list_trust_states=lambda _: [
                SimpleNamespace(admission=SimpleNamespace(current=SimpleNamespace(admitted_from=0)))
            ],
            get_waiting_count=lambda _: 0,
            list_limiters=lambda _: [],
        )
        self.run, self.get_assurance_warning = wait_forever, None
        self.reader = SimpleNamespace(forget_heads=lambda: None)
        self.rechecker = SimpleNamespace(record_saved_blocks=lambda: None, get_stall_reason=lambda: None)
        self.state = world.state
        VirtualLoop.current = loop
        with mock.patch.multiple(
            driver,
            ChainClient=lambda *_: FakeClient(chain, endpoints),
            NetworkGuard=lambda *_: guard,
            RecordVerifier=lambda *_: self,
            BlockIndexer=lambda *_: self,
        ):
            self.driver = driver.HeadDriver(chain, self, self, None, None, None, permits, self.has_backlog)
        self.report_head = permits.head_listeners[world.definition.name]
        self.follower, self._loop = self.driver._follower, loop
        for reader in self.driver._readers:
            reader.has_replaced_rows = partial(self.compare_last_row, reader)
            reader._read_last_row = self.read_last_row
        if not polls_by_itself:
            self.driver._start_polls = self.driver._update_mode
        self._task = loop.create_task(self.driver.run())

    def has_backlog(self):
        return self.world.scheduler.has_unleased_blocks(self.state.definition)

    async def read_last_row(self, blocks, is_for_rollback=False):
        excluded_ids = self.state.unverified_records if is_for_rollback else {}
        records = (item for item in self.state.get_records(RecordKind.EVENTS) if item.id not in excluded_ids)
        rows = (row for item in records for row in self.world.read_rows(item) if row.block_number in blocks)
        return max(rows, key=lambda row: row.block_number, default=None)

    async def compare_last_row(self, reader, _block, last_block):
        row = await self.read_last_row(range(last_block + 1))
        headers = await reader.fetch_headers([row.block_number] if row else [])
        return any(header and header.hash != row.block_hash for header in headers)

    def start_poll(self, index):
        async def poll_head():
            await self.driver._pollers[index].check_finality()
            await self.driver._pollers[index].poll_head()

        self._loop.create_task(poll_head())

    def record_response(self, index, header, request_time):
        """A request for `latest` that is no poll has returned `header`."""
        self._loop.call_soon(self.driver._pollers[index].record_head, header, request_time)
        self.run_for(0)

    def run_for(self, seconds):
        self._loop.run_for(seconds)
        if self._task.done():
            self._task.result()

    async def read_accepted_hash(self):
        return None

    async def commit(self, decide):
        operations = list(decide())
        if is_committed := bool(operations) and self.world.commit_head_operations(operations):
            self.on_commit(operations)
        await asyncio.sleep(0)
        return is_committed

    async def fetch_logs(self, _definition, headers, index):
        endpoint, missing = self.endpoints[index], headers
        for _ in range(4):
            for start in range(0, len(missing), size := max(4, int(endpoint.rate / 4))):
                await endpoint.send_calls("logs", len(missing[start : start + size]))
            missing = [item for item in missing if not has_block(endpoint.route("logs"), item)]
            if not missing:
                return BlockLogs(LogBatch.empty(), [], headers)
        raise RpcError(f"unknown block {missing[0].number}")

    async def build_operations(self, definition, gap, last_block_hash, logs):
        blocks = [
            self.world.chain.by_hash[header.hash]
            for header in logs.reads
            if gap.first_block <= header.number <= gap.last_block
        ]
        assert blocks[-1].header.hash == last_block_hash
        return self.world.index_gap(definition, gap, blocks)
