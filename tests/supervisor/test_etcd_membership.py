"""A machine that is lost while an etcd member rejoins."""

import asyncio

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


@pytest.mark.xfail(strict=True, raises=WaitTimeoutError, reason="one of the two remaining voters is lost")
async def test_majority_recovers_if_a_machine_was_lost_during_the_rejoin_of_another(testbed):
    cluster = NodeCluster(testbed).start()
    rejoining, running, _ = cluster.peers
    await interrupt_rejoin(rejoining, running)
    async with run_writer(running):
        pass  # etcd writes the commit index of the removal with a later entry.
    cluster.kill()
    for node in (rejoining, running):
        node.start("--allow-missing-peers")
    await asyncio.to_thread(wait_until, lambda: "is a voting member" in running.read_log(), "a quorum", 15)
