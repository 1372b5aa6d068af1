"""Three coordinators' elections, monitors and permits in virtual time, with one chain and a mock provider."""

import asyncio
import contextlib
import json
import time
from bisect import bisect_left
from pathlib import Path
from unittest.mock import Mock

import pytest

from chainfill.coordinator.leadership.election import ClusterView, Election
from chainfill.coordinator.leadership.monitor import LeaderMonitor
from chainfill.coordinator.leadership.placement import ChainGroup
from chainfill.metastore.coordinators import Member
from chainfill.model.config import parse_config
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.permits import HEAD_PRIORITY, PermitRequest
from chainfill.rpc.transport.http import Reply, Response, RpcTransport, TransportError, classify_http_error
from chainfill.storage import ObjectStoreError
from tests.coordinator.test_terms import MemoryStore
from tests.harness.known_issues import check_expected, mark_known_issue

KEY = "test-1"
CONFIG = """
[chains.test]
chain_id = 1
rpc_urls = [{{ url = "http://127.0.0.1:1", max_requests_per_second = {rate} }}]

[sources.Token]
events = ["Ping()"]
chains.test.addresses = "*"
"""


class Coordinator:
    """Its terms use every permit that they get, in the largest batches."""

    def __init__(self, name, cluster):
        self.name, self.cluster, self.store = name, cluster, MemoryStore(cluster.items)
        self.has_storage = self.has_provider = True
        self.terms, self.view, self.probe_count = {}, ClusterView(), 0

    async def find_access_error(self):
        await asyncio.sleep(0.01)
        return None if self.has_storage else ObjectStoreError("", "no storage node answers")

    async def send_probe(self, _endpoint, body, *_arguments, **_options):
        self.cluster.call_times.append(time.monotonic())
        self.probe_count += 1
        if not self.has_provider:
            raise TransportError(classify_http_error(503, "Service Unavailable", 0.0))
        return Response(200, 0.0, [Reply({"id": json.loads(body)["id"], "result": {}}, None)])

    def set_view(self, view):
        self.view = view
        self.monitor.set_view(view)
        self.permits.renew_lease(view.lease_end_time)

    async def run(self):
        self.permits = LocalPermitSource({})
        async with RpcTransport() as transport, asyncio.TaskGroup() as group:
            transport.post = self.send_probe
            cache = Mock(has_loaded=lambda _: True)
            self.monitor = LeaderMonitor(self.name, self.terms, cache, self.permits, transport, self)
            self.monitor.chains = {KEY: self.cluster.chain}
            self.monitor._is_stale = lambda *_: not self.has_provider
            election = Election(Member(self.name, self.name, "url", 1), self.set_view)
            election.groups = [ChainGroup((KEY,))]
            group.create_task(election.run(self.store))
            group.create_task(self.monitor.run(election))
            while True:
                while (assignment := self.get_assignment()) is None:
                    await asyncio.sleep(0.01)
                task = group.create_task(self.run_term(assignment))
                while self.get_assignment() == assignment:
                    await asyncio.sleep(0.01)
                task.cancel()
                await asyncio.wait([task])

    def get_assignment(self):
        assignment = self.view.table.chains.get(KEY)
        return assignment if assignment and assignment.name == self.name else None

    async def run_term(self, assignment):
        chain, leader = self.cluster.chain, Mock(state=Mock(sequence=1), has_backlog=lambda: False)
        leader.name, leader.progress.saved_events.total, leader.scheduler.call_count = "test", 0, 0
        self.terms[KEY] = term = Mock(chain_key=KEY, chain=chain, leader=None, leadership=assignment)
        with contextlib.ExitStack() as stack:
            stack.callback(lambda: self.monitor.end_term(self.terms.pop(KEY)))
            self.monitor.start_term(term, assignment.is_handover)
            await self.monitor.wait_for_rates(chain)
            self.permits.add_chain(chain, None)
            stack.callback(self.permits.remove_chain, "test")
            term.leader = leader
            while True:
                permit = await self.permits.acquire(PermitRequest("test", HEAD_PRIORITY, 100, 0))
                self.cluster.call_times += [time.monotonic()] * permit.call_count


class Cluster:
    def __init__(self, loop, rate):
        self.loop, self.items, self.call_times = loop, {}, []
        self.chain = parse_config(CONFIG.format(rate=rate), Path()).chains["test"]
        self.coordinators = [Coordinator(name, self) for name in "abc"]
        self.tasks = [loop.create_task(item.run()) for item in self.coordinators]
        self.run_for(10)

    def run_for(self, seconds):
        self.loop.run_for(seconds)
        assert not [task.exception() for task in self.tasks if task.done()]

    def get_leader(self):
        leaders = (item for item in self.coordinators if item.get_assignment())
        return max(leaders, key=lambda item: item.get_assignment().term)

    def count_peak_calls(self):
        times = self.call_times
        return max(bisect_left(times, start + 1) - index for index, start in enumerate(times))


@pytest.mark.parametrize("rate", [3, 4, 25, 100])
def test_probes_and_the_leaders_own_calls_stay_within_the_rate(virtual_loop, rate):
    cluster = Cluster(virtual_loop, rate)
    leader = cluster.get_leader()
    for coordinator in cluster.coordinators:
        coordinator.has_provider = False
    cluster.run_for(200)
    assert sum(item.probe_count > 0 for item in cluster.coordinators) >= 2
    for coordinator in cluster.coordinators:
        coordinator.has_provider = True
    cluster.run_for(15)

    assert cluster.count_peak_calls() <= rate
    assert cluster.get_leader() is leader
    assert not leader.permits.list_limiters("test")[0].window.reserved_count


@pytest.mark.parametrize(("rate", "timeout"), [(4, 25), (100, 6)])
def test_leader_without_its_provider_hands_over_within_the_rate(virtual_loop, rate, timeout):
    cluster = Cluster(virtual_loop, rate)
    (leader := cluster.get_leader()).has_provider = False
    cluster.run_for(timeout)
    assert cluster.get_leader() is not leader
    cluster.run_for(10)
    assert cluster.count_peak_calls() <= rate


@pytest.mark.parametrize("delay_seconds", [0.0, 0.25, 0.5, 0.75])
def test_cut_off_leader_and_its_successor_stay_within_the_rate(virtual_loop, delay_seconds):
    cluster = Cluster(virtual_loop, 25)
    cluster.run_for(delay_seconds)
    (leader := cluster.get_leader()).store.latency = 1000
    cluster.run_for(3.2)
    assert cluster.get_leader() is not leader and time.monotonic() - cluster.call_times[-1] < 0.6
    cluster.run_for(15)
    assert cluster.count_peak_calls() <= 25


@pytest.mark.parametrize("latency", [0.001, 0.3, 1.2])
def test_leader_without_storage_hands_over_within_the_rate(virtual_loop, latency):
    """With a slow link to the metadata store, it learns of the move long after its successor."""
    cluster = Cluster(virtual_loop, 25)
    leader, first, second = sorted(cluster.coordinators, key=lambda item: item is not cluster.get_leader())
    leader.store.latency = latency / 2
    cluster.run_for(10)
    leader.store.latency, leader.has_storage, first.has_storage = latency, False, False
    cluster.run_for(12)
    assert cluster.get_leader() is second
    cluster.run_for(60)
    assert cluster.get_leader() is second and cluster.count_peak_calls() <= 25


def test_outage_of_the_object_store_moves_nothing(virtual_loop):
    cluster = Cluster(virtual_loop, 25)
    leader = cluster.get_leader()
    peers = [item for item in cluster.coordinators if item is not leader]
    for coordinators, has_storage, seconds in (
        ([leader], False, 3),
        (peers, False, 100),
        (peers, True, 3),
        ([leader], True, 20),
    ):
        for coordinator in coordinators:
            coordinator.has_storage = has_storage
        cluster.run_for(seconds)
    assert cluster.get_leader() is leader and leader.get_assignment().term == 1


@mark_known_issue("The leader, its probe and a peer's probe each need one call a second")
def test_probes_stay_within_a_rate_of_two_calls(virtual_loop):
    cluster = Cluster(virtual_loop, 2)
    cluster.get_leader().has_provider = False
    cluster.run_for(20)
    check_expected((peak_count := cluster.count_peak_calls()) <= 2, f"{peak_count} calls in one second")
