"""A term ends only when the table moves its chain, and its leader grants permits only under a lease."""

import asyncio
import random
import time
from contextlib import nullcontext
from functools import partial
from pathlib import Path

import pytest

from chainfill.coordinator.leadership.election import ClusterView, Election
from chainfill.coordinator.leadership.placement import ChainGroup
from chainfill.metastore.commit_log import CommitLog
from chainfill.metastore.coordinators import Member
from chainfill.metastore.election import Leadership, NotLeaderError
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.model.config import parse_config
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.permits import HEAD_PRIORITY, PermitRequest
from tests.coordinator.model import CONFIG
from tests.harness.known_issues import check_expected, mark_known_issue

STEP_SECONDS = 0.05


class MemoryStore(MetadataStore):
    """One coordinator's connection to the shared `items`."""

    def __init__(self, items):
        super().__init__()
        self.items, self.is_reachable, self.latency = items, True, 0.001

    async def _send_request(self):
        await asyncio.sleep(self.latency)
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

    async def transact_and_read(self, conditions, puts, prefix):
        """One round trip, as with etcd."""
        if not await self.transact(conditions, puts):
            return None
        return sorted(item for item in self.items.items() if item[0].startswith(prefix))

    async def _follow_key(self, key):
        while True:
            yield await self.get(key)
            await asyncio.sleep(0.05)

    def open_snapshot(self):
        raise NotImplementedError


class Cluster:
    def __init__(self, loop, nodes):
        """`nodes` has the node of each coordinator, by its name."""
        self.loop, self.elections, items = loop, {}, {}
        self.stores = {name: MemoryStore(items) for name in nodes}
        self.views = {name: [ClusterView()] for name in nodes}
        self.tasks = [loop.create_task(self._run_election(*item)) for item in nodes.items()]

    async def _run_election(self, name, node):
        election = Election(Member(name, node, f"{name}-url", 1), self.views[name].append)
        self.elections[name] = election
        election.groups = [ChainGroup(("test-1",))]
        await election.run(self.stores[name])

    def list_assignments(self):
        """Return each coordinator's own terms, as it knows them."""
        chains = ((name, views[-1].table.chains.values()) for name, views in self.views.items())
        return [item for name, items in chains for item in items if item.name == name]

    def list_granting_names(self):
        names = (item.name for item in self.list_assignments())
        return [name for name in names if time.monotonic() < self.views[name][-1].lease_end_time]

    def sample_states(self, get_state, seconds):
        states = []
        for _ in range(round(seconds / STEP_SECONDS)):
            self.loop.run_for(STEP_SECONDS)
            states.append(get_state())
        assert not any(task.done() for task in self.tasks)
        return states


@pytest.fixture
def cluster(virtual_loop):
    cluster = Cluster(virtual_loop, {"a": "a", "b": "b"})
    virtual_loop.run_for(10)
    return cluster


@pytest.mark.parametrize(("latency", "max_takeover_seconds"), [(0.001, 2), (0.4, 4.5)])
def test_cut_off_leader_stops_using_the_provider_before_its_successor_starts(
    cluster, latency, max_takeover_seconds
):
    [leader] = cluster.list_granting_names()
    cluster.stores[leader].latency = latency
    cluster.loop.run_for(10)
    assert cluster.list_granting_names() == [leader]

    cluster.stores[leader].is_reachable = False
    states = cluster.sample_states(cluster.list_granting_names, 10)

    assert max(map(len, states)) == 1
    assert states[round(max_takeover_seconds / STEP_SECONDS)] == list(cluster.views.keys() - {leader})


def test_outage_of_the_store_ends_no_term_and_only_suspends_the_permits(cluster):
    [assignment] = cluster.list_assignments()
    for store in cluster.stores.values():
        store.is_reachable = False
    states = cluster.sample_states(cluster.list_assignments, 20)
    assert cluster.list_granting_names() == []

    for store in cluster.stores.values():
        store.is_reachable = True
    states += cluster.sample_states(cluster.list_assignments, 5)

    assert states == [[assignment]] * len(states)
    assert cluster.list_granting_names() == [assignment.name]


@pytest.mark.parametrize(("outage_seconds", "is_refused"), [(2, False), (4, True)])
def test_leader_commits_nothing_after_a_long_lapse_of_its_lease(cluster, outage_seconds, is_refused):
    """It would take the time in which it made no call for the silence of its endpoints."""
    [name] = cluster.list_granting_names()
    is_interrupted = partial(cluster.elections[name].has_lapsed_since, cluster.views[name][-1].lapse_count)
    for store in cluster.stores.values():
        store.is_reachable = False
    cluster.loop.run_for(outage_seconds)
    assert is_interrupted() == is_refused
    for store in cluster.stores.values():
        store.is_reachable = True
    cluster.loop.run_for(2)

    append = CommitLog(cluster.stores[name], "test-1").append(
        Leadership(1, {}, False, is_interrupted), 1, b"entry"
    )
    with pytest.raises(NotLeaderError) if is_refused else nullcontext():
        cluster.loop.run_until_complete(append)
    assert cluster.list_granting_names() == [name]


def test_pause_of_the_process_counts_as_a_lapse_also_within_a_long_lease(cluster, monkeypatch):
    [name] = cluster.list_granting_names()
    for store in cluster.stores.values():
        store.latency = 0.8
    cluster.loop.run_for(30)
    view, election = cluster.views[name][-1], cluster.elections[name]
    assert not election.has_lapsed_since(view.lapse_count)

    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: cluster.loop.time() + 3.1)

        assert election.has_lapsed_since(view.lapse_count)
        cluster.loop.run_for(10)
        assert election.has_lapsed_since(view.lapse_count)
        assert not election.has_lapsed_since(cluster.views[name][-1].lapse_count)


@pytest.mark.parametrize("latency", [0.8, 2.5])
def test_store_that_suddenly_becomes_slow_restarts_no_chain(cluster, latency):
    [name] = cluster.list_granting_names()
    lapse_count = cluster.views[name][-1].lapse_count
    for store in cluster.stores.values():
        store.latency = latency

    states = cluster.sample_states(cluster.list_granting_names, 60)

    assert not cluster.elections[name].has_lapsed_since(lapse_count)
    assert states.count([]) * STEP_SECONDS < 3
    assert states[round(6 / STEP_SECONDS) :] == [[name]] * round(54 / STEP_SECONDS)


@mark_known_issue("The first longer lease arrives over 3 s after the end of the last one")
def test_store_whose_round_trips_suddenly_take_4_seconds_restarts_no_chain(cluster):
    [name] = cluster.list_granting_names()
    lapse_count = cluster.views[name][-1].lapse_count
    for store in cluster.stores.values():
        store.latency = 3.9
    cluster.loop.run_for(20)
    check_expected(not cluster.elections[name].has_lapsed_since(lapse_count), "the chain was restarted")


def test_leader_has_a_lease_throughout_with_round_trips_of_almost_4_seconds(cluster):
    [name] = cluster.list_granting_names()
    for store in cluster.stores.values():
        store.latency = 3.8
    cluster.loop.run_for(20)

    assert all(state == [name] for state in cluster.sample_states(cluster.list_granting_names, 60))
    assert not cluster.views[name][-1].has_lapsed


@pytest.mark.parametrize(("interval_seconds", "is_lapse"), [(0.3, True), (10, False)])
def test_short_times_without_a_lease_add_up_unless_they_are_far_apart(cluster, interval_seconds, is_lapse):
    [name] = cluster.list_granting_names()
    lapse_count = cluster.views[name][-1].lapse_count
    for _ in range(5):
        for is_reachable, seconds in (False, 2.5), (True, interval_seconds):
            for store in cluster.stores.values():
                store.is_reachable = is_reachable
            cluster.loop.run_for(seconds)

    assert cluster.elections[name].has_lapsed_since(lapse_count) == is_lapse


def test_store_that_hangs_causes_a_lapse_3_seconds_after_the_lease_and_moves_nothing(cluster, monkeypatch):
    [assignment], has_resumed = cluster.list_assignments(), asyncio.Event()
    view, election = cluster.views[assignment.name][-1], cluster.elections[assignment.name]
    with monkeypatch.context() as patch:
        patch.setattr(MemoryStore, "_send_request", lambda _: has_resumed.wait())
        cluster.loop.run_for(4.8)
        assert election.has_lapsed_since(view.lapse_count)
        cluster.loop.run_for(20)
    has_resumed.set()

    assert all(state == [assignment] for state in cluster.sample_states(cluster.list_assignments, 10))
    assert cluster.list_granting_names() == [assignment.name]


def test_store_that_becomes_slow_for_the_leader_alone_moves_nothing(cluster):
    [assignment] = cluster.list_assignments()
    for latency in 0.3, 0.6, 1.0, 1.5:
        cluster.stores[assignment.name].latency = latency
        states = cluster.sample_states(cluster.list_assignments, 15)
        assert states == [[assignment]] * len(states)


def test_coordinators_of_one_node_do_not_take_the_store_from_each_other(virtual_loop, monkeypatch):
    generator = random.Random(1)
    monkeypatch.setattr(MemoryStore, "_send_request", lambda _: asyncio.sleep(generator.expovariate(100)))
    for _ in range(30):
        cluster = Cluster(virtual_loop, dict.fromkeys("abc", "node"))
        virtual_loop.run_for(1)
        for task in cluster.tasks:
            task.cancel()

        assert len({view.release_fence for views in cluster.views.values() for view in views} - {b""}) == 1


@pytest.mark.parametrize("priority", [HEAD_PRIORITY, 0])
def test_no_permit_is_granted_between_the_end_of_a_lease_and_its_renewal(virtual_loop, priority):
    async def check_permits():
        permits = LocalPermitSource(parse_config(CONFIG, Path()).chains)
        start_time = permits.read_lease_clock()
        permits.renew_lease(time.monotonic() + 1)
        await permits.acquire(PermitRequest("test", HEAD_PRIORITY, 1, 0))
        await asyncio.sleep(2)
        request = asyncio.create_task(permits.acquire(PermitRequest("test", priority, 1, 0)))
        await asyncio.sleep(60)
        assert not request.done()

        permits.renew_lease(time.monotonic() + 1)

        await asyncio.wait_for(request, 0.1)
        assert permits.read_lease_clock() - start_time == pytest.approx(1, abs=0.1)
        permits.close()

    virtual_loop.run_until_complete(check_permits())
