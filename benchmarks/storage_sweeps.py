"""Counts a coordinator's requests and TLS handshakes for the replication rounds of idle chains.

    python benchmarks/storage_sweeps.py [--nodes 240] [--chains 8] [--seconds 60] [--stall-seconds 4]

The storage nodes are stand-ins without files, in a second process. A stall blocks that process every 10 s.
"""

import argparse
import asyncio
import multiprocessing
import tempfile
import time
from collections import Counter
from pathlib import Path

import msgspec
from aiohttp import web

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.maintenance.replication.driver import maintain_copies
from chainfill.metastore.election import acquire_leadership
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.storage_nodes import StorageNode, register_storage_node
from chainfill.settings import ReplicatedLocation
from chainfill.storage.object_store.replicated.messages import Inventory, InventoryVersion, NodeStatus
from chainfill.storage.object_store.replicated.store import ReplicatedStore
from chainfill.supervisor.certificates import write_certificates
from chainfill.supervisor.plans import CommonOptions, plan_embedded

STALL_INTERVAL_SECONDS = 10


async def serve_nodes(options, tls, pipe):
    counts, status, context = Counter(), NodeStatus(0, "", 1 << 40), tls.create_server_context()
    context.sni_callback = lambda *_: counts.update(["handshakes"])

    async def answer_request(request):
        counts[kind := request.path.split("/")[2]] += 1
        answer = status if kind == "status" else Inventory(status, InventoryVersion("", 0), frozenset())
        return web.Response(body=msgspec.msgpack.encode(answer))

    await (runner := web.ServerRunner(web.Server(answer_request, access_log=None))).setup()
    for _ in range(options.nodes):
        await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=context).start()
    pipe.send([port for _, port in runner.addresses])
    stall_time = time.monotonic() + STALL_INTERVAL_SECONDS
    while not pipe.poll():
        await asyncio.sleep(0.1)
        if time.monotonic() >= stall_time:
            time.sleep(options.stall_seconds)
            stall_time += STALL_INTERVAL_SECONDS
    pipe.send(dict(counts))


async def lead_chains(options, location, ports):
    objects = ReplicatedStore(location)
    store = objects.membership.store
    for index, port in enumerate(ports):
        await register_storage_node(store, StorageNode(f"node{index}", f"127.0.0.1:{port}", index + 1, ""))
    leadership, tasks = await acquire_leadership(store, "leader", "url"), []
    for index in range(options.chains):
        await (replica := ChainReplica(store, key := f"chain{index}")).synchronize()
        committer = Committer(replica.state, replica.log, leadership, lambda _: None)
        rounds = maintain_copies(key, replica.state.objects, committer, objects, lambda: False)
        tasks.append(asyncio.create_task(rounds))
    start_seconds = time.process_time()
    failed_tasks, _ = await asyncio.wait(tasks, timeout=options.seconds)
    assert not failed_tasks, failed_tasks
    print(f"{(time.process_time() - start_seconds) / options.seconds:.3f} cores")
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    await objects.aclose()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"nodes": 240, "chains": 8, "seconds": 60, "stall-seconds": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        (plan,) = plan_embedded(CommonOptions(Path(directory), 8080, 1, 1, "127.0.0.1", None)).nodes
        write_certificates(plan)
        pipe, server_pipe = multiprocessing.Pipe()
        multiprocessing.get_context("fork").Process(
            target=lambda: asyncio.run(serve_nodes(options, plan.tls, server_pipe)), daemon=True
        ).start()
        location = ReplicatedLocation(plan.stores.metadata, plan.tls, 3, {})
        asyncio.run(lead_chains(options, location, pipe.recv()))
        pipe.send(None)
        print(f"In {options.seconds} s: {pipe.recv()}")


if __name__ == "__main__":
    main()
