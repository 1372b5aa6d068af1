"""Assembles the servers that are other programs: etcd, and Garage during a migration."""

import contextlib
from collections.abc import Sequence

from chainfill.metastore.backends.etcd.client import EtcdClient
from chainfill.settings import EtcdLocation
from chainfill.supervisor.binaries import find_program
from chainfill.supervisor.etcd_member import EtcdMember
from chainfill.supervisor.etcd_program import log_outdated_etcd
from chainfill.supervisor.garage_migration import GarageNode
from chainfill.supervisor.peer_reports import PeerReports
from chainfill.supervisor.topology import NodePlan, Role


async def create_etcd_members(
    plans: Sequence[NodePlan], cleanup: contextlib.AsyncExitStack, stores_only: bool
) -> list[EtcdMember]:
    """Prepare the members without starting them. `cleanup` must outlive their processes."""
    members = []
    for plan in plans:
        if Role.METADATA in plan.roles:
            assert isinstance(plan.stores.metadata, EtcdLocation)
            reports, client = PeerReports(plan), EtcdClient(plan.stores.metadata)
            cleanup.push_async_callback(client.close)
            members.append(EtcdMember(plan, client, reports, stores_only))
            await cleanup.enter_async_context(reports.serve())
    for member in members[:1]:
        await log_outdated_etcd(await member.find_program(asks_peers=len(plans) == 1))
    return members


async def create_garage_nodes(plans: Sequence[NodePlan]) -> list[GarageNode]:
    return [GarageNode(plan, await find_program("garage")) for plan in plans if plan.runs_garage]
