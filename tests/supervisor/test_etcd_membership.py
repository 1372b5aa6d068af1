"""A machine that is lost or paused while an etcd member rejoins."""

import asyncio
import os
import signal
import subprocess

import psutil
import pytest

from chainfill.testbed.waiting import WaitTimeoutError, wait_until
from tests.harness.waiting import wait_until_async
from tests.supervisor.nodes import NodeCluster
from tests.supervisor.test_etcd_member import run_writer, wait_for_voters


async def interrupt_rejoin(node, running):
    """Kill `node` and remove its member, which is the first step of a rejoin."""
    member_id = (await node.call_etcd("maintenance/status"))["header"]["member_id"]
    node.kill()

    async def remove_member():
        await running.call_etcd("cluster/member/remove", {"ID": member_id})
        reply = await running.call_etcd("cluster/member/list")
        return reply and all(member["ID"] != member_id for member in reply["members"])

    await wait_until_async(remove_member, "the removal")


async def test_member_rejoins_after_another_machine_was_lost_during_its_rejoin(testbed):
    cluster = NodeCluster(testbed, peer_count=5).start()
    *voters, lost = cluster.peers
    async with run_writer(voters[0]) as writer:
        await interrupt_rejoin(lost, voters[0])
        # Three of the four voters are a quorum, so each restart needs the members that restarted before.
        for node, disk in zip(voters[1:], ("current", "old", "empty"), strict=True):
            copy = node.copy_disk("metadata") if disk == "old" else None
            await writer.wait_for_commits()
            node.kill()
            if disk != "current":
                node.replace_disk("metadata", copy)
            await asyncio.to_thread(node.start().wait_for_voter)
            assert len((await node.call_etcd("cluster/member/list"))["members"]) == len(voters)
            await writer.assert_no_loss()
        lost.start()
        await wait_for_voters(cluster)


async def test_killed_etcd_rejoins_promptly_after_a_machine_was_lost_during_its_rejoin(testbed):
    restarted, running, *_, lost = NodeCluster(testbed, peer_count=5).start().peers
    await interrupt_rejoin(lost, running)
    restarted.send_signal("metadata", signal.SIGKILL)
    await asyncio.to_thread(
        wait_until, lambda: restarted.read_log().count("is a voting member") == 2, "the rejoin", 12
    )


@pytest.mark.parametrize("is_replaced", [False, True])
async def test_restored_members_start_after_a_power_loss_beside_a_paused_member(testbed, is_replaced):
    cluster = NodeCluster(testbed).start()
    *restored, paused = cluster.peers
    pids = [psutil.Process(paused.get_pid("metadata")).ppid(), paused.get_pid("metadata")]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    for node in restored:
        node.kill()
        node.replace_disk("metadata", None)
    for node in restored:
        node.start("--stores-only", "--allow-missing-peers")
    for node in restored:
        node.wait_for_voter()
    status = await restored[0].call_etcd("maintenance/status")
    leader, follower = restored if status["leader"] == status["header"]["member_id"] else restored[::-1]
    follower.send_signal("metadata", signal.SIGSTOP)
    write = asyncio.create_task(leader.call_etcd("kv/put", {"key": "a2V5"}))
    await asyncio.sleep(0.3)
    follower.kill()
    leader.kill()
    await write
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    if is_replaced:
        paused.kill()
        paused.replace_disk("metadata", None)
        paused.start()
    for node in restored:
        node.start()
    await asyncio.to_thread(wait_until, lambda: "is a voting member" in leader.read_log(), "a quorum", 15)
    await wait_for_voters(cluster)


@pytest.mark.parametrize("is_leader_lost", [False, True])
async def test_quorum_survives_the_loss_of_a_machine_during_the_restart_of_another(testbed, is_leader_lost):
    cluster = NodeCluster(testbed).start()
    leader = await cluster.find_raft_leader()
    restarted, follower = (node for node in cluster.peers if node is not leader)
    # The rejoin moves the leadership to `follower`.
    lost, remaining = (follower, leader) if is_leader_lost else (leader, follower)
    async with run_writer(remaining) as writer:
        restarted.kill()
        await writer.wait_for_commits()
        restarted.start()
        async with asyncio.timeout(60):
            while "joins " not in restarted.read_log():
                await asyncio.sleep(0.002)
        lost.kill()
        await writer.assert_no_loss()


async def test_majority_restarts_without_a_machine_that_was_lost_during_the_restart_of_another(testbed):
    cluster = NodeCluster(testbed).start()
    restarted, _, remaining = cluster.peers
    async with run_writer(remaining) as writer:
        restarted.kill()
        await writer.wait_for_commits()
        restarted.start()
        async with asyncio.timeout(60):
            while "joins " not in restarted.read_log():
                await asyncio.sleep(0.002)
        cluster.kill()
        for node in (restarted, remaining):
            node.start("--allow-missing-peers")
        for node in (restarted, remaining):
            await asyncio.to_thread(node.wait_for_voter)
        await writer.assert_no_loss()


@pytest.mark.xfail(strict=True, raises=WaitTimeoutError, reason="one of the two remaining voters is lost")
async def test_majority_recovers_if_a_machine_was_lost_during_the_replacement_of_another(testbed):
    cluster = NodeCluster(testbed).start()
    rejoining, running, _ = cluster.peers
    await interrupt_rejoin(rejoining, running)
    async with run_writer(running):
        pass  # etcd writes the commit index of the removal with a later entry.
    cluster.kill()
    for node in (rejoining, running):
        node.start("--allow-missing-peers")
    await asyncio.to_thread(wait_until, lambda: "is a voting member" in running.read_log(), "a quorum", 15)


async def test_copy_of_a_data_directory_gets_another_member_id(testbed):
    """Containers share a boot id, and the lock of a copy does not show that the original has stopped."""
    cluster = NodeCluster(testbed).start()
    node, running, _ = cluster.peers
    async with run_writer(running):
        member_id = (await node.call_etcd("maintenance/status"))["header"]["member_id"]
        node.kill()
        original = node.directory.rename(testbed.directory / "original")
        await asyncio.to_thread(subprocess.run, ["cp", "-a", original, node.directory], check=True)
        await asyncio.to_thread(node.start().wait_for_voter)
        members = (await node.call_etcd("cluster/member/list"))["members"]
        assert member_id not in [member["ID"] for member in members]
