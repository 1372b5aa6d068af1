"""What a chain costs its leader and the workers grows with its tasks, and not with the cluster."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from chainfill.coordinator.scheduling import chain_workers, dispatcher
from chainfill.coordinator.scheduling.sessions import WorkerSession
from chainfill.coordinator.term import SAVE_INTERVAL_SECONDS
from chainfill.metastore.manifest import AddRecord, RecordKind
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.protocol import (
    AcceptJoin,
    AssignTask,
    AssignVerification,
    CancelTask,
    Heartbeat,
    JoinChain,
    LeadChain,
    LeaderHeartbeat,
    ReleaseChain,
    TaskFinished,
)
from chainfill.rpc.endpoints.permits import ExchangeReport, Outcome
from chainfill.worker.unsaved_findings import SAVE_SECONDS
from tests.coordinator.model import DEFINITION
from tests.coordinator.test_dispatcher import CHILD_SOURCES, Leader, build_record

WORKER_COUNT = 200
KEY = DEFINITION.key


class Cluster:
    """Its leader has saved all blocks. Its workers join when asked, and never finish a task."""

    def __init__(self, loop):
        self.loop, self.channels, self.refusing_channels, self.visited_sessions = loop, [], set(), set()
        self.leader = loop.run_until_complete(self._start_leader())
        # A test releases one task at a time.
        self._lease_task = self.leader.chain.verification.planner.lease_task
        self.leader.chain.verification.planner.lease_task = lambda: None

    async def _start_leader(self):
        leader = Leader()
        records = [
            replace(build_record(kind, mask), id=kind.name)
            for kind, mask in [(RecordKind.EVENTS, 0b111), (RecordKind.CHILDREN, CHILD_SOURCES)]
        ]
        leader.state.apply(2, list(map(AddRecord, records)))
        return leader

    def connect_workers(self, count):
        async def open_channels():
            for index in range(len(self.channels), len(self.channels) + count):
                channel = self.leader.open_channel(Heartbeat(4, None), node=f"node{index}")
                channel.send = lambda message, channel=channel: self._receive_message(channel, message)
                self.channels.append(channel)

        self.loop.run_until_complete(open_channels())
        self.loop.run_for(1)

    def _receive_message(self, channel, message):
        channel.sent_messages.append(message)
        if isinstance(message, LeadChain) and channel not in self.refusing_channels:
            channel.frames.put_nowait([JoinChain(KEY, message.run_id)])

    def allow_verification_task(self):
        planner = self.leader.chain.verification.planner

        def lease_once():
            if (task := self._lease_task()) is not None:
                planner.lease_task = lambda: None
            return task

        planner.lease_task = lease_once

    def run_until(self, predicate):
        deadline = self.loop.time() + 90
        while not predicate():
            assert self.loop.time() < deadline
            self.leader.chain.scheduler.repairs.now = self.loop.time()
            self.loop.run_for(0.5)

    def request_repair(self):
        self.leader.repairs.start_request(RepairRequest(KEY, None, 5, 5))

    def list_channels(self, message_type):
        return [channel for channel in self.channels if channel.list_messages(message_type)]

    def list_touched_channels(self):
        return [
            channel
            for channel in self.channels
            if len(channel.sent_messages) > len(channel.list_messages(LeaderHeartbeat))
        ]


@pytest.fixture
def cluster(virtual_loop, monkeypatch):
    def record_visit(session, name):
        # The connections' own upkeep reads other attributes, once for all chains.
        if name in ("task_chains", "verification_chains", "fetching_tasks"):
            cluster.visited_sessions.add(session)
        return object.__getattribute__(session, name)

    monkeypatch.setattr(dispatcher, "LEASE_GRACE_SECONDS", math.inf)
    cluster = Cluster(virtual_loop)
    cluster.connect_workers(WORKER_COUNT)
    monkeypatch.setattr(WorkerSession, "__getattribute__", record_visit)
    yield cluster
    assert not cluster.leader.tasks[0].done()
    for task in cluster.leader.tasks:
        task.cancel()
    virtual_loop.run_until_complete(asyncio.gather(*cluster.leader.tasks, return_exceptions=True))
    cluster.leader.permits.close()


def test_chain_without_work_sends_nothing_and_looks_at_one_worker(cluster):
    cluster.loop.run_for(20)

    assert cluster.list_touched_channels() == []
    assert len(cluster.visited_sessions) <= 1


def test_chain_with_a_repair_uses_one_worker_for_each_task(cluster):
    cluster.request_repair()
    cluster.loop.run_for(5)

    task_count = len(cluster.leader.chain.scheduler.leases)
    assert 0 < task_count == len(cluster.list_channels(AssignTask)) == len(cluster.list_touched_channels())
    assert len(cluster.visited_sessions) <= task_count + 1


def test_consecutive_verification_tasks_use_one_worker_which_is_then_released(cluster):
    for _ in range(3):
        cluster.allow_verification_task()
        cluster.loop.run_for(5 if cluster.list_touched_channels() else 60)
        [channel] = cluster.list_touched_channels()
        channel.frames.put_nowait([TaskFinished(channel.list_messages(AssignVerification)[-1].task.id)])
        cluster.loop.run_for(1)
    assert (len(channel.list_messages(AssignVerification)), len(channel.list_messages(LeadChain))) == (3, 1)
    assert len(cluster.visited_sessions) <= 2

    cluster.loop.run_for(2 * chain_workers.RETENTION_SECONDS)

    assert channel.list_messages(ReleaseChain) == [ReleaseChain(KEY)]


@pytest.mark.parametrize("assignment_type", [AssignTask, AssignVerification])
def test_failed_task_is_repeated_by_another_worker(cluster, assignment_type):
    def list_assignments():
        return [
            (item, message) for item in cluster.channels for message in item.list_messages(assignment_type)
        ]

    if assignment_type is AssignTask:
        cluster.request_repair()
    failed_channels = []
    for _ in range(3):
        if assignment_type is AssignVerification:
            cluster.allow_verification_task()
        cluster.run_until(list_assignments)
        [(channel, message), *_] = list_assignments()
        assert channel not in failed_channels
        failed_channels.append(channel)
        channel.sent_messages.clear()
        channel.frames.put_nowait([TaskFinished(message.task.id, "a fault of this worker")])


def test_verification_task_leaves_a_worker_that_cannot_use_the_store(cluster):
    cluster.allow_verification_task()
    cluster.run_until(lambda: cluster.list_channels(AssignVerification))
    [channel] = cluster.list_channels(AssignVerification)
    channel.frames.put_nowait([Heartbeat(4, "no storage node answers")])
    cluster.loop.run_for(dispatcher.SAVE_TIMEOUT_SECONDS + 1)
    [assignment] = channel.list_messages(AssignVerification)
    assert channel.list_messages(CancelTask) == [CancelTask(assignment.task.id)]

    cluster.allow_verification_task()
    cluster.run_until(lambda: len(cluster.list_channels(AssignVerification)) == 2)


def test_worker_is_not_released_while_it_has_a_task_or_holds_the_chain(cluster):
    cluster.request_repair()
    cluster.channels[-1].frames.put_nowait([Heartbeat(0, None, held_chains=frozenset([KEY]))])
    cluster.loop.run_for(3 * chain_workers.RETENTION_SECONDS)

    assert cluster.list_channels(AssignTask) and cluster.channels[-1].list_messages(AcceptJoin)
    assert cluster.list_channels(ReleaseChain | CancelTask) == []


def test_join_that_crosses_a_release_is_ignored(cluster):
    channel = cluster.channels[0]
    channel.frames.put_nowait([Heartbeat(4, None, held_chains=frozenset([KEY])), Heartbeat(4, None)])
    cluster.loop.run_for(2 * chain_workers.RETENTION_SECONDS)
    [offer], [_] = channel.list_messages(LeadChain), channel.list_messages(ReleaseChain)
    cluster.refusing_channels.add(channel)

    channel.frames.put_nowait(
        [Heartbeat(4, None, held_chains=frozenset([KEY])), JoinChain(KEY, offer.run_id)]
    )
    cluster.loop.run_for(1)

    assert (len(channel.list_messages(LeadChain)), len(channel.list_messages(AcceptJoin))) == (2, 1)


def test_task_moves_from_a_worker_that_does_not_join(cluster):
    cluster.refusing_channels.add(cluster.channels[0])
    cluster.allow_verification_task()
    cluster.run_until(cluster.list_touched_channels)
    cluster.allow_verification_task()
    cluster.loop.run_for(chain_workers.JOIN_TIMEOUT_SECONDS + 6)

    assert cluster.list_touched_channels() == cluster.channels[:2]
    assert cluster.list_channels(AssignVerification) == [cluster.channels[1]]
    assert len(cluster.leader.chain.verification.planner.leases) == 1


def test_busy_worker_learns_that_its_leader_cannot_save_before_it_discards_findings(cluster):
    channel = cluster.channels[0]  # Its `send_time` is never old enough for an idle heartbeat.
    cluster.leader._dispatcher.renewal_time = cluster.loop.time()
    cluster.loop.run_for(SAVE_SECONDS - SAVE_INTERVAL_SECONDS)
    assert not channel.list_messages(LeaderHeartbeat)[-1].state.can_save

    cluster.leader._dispatcher.renewal_time = cluster.loop.time()
    cluster.loop.run_for(1)

    assert channel.list_messages(LeaderHeartbeat)[-1].state.can_save


def test_failing_calls_of_the_leader_are_compared_with_those_of_few_nodes(cluster):
    async def report_failure():
        cluster.leader.permits.report(ExchangeReport("test", 0, -1, Outcome.CANCELLED, 1, latency=5))

    cluster.loop.run_until_complete(report_failure())
    cluster.loop.run_for(10)

    probing = [
        channel
        for channel in cluster.channels
        if any(item.probed_chains for item in channel.list_messages(LeaderHeartbeat))
    ]
    assert probing == cluster.list_channels(AcceptJoin)
    assert len(probing) == dispatcher.MAX_WITNESS_NODE_COUNT
