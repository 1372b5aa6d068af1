"""What a coordinator reports about a chain whose watermark is far below its head."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from chainfill.coordinator.leadership import monitor
from chainfill.coordinator.leadership.election import ClusterView
from chainfill.metastore.coordinators import Member
from chainfill.metastore.manifest import ReportHead

BASE_BLOCK = 1000


@pytest.mark.parametrize(("watermark", "is_compared"), [(10, False), (BASE_BLOCK, True)])
def test_chain_that_waits_for_its_recheck_is_catching_up_and_not_stale(
    virtual_loop, monkeypatch, watermark, is_compared
):
    """A stale chain makes its leader compare itself with its peers, and a busy leader would lose."""
    state = Mock(sequence=1, backfill_end_block=BASE_BLOCK, head_report=ReportHead(2000, 2000, 1))
    state.get_watermark.return_value = watermark
    leader = Mock(state=state, is_at_head=lambda: True, has_backlog=lambda: False)
    leader.name, leader.progress.saved_events.total, leader.scheduler.call_count = "test", 0, 0
    term = Mock(chain_key="test-1", chain=None, leader=leader)
    permits = Mock(reachability={"test": Mock(is_cut_off=lambda _: False)})
    permits.list_limiters.return_value = []
    monkeypatch.setattr(monitor.Prober, "_probe_chain", AsyncMock())
    leader_monitor = monitor.LeaderMonitor("a", {"test-1": term}, Mock(), permits, Mock(), AsyncMock())
    election = Mock()
    members = [Member(name, name, "url", 1) for name in "ab"]

    async def run_monitor():
        leader_monitor.start_term(term, False)
        leader_monitor.set_view(ClusterView(members=members, lease_end_time=float("inf")))
        task = asyncio.create_task(leader_monitor.run(election))
        await asyncio.sleep(6)
        assert not task.done()
        task.cancel()

    virtual_loop.run_until_complete(run_monitor())

    assert (election.status.probe_request is not None) == is_compared
    assert election.status.backfilling_chains == {"test-1"}
