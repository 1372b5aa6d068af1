"""The dispatcher with a real scheduler and permit pool, and workers that the test scripts."""

import asyncio
import math
import time
from pathlib import Path
from unittest import mock
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from chainfill.coordinator.chain_leader import ChainLeader
from chainfill.coordinator.maintenance.verification.planner import VerificationPlanner
from chainfill.coordinator.scheduling import dispatcher, scheduler, task_assigner
from chainfill.coordinator.scheduling.dispatcher import Dispatcher
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    AddRecord,
    BlockId,
    InlineBlob,
    ManifestEntry,
    ProposeDefinition,
    RecordKind,
    SetBase,
    SetFinalized,
    SetObjectNamespace,
)
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.model.config import parse_config
from chainfill.protocol import (
    AcquirePermit,
    AssignTask,
    AssignVerification,
    CancelTask,
    ChainUpdate,
    CommitRequest,
    GrantPermit,
    Heartbeat,
    Hello,
    JoinChain,
    LeaderHeartbeat,
    ReportCall,
    RevokePrefetchedPermits,
    SplitTask,
    Task,
    TaskStatus,
)
from chainfill.rpc.endpoints import rate_limiter
from chainfill.rpc.endpoints.findings import AdmissionReport, HistoryReport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.observations import Omission
from chainfill.rpc.endpoints.permits import (
    ExchangeReport,
    ObservationReport,
    Outcome,
    PermitRequest,
    ProbeReport,
)
from chainfill.storage.record_builder import list_fingerprints
from tests.coordinator.model import CONFIG, DEFINITION
from tests.harness.waiting import wait_until_async

LAST_BLOCK = 999_999
CHILD_SOURCES = 0b110


class ScriptedChannel:
    """The leader's end of the connection to a worker."""

    receive_time = send_time = math.inf

    def __init__(self):
        self.frames = asyncio.Queue()
        self.sent_messages = []
        self.receive, self.send = self.frames.get, self.sent_messages.append

    def list_messages(self, message_type):
        return [message for message in self.sent_messages if isinstance(message, message_type)]

    async def wait_for_message(self, message_type):
        messages = await wait_until_async(lambda: self.list_messages(message_type), message_type.__name__, 30)
        return messages[0]


class Leader:
    def __init__(self):
        chains = parse_config(CONFIG, Path()).chains
        self.state = ChainState()
        self.state.apply(
            1,
            [
                ProposeDefinition(DEFINITION),
                SetObjectNamespace(DEFINITION.key, 0),
                SetBase(BlockId(LAST_BLOCK, bytes(32))),
                SetFinalized(LAST_BLOCK),
            ],
        )
        self.permits = LocalPermitSource(chains)
        self.permits.report(
            ProbeReport("test", 0, observations=(AdmissionReport(history=HistoryReport(admitted_through=0)),))
        )
        replica = Mock(state=self.state, log=AsyncMock())
        chain = ChainLeader(chains["test"], replica, *(Mock() for _ in range(5)), self.permits, Mock())
        self.chain, self.repairs = chain, chain.repairs
        self._dispatcher = Dispatcher(self.permits)
        serving = self._dispatcher.serve_chain(chain, chains["test"], 1)
        self.tasks = [asyncio.gather(serving, self._dispatcher.run())]

    def connect_worker(self, *messages, running_tasks=(), node="node"):
        """The worker holds the chain, and joins it before it sends `messages`."""
        heartbeat = next((item for item in messages if isinstance(item, Heartbeat)), Heartbeat(0, None))
        holding = Heartbeat(0, None, heartbeat.activity_seconds, frozenset([DEFINITION.key]))
        join = JoinChain(DEFINITION.key, 0, list(running_tasks))
        return self.open_channel(holding, join, *messages, node=node)

    def open_channel(self, *messages, node="node"):
        channel = ScriptedChannel()
        channel.frames.put_nowait([Hello(f"worker{len(self.tasks)}", node), *messages])
        self.tasks.append(asyncio.create_task(self._dispatcher.serve_worker(channel)))
        return channel


@pytest.fixture
async def leader(monkeypatch):
    monkeypatch.setattr(task_assigner, "SAVE_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(dispatcher, "LEASE_GRACE_SECONDS", math.inf)
    monkeypatch.setattr(rate_limiter, "INITIAL_RATE", 1000)
    leader = Leader()
    yield leader
    assert not leader.tasks[0].done()
    for task in leader.tasks:
        task.cancel()
    await asyncio.wait(leader.tasks)
    leader.permits.close()


def build_record(kind, source_mask, **fields):
    return ManifestEntry(
        "record", kind, 0, LAST_BLOCK, bytes(32), list_fingerprints(DEFINITION, source_mask), **fields
    )


def connect_fetching_worker(leader, event_mask, *messages, replaces=()):
    """Its task has fetched blocks 0 to 499, for which the watermark waits."""
    task = Task(str(event_mask), DEFINITION.key, DEFINITION.version, 0, 0, 999, event_mask, replaces=replaces)
    return leader.connect_worker(TaskStatus(task.id, 500, 999), *messages, running_tasks=[task])


async def test_unsaved_task_is_not_moved_while_the_leader_holds_its_record(leader, monkeypatch):
    monkeypatch.setattr(ChainLeader, "submit_commit_request", Mock())
    request = CommitRequest(DEFINITION.key, "1", Mock(), build_record(RecordKind.EVENTS, 0b001))
    waiting = connect_fetching_worker(leader, 0b001, request)
    unsaved = connect_fetching_worker(leader, 0b010)

    await unsaved.wait_for_message(CancelTask)

    assert not waiting.list_messages(CancelTask)


async def test_unsaved_task_is_not_moved_while_its_header_waits_for_a_permit(leader):
    permit = await leader.permits.acquire(PermitRequest("test", 0))
    leader.permits.report(
        ExchangeReport("test", 0, permit.permit_id, Outcome.RATE_LIMITED, 1, refused_count=1, retry_after=300)
    )
    waiting = connect_fetching_worker(leader, 0b001, AcquirePermit(0, PermitRequest("test", 499)))
    fetching_on = connect_fetching_worker(leader, 0b010, AcquirePermit(0, PermitRequest("test", 500)))

    await fetching_on.wait_for_message(CancelTask)

    assert waiting.list_messages(CancelTask | GrantPermit) == []


async def test_repair_is_not_moved_for_the_gap_of_another_source(leader):
    """A repair saves one record at its end, so under a low rate limit it would start again forever."""
    record = build_record(RecordKind.EVENTS, 0b001)
    leader.state.apply(2, [AddRecord(record)])
    with mock.patch.object(Task, "is_repair", False):  # A new leader adopts no repair.
        repairing = connect_fetching_worker(leader, 0b001, replaces=(record,))
        await repairing.wait_for_message(LeaderHeartbeat)

    await connect_fetching_worker(leader, 0b010).wait_for_message(CancelTask)

    assert repairing.list_messages(CancelTask) == []


async def test_task_that_hangs_before_its_first_estimate_is_split_for_an_idle_worker(leader, monkeypatch):
    monkeypatch.setattr(scheduler, "STALLED_SPLIT_SECONDS", 0.2)
    task = Task("hanging", DEFINITION.key, DEFINITION.version, 0, 0, LAST_BLOCK, 0b111, CHILD_SOURCES)
    hanging = leader.connect_worker(running_tasks=[task])
    leader.connect_worker(Heartbeat(1, None))

    assert await hanging.wait_for_message(SplitTask) == SplitTask(task.id, is_forced=True)


async def test_worker_without_storage_loses_its_verification_task(leader, monkeypatch):
    monkeypatch.setattr(dispatcher, "SAVE_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(leader._dispatcher, "_can_save", lambda: True)
    monkeypatch.setattr(VerificationPlanner, "_is_urgent", lambda *_: True)
    records = build_record(RecordKind.EVENTS, 0b111), build_record(RecordKind.CHILDREN, CHILD_SOURCES)
    leader.state.apply(2, [AddRecord(replace(item, id=item.kind.name)) for item in records])
    cut_off = leader.connect_worker(Heartbeat(1, None))
    task = (await cut_off.wait_for_message(AssignVerification)).task
    healthy = leader.connect_worker(Heartbeat(1, None))

    cut_off.frames.put_nowait([Heartbeat(1, "object a: no storage node answers")])

    await wait_until_async(lambda: CancelTask(task.id) in cut_off.sent_messages, "the cancellation", 30)
    await healthy.wait_for_message(AssignVerification)


async def test_omission_revokes_the_prefetched_permits_of_other_workers(leader):
    holder = leader.connect_worker(AcquirePermit(0, PermitRequest("test", 0, prefetch_count=5)))
    assert (await holder.wait_for_message(GrantPermit)).permit.prefetch_count
    assert holder.list_messages(RevokePrefetchedPermits) == []

    reporter = leader.connect_worker(ReportCall(ObservationReport("test", 0, (Omission(),))))

    assert await holder.wait_for_message(RevokePrefetchedPermits) == RevokePrefetchedPermits("test")
    assert reporter.list_messages(RevokePrefetchedPermits) == []


async def test_busy_worker_learns_that_the_cluster_has_grown(leader):
    first = leader.connect_worker()
    assert (await first.wait_for_message(LeaderHeartbeat)).worker_count == 1
    first.sent_messages.clear()
    leader.connect_worker()
    assert (await first.wait_for_message(LeaderHeartbeat)).worker_count == 2


@pytest.mark.slow
async def test_worker_whose_frame_waits_for_an_overloaded_leader_is_not_silent(leader, monkeypatch):
    monkeypatch.setattr(dispatcher, "LEASE_GRACE_SECONDS", 0)
    monkeypatch.setattr(leader.permits, "report", lambda _, _node: time.sleep(0.002))
    channels = [leader.connect_worker(ReportCall(ExchangeReport("test", 0))) for _ in range(1000)]
    channels[-1].receive_time = time.monotonic()

    await channels[-1].wait_for_message(LeaderHeartbeat)

    assert not leader.tasks[-1].done()


async def test_worker_seconds_count_only_the_time_since_each_worker_connected(leader):
    for earlier_seconds in (0, 100):
        totals = [{"compute": earlier_seconds}, {"compute": earlier_seconds + 2, "store": 1}]
        leader.connect_worker(*(Heartbeat(0, None, item) for item in totals))

    async with asyncio.timeout(30):
        while leader._dispatcher.worker_seconds.get("store", 0) < 2:
            await asyncio.sleep(0)

    assert leader._dispatcher.worker_seconds == {"compute": 4, "store": 2}


async def test_child_records_for_new_workers_are_spread_over_ticks(leader, monkeypatch):
    monkeypatch.setattr(task_assigner, "MAX_CHILD_RECORDS_PER_TICK", 1)
    record = build_record(
        RecordKind.CHILDREN, CHILD_SOURCES, logs=InlineBlob(b"logs"), children=InlineBlob(b"children")
    )
    leader.state.apply(2, [AddRecord(record)])
    channels = [leader.connect_worker(Heartbeat(1, None)) for _ in range(2)]

    async with asyncio.timeout(30):
        while not (
            updates := [update for channel in channels for update in channel.list_messages(ChainUpdate)]
        ):
            await asyncio.sleep(0)

    assert len(updates) == 1
    for channel in channels:
        [sent] = (await channel.wait_for_message(ChainUpdate)).child_records
        assert (sent.logs, sent.children) == (None, record.children)


@pytest.mark.parametrize(("last_saved_block", "is_cancelled"), [(499, False), (500, True), (999, True)])
async def test_returning_worker_keeps_a_task_only_if_its_remaining_blocks_are_unsaved(
    leader, last_saved_block, is_cancelled
):
    sources = list_fingerprints(DEFINITION, 0b001)
    record = ManifestEntry("record", RecordKind.EVENTS, 0, last_saved_block, bytes(32), sources)
    leader.state.apply(2, [AddRecord(record)])

    channel = connect_fetching_worker(leader, 0b001, AcquirePermit(1, PermitRequest("test", 500, 1, 0)))

    await channel.wait_for_message(GrantPermit)
    assert channel.list_messages(CancelTask) == [CancelTask("1")] * is_cancelled


async def test_repair_of_children_gets_a_worker_whose_slots_are_full(leader):
    """The task in the only slot may wait for those children."""
    record = build_record(RecordKind.CHILDREN, CHILD_SOURCES)
    leader.state.apply(2, [AddRecord(record)])
    worker = leader.connect_worker(Heartbeat(1, None))
    assert not (await worker.wait_for_message(AssignTask)).task.is_repair
    worker.sent_messages.clear()

    leader.repairs.start_request(RepairRequest(DEFINITION.key, None, 5, 5))

    assert (await worker.wait_for_message(AssignTask)).task.replaces == (record,)
