"""Real supervisors restart modelled etcd members while one peer is no voter, in seeded interleavings."""

import asyncio
from types import SimpleNamespace

import pytest

from chainfill.metastore.backends.etcd.client import EtcdCallError
from chainfill.metastore.backends.etcd.messages import Member, MemberListRequest, MoveLeaderRequest
from chainfill.supervisor.etcd_recovery import MemberState
from chainfill.supervisor.etcd_server import get_peer_url
from chainfill.supervisor.etcd_verification import MemberCopy, judge_copies
from chainfill.supervisor.etcd_wal import EMPTY_POSITION, LogPosition
from chainfill.supervisor.topology import Service, get_quorum
from tests.supervisor.test_etcd_start_order import ModelledCluster

STEP_COUNT = 3000


class ModelledRaft(ModelledCluster):
    """The last peer is removed and lost. All entries have one term, so a log is its `entry_index`."""

    def __init__(self, directory, monkeypatch, peer_count, seed):
        super().__init__(directory, monkeypatch, [EMPTY_POSITION] * peer_count, seed)
        self.voters = list(self.members.values())[:-1]
        self.quorum = get_quorum(len(self.voters))
        self.commit_index = self.rejoin_count = 0
        self.leader, self.match_indexes = None, {}
        for member in self.voters:
            member.is_serving = True
            member._verify_members = self.verify_members
            member._founding_file = SimpleNamespace(
                read_id=lambda: None, write_id=lambda founding_id: None, update_id=lambda *_: self.delay()
            )

    def list_running(self):
        return [member for member in self.voters if member.is_serving]

    def elect_leader(self, candidate):
        length = candidate.position.entry_index
        if sum(member.position.entry_index <= length for member in self.list_running()) >= self.quorum:
            assert length >= self.commit_index, "a commit is lost"
            self.leader, self.match_indexes = candidate, {}

    def commit_entry(self):
        """Replicate to a random quorum, so that the other members lag. Return whether there is one."""
        running = self.list_running()
        if self.leader is None and running:
            self.elect_leader(self._random.choice(running))
        if self.leader is None or len(running) < self.quorum:
            return False
        self.commit_index += 1
        followers = [member for member in running if member is not self.leader]
        for member in (self.leader, *self._random.sample(followers, self.quorum - 1)):
            member.position = LogPosition(2, self.commit_index)
            self.match_indexes[member] = self.commit_index
        return True

    async def call(self, url, request, timeout):
        await self.delay()
        if (
            not any(get_client_url(member) == url for member in self.list_running())
            or not self.commit_entry()
        ):
            raise EtcdCallError(url, "no quorum")
        if isinstance(request, MemberListRequest):
            return SimpleNamespace(
                members=[
                    Member(peer_urls=[get_peer_url(item._plan, item._plan.peer)]) for item in self.voters
                ]
            )
        if isinstance(request, MoveLeaderRequest):
            successor = self.voters[request.member_id]
            if url != get_client_url(self.leader) or not successor.is_serving:
                raise EtcdCallError(url, "not the leader")
            successor.position = self.leader.position
            self.elect_leader(successor)
        else:
            assert not request.method.startswith("Cluster/"), "a minority of the peers could commit"
        return None

    async def verify_members(self, urls):
        await self.delay()
        running = self.list_running() if self.commit_entry() else []
        return judge_copies(
            {
                get_client_url(item): MemberCopy(self.voters.index(item), item is self.leader, 1, b"1")
                for item in running
            }
        )

    async def collect(self, role, peers, report_type):
        voter_peers = [peer for peer in peers if peer != self.peers[-1]]
        reports, _ = await super().collect(role, voter_peers, report_type)
        return reports, {self.peers[-1].name: "lost"}

    async def restart_member(self, member):
        await member.spec.start()
        assert member.position.entry_index >= self.match_indexes.get(member, 0), "etcd panics"
        member.is_serving = True
        await self.delay()
        member._state = MemberState.RUNNING
        self.rejoin_count += 1

    async def run_faults(self):
        async with asyncio.TaskGroup() as group:
            tasks = {}
            for _ in range(STEP_COUNT):
                await asyncio.sleep(0)
                self.commit_entry()
                if self._random.random() < 0.01:
                    member = self._random.choice(self.voters)
                    if member in tasks:
                        tasks[member].cancel()
                    member.is_serving = False
                    self.leader = None if self.leader is member else self.leader
                    member.position = self._random.choice(
                        [member.position, LogPosition(2, 1), EMPTY_POSITION]
                    )
                    tasks[member] = group.create_task(self.restart_member(member))
            for task in tasks.values():
                task.cancel()


def get_client_url(member):
    return f"https://{member._plan.peer.get_address(Service.ETCD_CLIENT)}"


@pytest.mark.slow
@pytest.mark.parametrize("peer_count", [4, 5, 7])
async def test_voters_with_old_or_empty_disks_rejoin_and_lose_no_commit(tmp_path, monkeypatch, peer_count):
    rejoin_count = 0
    for seed in range(15):
        cluster = ModelledRaft(tmp_path, monkeypatch, peer_count, seed)
        await cluster.run_faults()
        rejoin_count += cluster.rejoin_count
    assert rejoin_count >= 15
