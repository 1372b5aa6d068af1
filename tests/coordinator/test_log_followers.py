"""Many processes follow many logs on one store of limited capacity, in virtual time."""

import asyncio
import time
from bisect import bisect_left

import msgspec
import pytest

from chainfill.metastore import replica as replica_module
from chainfill.metastore.checksums import add_checksum
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.store import MetadataUnavailableError
from tests.coordinator.test_terms import MemoryStore

TIMEOUT_SECONDS = 3.0


class Server:
    """It serves one call at a time, also those whose clients have given up."""

    def __init__(self, chain_count, entry_count, call_seconds):
        self.chain_keys = [f"chain{index}" for index in range(chain_count)]
        self.items, self.call_seconds, self.latency = {}, call_seconds, 0.0
        self.free_time = self.max_queue_seconds = 0.0
        self.call_count = self.entry_count = 0
        for sequence in range(1, entry_count + 1):
            self.append_entries(sequence)

    def append_entries(self, sequence):
        for name in self.chain_keys:
            key = f"log/{name}/entry/{sequence:020d}"
            self.items[key] = add_checksum(key, msgspec.msgpack.encode([]))
            self.items[f"log/{name}/head"] = b"%d" % sequence
        self.keys = sorted(self.items)

    async def serve_ranges(self, ranges):
        self.call_count += 1
        self.free_time = max(self.free_time, now := time.monotonic()) + self.call_seconds
        self.max_queue_seconds = max(self.max_queue_seconds, self.free_time - now)
        await asyncio.sleep(min(seconds := self.free_time - now + self.latency, TIMEOUT_SECONDS))
        if seconds > TIMEOUT_SECONDS:
            raise MetadataUnavailableError("no reply")
        results = [
            self.keys[bisect_left(self.keys, start) : bisect_left(self.keys, end)][: limit or None]
            for start, end, limit in ranges
        ]
        self.entry_count += sum("/entry/" in key for keys in results for key in keys)
        return [[(key, self.items[key]) for key in keys] for keys in results]


class Client(MemoryStore):
    def __init__(self, server):
        super().__init__(server.items)
        self.get_ranges = server.serve_ranges

    async def get_range(self, start, end, limit=0):
        return (await self.get_ranges([(start, end, limit)]))[0]

    async def _follow_key(self, key):
        yield await asyncio.Future()


@pytest.fixture
def start_followers(virtual_loop, monkeypatch):
    def start_processes(server, process_count):
        stores = [Client(server) for _ in range(process_count)]
        replicas = [ChainReplica(store, key) for store in stores for key in server.chain_keys]
        tasks.extend(virtual_loop.create_task(replica.run()) for replica in replicas)
        return replicas

    tasks = []
    monkeypatch.setattr(replica_module, "read_boot_clock", virtual_loop.time)
    yield start_processes
    assert not any(task.done() for task in tasks)


def test_processes_that_start_at_once_keep_the_queue_short_and_all_load(virtual_loop, start_followers):
    server = Server(chain_count=20, entry_count=30, call_seconds=0.01)
    replicas = start_followers(server, 30)

    virtual_loop.run_for(90)

    assert server.max_queue_seconds < TIMEOUT_SECONDS / 2
    assert all(replica.state.sequence == 30 and replica.get_read_age() < 2 for replica in replicas)
    assert server.entry_count == 30 * len(replicas)


def test_outage_costs_one_call_at_a_time_and_delays_no_read_after_it(virtual_loop, start_followers):
    server = Server(chain_count=50, entry_count=3, call_seconds=0.001)
    replicas = start_followers(server, 1)
    virtual_loop.run_for(5)
    server.latency, server.call_count = 100, 0
    virtual_loop.run_for(30)
    assert server.call_count <= 30 / TIMEOUT_SECONDS + 1

    server.latency = 0
    server.append_entries(4)
    virtual_loop.run_for(TIMEOUT_SECONDS + 0.5)

    assert all(replica.state.sequence == 4 for replica in replicas)


def test_distant_store_is_not_taken_for_an_overloaded_one(virtual_loop, start_followers):
    server = Server(chain_count=50, entry_count=30, call_seconds=0.001)
    server.latency = 0.5
    replicas = start_followers(server, 1)
    virtual_loop.run_for(20)
    assert all(replica.state.sequence == 30 for replica in replicas)


def test_requests_during_the_first_read_of_a_log_do_not_repeat_it(virtual_loop):
    server = Server(chain_count=1, entry_count=100, call_seconds=0.001)
    replica = ChainReplica(Client(server), "chain0")

    async def send_requests():
        await asyncio.gather(*(replica.synchronize(is_batched=bool(index % 2)) for index in range(10)))

    virtual_loop.run_until_complete(send_requests())

    assert replica.state.sequence == server.entry_count == 100
