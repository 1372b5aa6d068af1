"""Real supervisors start modelled etcd members without a quorum, in seeded interleavings."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from chainfill.metastore.backends.etcd.client import EtcdCallError
from chainfill.metastore.backends.etcd.messages import Member
from chainfill.supervisor import etcd_member
from chainfill.supervisor.etcd_server import get_peer_url
from chainfill.supervisor.etcd_wal import EMPTY_POSITION, LogPosition
from chainfill.supervisor.topology import Peer, get_quorum

RECENT_POSITION = LogPosition(2, 9)
OUTDATED_POSITION = LogPosition(2, 8)
STEP_COUNT = 600


class ModelledMember(etcd_member.EtcdMember):
    """Replaces the process, the log and the network. No election takes place."""

    def __init__(self, cluster, peer, position):
        plan = SimpleNamespace(
            name=peer.name,
            peer=peer,
            metadata_peers=cluster.peers,
            directory=cluster.directory / peer.name,
            allow_missing_peers=False,
            peer_socket_directory=None,
            get_local_address=peer.get_address,
        )
        super().__init__(plan, client=cluster, reports=cluster)
        self.cluster = cluster
        self.position = position
        self.is_listening = self.is_serving = False

    async def run(self):
        await self.spec.start()
        await self.cluster.delay()
        self.is_listening = True
        others = [member for member in self.cluster.members.values() if member is not self]
        for member in others if self.position == EMPTY_POSITION else ():
            # The request for the member's version, which has no timeout.
            await self.cluster.delay()
            while member.is_listening and not member.is_serving:
                await self.cluster.delay()
        self.is_serving = True

    async def _launch(self, members):
        await self.cluster.delay()

    async def _read_position(self):
        await self.cluster.delay()
        return self.position

    async def _read_committed_position(self):
        return EMPTY_POSITION

    async def _has_cluster_version(self, peer):
        await self.cluster.delay()
        return self.cluster.has_version

    def _discard_disk(self):
        self.position = EMPTY_POSITION

    async def _fetch_members(self, peer):
        await self.cluster.delay()
        if not self.cluster.members[peer.name].is_serving:
            raise EtcdCallError(peer.name, "timeout")
        return [Member(peer_urls=[get_peer_url(self._plan, peer)]) for peer in self.cluster.peers]


class ModelledCluster:
    has_version = True

    def __init__(self, directory, monkeypatch, positions, seed):
        self.directory = directory
        self.reporters = {}
        self.peers = tuple(Peer(f"n{index}", "localhost", index) for index in range(len(positions)))
        self.members = {
            peer.name: ModelledMember(self, peer, position)
            for peer, position in zip(self.peers, positions, strict=True)
        }
        self._random = random.Random(seed)
        waiter = SimpleNamespace(elapsed_seconds=0, sleep=lambda reason: self.delay(40))
        monkeypatch.setattr(etcd_member, "Waiter", lambda: waiter)
        monkeypatch.setattr(etcd_member, "MAX_JOIN_BACKOFF_SECONDS", 0)

    async def delay(self, max_step_count=4):
        for _ in range(self._random.randint(1, max_step_count)):
            await asyncio.sleep(0)

    async def call(self, url, request, timeout):
        raise EtcdCallError(url, "no quorum")

    async def collect(self, role, peers, report_type):
        reports = await asyncio.gather(*(self.members[peer.name]._get_report() for peer in peers))
        return {peer.name: report for peer, report in zip(peers, reports, strict=True)}, {}

    async def start_members(self):
        """Return the log positions of the members that can vote after `STEP_COUNT` loop iterations."""
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(member.run()) for member in self.members.values()]
            for _ in range(STEP_COUNT):
                await asyncio.sleep(0)
            for task in tasks:
                task.cancel()
        return [member.position for member in self.members.values() if member.is_serving]


@pytest.mark.slow
@pytest.mark.parametrize(("member_count", "recent_count"), [(3, 1), (5, 1), (5, 2), (7, 1)])
async def test_concurrent_lagging_members_form_a_quorum(tmp_path, monkeypatch, member_count, recent_count):
    positions = [OUTDATED_POSITION] * (member_count - recent_count) + [RECENT_POSITION] * recent_count
    for seed in range(30):
        serving = await ModelledCluster(tmp_path, monkeypatch, positions, seed).start_members()
        lagging_count = len(serving) - serving.count(RECENT_POSITION)
        assert lagging_count < get_quorum(member_count) <= len(serving), f"seed {seed}"


@pytest.mark.slow
@pytest.mark.parametrize("member_count", [3, 5, 7])
async def test_members_with_disks_start_while_the_cluster_has_no_version(tmp_path, monkeypatch, member_count):
    outdated_count = get_quorum(member_count) - 1
    positions = [EMPTY_POSITION] * outdated_count + [OUTDATED_POSITION] * outdated_count + [RECENT_POSITION]
    monkeypatch.setattr(ModelledCluster, "has_version", False)
    for seed in range(30):
        serving = await ModelledCluster(tmp_path, monkeypatch, positions, seed).start_members()
        assert serving == positions[outdated_count:], f"seed {seed}"


async def test_learner_starts_as_a_voter_if_its_removal_is_not_applied(tmp_path, monkeypatch):
    """etcd does not sync its commit index, so a restarted member can report the previous configuration."""
    positions = [RECENT_POSITION, OUTDATED_POSITION, EMPTY_POSITION]
    (tmp_path / "n2" / "metadata").mkdir(parents=True)
    (tmp_path / "n2" / "metadata" / "learner").touch()
    serving = await ModelledCluster(tmp_path, monkeypatch, positions, seed=0).start_members()
    assert serving == [RECENT_POSITION, EMPTY_POSITION]


@pytest.mark.xfail(strict=True, reason="it cannot be told from voters with old disks")
async def test_voters_start_if_a_learner_has_the_most_recent_log(tmp_path, monkeypatch):
    """The learner has an entry that the leader had sent and not yet written."""
    fetch_members = ModelledMember._fetch_members

    async def fetch_members_with_learner(self, peer):
        members = await fetch_members(self, peer)
        members[-1].is_learner = True
        return members

    monkeypatch.setattr(ModelledMember, "_fetch_members", fetch_members_with_learner)
    positions = [OUTDATED_POSITION, OUTDATED_POSITION, RECENT_POSITION]
    serving = await ModelledCluster(tmp_path, monkeypatch, positions, seed=0).start_members()
    assert serving.count(OUTDATED_POSITION) == 2
