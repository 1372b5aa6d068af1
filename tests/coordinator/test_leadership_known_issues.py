"""Expected failures of docs/known-issues.md: handovers, and the provider's rate across coordinators."""

import asyncio
import random
import time
from bisect import bisect_left
from collections import deque
from pathlib import Path
from unittest import mock

import pytest

from chainfill.coordinator.leadership.election import ClusterView, Election
from chainfill.coordinator.leadership.handover import PROBE_COUNT, HandoverPolicy
from chainfill.coordinator.leadership.placement import ChainGroup
from chainfill.coordinator.leadership.probes import PROBE_INTERVAL_SECONDS, PROBE_TIMEOUT_SECONDS, Prober
from chainfill.metastore.coordinators import Member
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.model.config import parse_config
from chainfill.rpc.errors import RpcError
from chainfill.rpc.transport.http import RpcTransport, TransportError, classify_http_error
from tests.coordinator.head_harness import VirtualLoop, close_loops
from tests.coordinator.test_head_simulation import Scenario, Simulation
from tests.harness.known_issues import check_expected, mark_known_issue

RATE_LIMITED_CONFIG = """
[chains.test]
chain_id = 1
rpc_urls = [{ url = "http://127.0.0.1:1", max_requests_per_second = 4 }]

[sources.Token]
events = ["Ping()"]
chains.test.addresses = "*"
"""


@pytest.fixture
def virtual_loop(monkeypatch):
    """`time.monotonic` follows its clock."""
    loop = VirtualLoop()
    loop._write_to_self = lambda: None  # No other thread wakes it.
    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", loop.time)
        yield loop
        close_loops()


class MemoryStore(MetadataStore):
    """One coordinator's connection to the shared `items`."""

    def __init__(self, items):
        super().__init__()
        self.items, self.is_reachable = items, True

    async def _send_request(self):
        await asyncio.sleep(0.001)
        if not self.is_reachable:
            raise MetadataUnavailableError("the network is partitioned")

    async def get_range(self, start, end, limit=0):
        await self._send_request()
        return sorted(item for item in self.items.items() if start <= item[0] < end)[: limit or None]

    async def transact(self, conditions, puts, delete_ranges=()):
        await self._send_request()
        if any(self.items.get(key) != value for key, value in conditions.items()):
            return False
        for key in [key for key in self.items if any(start <= key < end for start, end in delete_ranges)]:
            del self.items[key]
        self.items.update(puts)
        return True

    async def _follow_key(self, key):
        while True:
            yield await self.get(key)
            await asyncio.sleep(0.05)

    def open_snapshot(self):
        raise NotImplementedError


@mark_known_issue("Each probe has a rate limiter of its own")
def test_handover_probes_of_three_coordinators_stay_within_the_rate_limit(virtual_loop):
    chain, call_times = parse_config(RATE_LIMITED_CONFIG, Path()).chains["test"], []

    async def refuse_request(*_arguments, **_options):
        call_times.append(time.monotonic())
        raise TransportError(classify_http_error(503, "Service Unavailable", 0.0))

    async def run_probes():
        async with RpcTransport() as transport, asyncio.TaskGroup() as group:
            transport.post = refuse_request
            for _ in range(3):
                Prober(transport, group, lambda: 0.0).set_chains({chain.definition.key: chain})

    virtual_loop.run_until_complete(run_probes())

    peak_count = max(bisect_left(call_times, start + 1) - index for index, start in enumerate(call_times))
    check_expected(peak_count <= 4, f"{peak_count} calls in one second, at max_requests_per_second = 4")


@mark_known_issue("The peers take over after 1.5 s, and a leader stops only 3 s after its last heartbeat")
def test_cut_off_leader_stops_using_the_provider_before_its_successor_starts(virtual_loop):
    """A coordinator grants the whole rate of each chain that its view assigns to it."""
    items, views = {}, {"a": ClusterView(), "b": ClusterView()}
    stores = {name: MemoryStore(items) for name in views}

    async def run_election(name):
        election = Election(Member(name, name, "url", 1), lambda view: views.update({name: view}))
        election.groups = [ChainGroup(("test-1",))]
        await election.run(stores[name])

    def list_leaders():
        return [
            name for name, view in views.items() for item in view.table.chains.values() if item.name == name
        ]

    tasks = [virtual_loop.create_task(run_election(name)) for name in views]
    virtual_loop.run_for(10)
    [first_leader] = list_leaders()

    stores[first_leader].is_reachable, overlap_seconds = False, 0.0
    for _ in range(200):
        virtual_loop.run_for(0.05)
        overlap_seconds += 0.05 * (len(list_leaders()) > 1)

    assert list_leaders() == list(views.keys() - {first_leader}) and not any(task.done() for task in tasks)
    check_expected(overlap_seconds == 0, f"both coordinators led the chain for {overlap_seconds:.2f} s")


@mark_known_issue("Three probes of each coordinator are compared again after each probe, so chance suffices")
def test_provider_that_delays_half_of_all_responses_causes_no_handover():
    generator, policy = random.Random(1), HandoverPolicy()
    policy.start_term("test-1", False, 0.0)
    probes = {name: deque(maxlen=PROBE_COUNT) for name in ("leader", "a", "b")}
    for step in range(1_500):
        for seconds in probes.values():
            if policy.probed_chain:
                seconds.append(generator.choice([0.01, PROBE_TIMEOUT_SECONDS]))
            else:
                seconds.clear()
        now, peer_seconds = step * PROBE_INTERVAL_SECONDS, {name: probes[name] for name in "ab"}
        policy.update_policy({"test-1": 0.1}, probes["leader"], peer_seconds, 0.1, now)
        check_expected(not policy.handovers, f"the chain was handed over after {now:.0f} s")


@pytest.mark.usefixtures("virtual_time")
@mark_known_issue("The leader takes a failure of the object store for rejected logs, and keeps those blocks")
def test_workers_save_finalized_blocks_that_the_leader_cannot_store():
    simulation = Simulation(Scenario([[0]], 1), seed=1, finality_depth=8)
    simulation.run(5, has_faults=False)
    world, last_block = simulation.world, simulation.world.state.tip.number
    assert world.state.get_watermark(world.definition) == last_block

    simulation.leader.build_operations = mock.AsyncMock(side_effect=RpcError("the object store failed"))
    simulation.run(200, has_faults=False)

    watermark = world.state.get_watermark(world.definition)
    check_expected(watermark > last_block, f"the watermark is still {watermark} after 200 blocks")
