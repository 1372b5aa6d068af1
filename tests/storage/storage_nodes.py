"""Real storage nodes on loopback, in the test's event loop, and a leader that commits objects to them."""

import asyncio
import contextlib
import shutil
from dataclasses import replace
from random import Random

import msgspec

from chainfill.api.replica_probe import ReplicaProbe
from chainfill.coordinator.committer import Committer
from chainfill.coordinator.maintenance.replication.driver import ReplicationDriver
from chainfill.metastore.election import acquire_leadership
from chainfill.metastore.manifest import (
    AddRecord,
    ManifestEntry,
    ObjectBlob,
    RecordKind,
    SetReplication,
)
from chainfill.metastore.replica import ChainReplica
from chainfill.settings import ProcessSettings, ReplicatedLocation
from chainfill.storage import ObjectStoreError
from chainfill.storage.format.layout import compute_checksum
from chainfill.storage.object_store.factory import open_object_store
from chainfill.storage_node.service import run_storage_node
from chainfill.supervisor.certificates import write_certificates
from chainfill.supervisor.plans import CommonOptions, plan_embedded
from tests.harness.waiting import wait_until_async


class StorageCluster:
    def __init__(self, directory, chain_key="chain", socket_nodes=()):
        self.chain_key = chain_key
        self.directory = directory
        (plan,) = plan_embedded(CommonOptions(directory, 8080, 1, 1, "127.0.0.1", None)).nodes
        write_certificates(plan)
        self.location = ReplicatedLocation(
            plan.stores.metadata, plan.tls, 3, {}, socket_directory=directory, socket_nodes=socket_nodes
        )
        self.settings = ProcessSettings(
            "", "", plan.stores.metadata, self.location, 3, directory, directory, plan.tls
        )
        self.objects = open_object_store(self.location)
        self.store = self.objects.membership.store
        self.contents = {}
        self._tasks = {}

    async def aclose(self):
        await asyncio.gather(*map(self.stop_node, list(self._tasks)))
        await self.objects.aclose()

    async def get_node(self, name):
        return next(
            (node for node in await self.objects.membership.read_nodes("") if node.name == name), None
        )

    async def start_node(self, name, zone=""):
        async def is_serving():
            with contextlib.suppress(ObjectStoreError):
                return (node := await self.get_node(name)) and await self.objects.client.get_status(node)

        location = replace(self.location, local_node=name, local_directory=self.directory / name, zone=zone)
        self._tasks[name] = asyncio.create_task(
            run_storage_node(replace(self.settings, node=name, objects=location))
        )
        await wait_until_async(is_serving, f"storage node {name}")

    async def start_nodes(self, names):
        for name in names:
            await self.start_node(name)

    async def stop_node(self, name):
        (task := self._tasks.pop(name)).cancel()
        await asyncio.gather(task, return_exceptions=True)

    async def replace_disk(self, name, copy=None):
        await self.stop_node(name)
        shutil.rmtree(self.directory / name)
        if copy is not None:
            copy.rename(self.directory / name)
        await self.start_node(name)

    async def start_term(self):
        self.replica = ChainReplica(self.store, self.chain_key)
        leadership = await acquire_leadership(self.store, "leader", "url")
        await self.replica.synchronize()
        self.catalog = self.replica.state.objects
        self.committer = Committer(self.replica.state, self.replica.log, leadership, lambda _: None)
        await self.committer.commit(lambda: [SetReplication(3)])
        self.driver = ReplicationDriver(
            self.chain_key, self.catalog, self.committer, self.objects, lambda: False
        )

    async def commit_mutations(self, mutations):
        sequence = self.replica.state.sequence + 1
        await self.replica.log.append(self.committer.leadership, sequence, msgspec.msgpack.encode(mutations))
        self.replica.state.apply(sequence, mutations)

    async def commit_objects(self, count):
        blobs = []
        for index in range(len(self.contents), len(self.contents) + count):
            key = f"{self.chain_key}.0/0/{index}.parquet"
            data = Random(index).randbytes(50_000)
            blobs.append(
                await self.objects.write_blob(ObjectBlob(key, len(data), compute_checksum(data)), data)
            )
            self.contents[key] = data
            mutations = [
                AddRecord(ManifestEntry(key, RecordKind.EVENTS, index, index, b"", ("a",), blobs[-1]))
            ]
            await self.commit_mutations(mutations)
        return blobs

    async def run_until_stable(self):
        """Return the names of the nodes with an intact file of each object, which its placement must name."""
        for _ in range(30):
            if not await self.driver.run_round():
                break
        names = {node.disk_id: node.name for node in self.objects.membership.nodes}
        holders = [self.list_holders(key) for key in self.contents]
        assert holders == [
            set(map(names.get, self.catalog.locate_blob(key).disk_ids)) for key in self.contents
        ]
        return holders

    def list_holders(self, key):
        holders = set()
        for name in self._tasks:
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                if (self.directory / name / key).read_bytes() == self.contents[key]:
                    holders.add(name)
        return holders

    async def get_health(self):
        """Return the unhealthy nodes and the number of under-replicated objects, as `/v1/cluster` does."""
        probe = ReplicaProbe(self.settings, self.objects)
        replicas, count = await probe.probe_replicas({self.chain_key: self.catalog})
        await probe.close()
        return {replica.node for replica in replicas if not replica.healthy}, count
