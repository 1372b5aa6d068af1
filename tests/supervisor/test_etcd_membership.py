"""A machine that is lost while its etcd member rejoins."""

import asyncio
import signal

import pytest

from chainfill.testbed.waiting import WaitTimeoutError, wait_until
from tests.harness.waiting import wait_until_async
from tests.supervisor.nodes import NodeCluster


@pytest.mark.xfail(
    strict=True, raises=WaitTimeoutError, reason="a rejoin waits until all other peers are voters"
)
async def test_member_rejoins_after_another_machine_was_lost_during_its_rejoin(testbed):
    restarted, running, *_, lost = NodeCluster(testbed, peer_count=5).start().peers
    member_id = (await lost.call_etcd("maintenance/status"))["header"]["member_id"]
    lost.kill()

    async def remove_member():
        """The first step of a rejoin."""
        await running.call_etcd("cluster/member/remove", {"ID": member_id})
        reply = await running.call_etcd("cluster/member/list")
        return reply and len(reply["members"]) == 4

    await wait_until_async(remove_member, "the removal")
    restarted.send_signal("metadata", signal.SIGKILL)
    await asyncio.to_thread(
        wait_until, lambda: restarted.read_log().count("is a voting member") == 2, "the rejoin", 12
    )
