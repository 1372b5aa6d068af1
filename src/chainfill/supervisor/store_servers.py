"""Assembles the bundled etcd member and Garage node of one chainfill node."""

import asyncio
import contextlib
from collections.abc import Sequence

from chainfill.metastore.backends.etcd.client import EtcdClient
from chainfill.settings import EtcdLocation
from chainfill.supervisor.binaries import find_program
from chainfill.supervisor.etcd_member import EtcdMember
from chainfill.supervisor.garage_node import GarageNode
from chainfill.supervisor.peer_reports import PeerReports
from chainfill.supervisor.topology import NodePlan, Role

PROGRAM_NAMES = {Role.METADATA: "etcd", Role.STORAGE: "garage"}


async def create_store_servers(
    plans: Sequence[NodePlan], cleanup: contextlib.AsyncExitStack
) -> list[EtcdMember | GarageNode]:
    """Prepare the servers without starting them. `cleanup` must outlive their processes."""
    roles = [Role.METADATA] if any(Role.METADATA in plan.roles for plan in plans) else []
    roles += [Role.STORAGE] if any(plan.runs_garage for plan in plans) else []
    paths = await asyncio.gather(*(find_program(PROGRAM_NAMES[role]) for role in roles))
    programs = dict(zip(roles, paths, strict=True))
    servers: list[EtcdMember | GarageNode] = []
    for plan in plans:
        if plan.roles.isdisjoint(PROGRAM_NAMES):
            continue
        reports = PeerReports(plan)
        if Role.METADATA in plan.roles:
            assert isinstance(plan.stores.metadata, EtcdLocation)
            client = EtcdClient(plan.stores.metadata)
            cleanup.push_async_callback(client.close)
            servers.append(EtcdMember(plan, programs[Role.METADATA], client, reports))
        if plan.runs_garage:
            servers.append(GarageNode(plan, programs[Role.STORAGE], reports))
        await cleanup.enter_async_context(reports.serve())
    return servers
