"""Tasks move away from a node that can't reach the provider, but not during the provider's own outage."""

import asyncio
from contextlib import closing

import pytest
from msgspec.structs import replace

from chainfill.coordinator.scheduling.permit_server import PermitServer
from chainfill.model.config.model import ChainConfig, Endpoint
from chainfill.protocol import AcquirePermit, CancelTask, Heartbeat, LeaderHeartbeat, ReportCall, Task
from chainfill.rpc.endpoints import reachability
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.permits import HEAD_PRIORITY, ExchangeReport, Outcome, PermitRequest
from chainfill.rpc.endpoints.reachability import Reachability
from tests.coordinator.model import DEFINITION
from tests.coordinator.test_dispatcher import ScriptedChannel, leader  # noqa: F401

SUCCESS = ExchangeReport("test", 0, call_count=1)
FAILURE = ExchangeReport("test", 0, outcome=Outcome.UNAVAILABLE, call_count=1, failed_count=1)
REFUSAL = replace(FAILURE, outcome=Outcome.RATE_LIMITED, refused_count=1)


def test_outage_of_the_provider_cuts_no_node_off():
    nodes = Reachability()
    for now in range(60):
        nodes.record_report("a", FAILURE, now)
        nodes.record_report("b", SUCCESS if now < 2 else FAILURE, now)
    assert nodes.is_suspect("a", 60)
    assert not nodes.is_cut_off("a")
    nodes.record_report("b", SUCCESS, 60)
    assert not nodes.is_cut_off("a")


def test_node_is_cut_off_until_one_of_its_calls_is_answered():
    nodes = Reachability()
    for now in range(10):
        nodes.record_report("a", FAILURE, now)
        nodes.record_report("b", SUCCESS, now)
    assert (nodes.is_cut_off("a"), nodes.is_cut_off("b")) == (True, False)
    nodes.record_report("a", SUCCESS, 10)
    assert not nodes.is_cut_off("a")


@pytest.mark.slow
async def test_worker_whose_calls_fail_is_probed_and_loses_its_task(leader, monkeypatch):  # noqa: F811
    monkeypatch.setattr(reachability, "SUSPICION_SECONDS", 0.0)
    monkeypatch.setattr(reachability, "CUT_OFF_SECONDS", 0.1)
    task = Task("task", DEFINITION.key, DEFINITION.version, 0, 0, 999, 0b001)
    healthy = leader.connect_worker(Heartbeat(0, None))
    failing = leader.connect_worker(running_tasks=[task], node="other node")

    async with asyncio.timeout(30):
        while not any(message.probed_chains for message in failing.list_messages(LeaderHeartbeat)):
            failing.frames.put_nowait([ReportCall(FAILURE)])
            await asyncio.sleep(0.05)
        assert not failing.list_messages(CancelTask)
        while not failing.list_messages(CancelTask):
            failing.frames.put_nowait([ReportCall(FAILURE)])
            healthy.frames.put_nowait([ReportCall(SUCCESS)])
            await asyncio.sleep(0.05)


@pytest.mark.slow
async def test_other_nodes_are_probed_while_a_worker_is_suspect(leader, monkeypatch):  # noqa: F811
    """During a backfill, the leader's own calls are too rare to show that the provider answers."""
    monkeypatch.setattr(reachability, "SUSPICION_SECONDS", 0.0)
    healthy = leader.connect_worker(Heartbeat(0, None))
    failing = leader.connect_worker(running_tasks=[], node="other node")

    async with asyncio.timeout(10):
        while not any(message.probed_chains for message in healthy.list_messages(LeaderHeartbeat)):
            failing.frames.put_nowait([ReportCall(FAILURE)])
            healthy.frames.put_nowait([Heartbeat(0, None)])
            await asyncio.sleep(0.05)


def test_node_whose_calls_are_all_rate_limited_is_cut_off():
    nodes = Reachability()
    for now in range(0, 300, 20):
        nodes.record_report("b", SUCCESS, now)
        nodes.record_report("a", REFUSAL, now)
    assert nodes.is_cut_off("a")


def test_limit_that_refuses_all_nodes_is_not_taken_for_that_of_one():
    nodes = Reachability()
    for now in range(0, 300, 20):
        nodes.record_report("b", SUCCESS, now)
        nodes.record_report("c", replace(SUCCESS, endpoint_index=1), now)
        nodes.record_report("b", REFUSAL, now)
        nodes.record_report("a", REFUSAL, now)
        assert not (nodes.has_own_limit("a") or nodes.is_cut_off("a"))


async def test_retry_after_of_a_node_that_alone_is_refused_pauses_only_that_node(monkeypatch):
    monkeypatch.setattr(reachability, "CUT_OFF_SECONDS", 0.1)
    monkeypatch.setattr(reachability, "MIN_NODE_PAUSE", 0.0)
    chain = ChainConfig(DEFINITION, (Endpoint("http://127.0.0.1", "provider"),))
    request, grants = PermitRequest("test", HEAD_PRIORITY, endpoint_index=0), []
    with closing(LocalPermitSource({"test": chain})) as permits:
        async with asyncio.timeout(30):
            for node, report in ("a", REFUSAL), ("b", SUCCESS), ("a", replace(REFUSAL, retry_after=300)):
                await asyncio.sleep(0.1)
                permits.report(replace(report, permit_id=(await permits.acquire(request)).permit_id), node)
            server = PermitServer(permits, "a", grants.append)
            server.enqueue_request(AcquirePermit(1, request))
            await permits.acquire(request)
            server.cancel_chain("test")
    assert grants == []
