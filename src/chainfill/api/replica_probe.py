"""Finds which etcd members are up, and which storage replicas hold every copy that they should."""

import asyncio
import ssl
from collections.abc import Mapping
from functools import cached_property, partial
from urllib.parse import urlsplit

import aiohttp

from chainfill.api.models import ReplicaHealth
from chainfill.metastore.backends.etcd.client import EtcdCallError, EtcdClient
from chainfill.metastore.backends.etcd.messages import NO_MEMBER_ID, RangeRequest, StatusRequest
from chainfill.metastore.backends.etcd.store import PROBE_KEY, build_logged_read
from chainfill.metastore.object_catalog import ObjectCatalog
from chainfill.metastore.storage_nodes import read_replication_reports
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.settings import EtcdLocation, ProcessSettings, S3Location
from chainfill.storage import ObjectStore, ObjectStoreError
from chainfill.storage.object_store.replicated.fan_out import ask_nodes
from chainfill.storage.object_store.replicated.store import ReplicatedStore

PROBE_TIMEOUT_SECONDS = 1.0


class ReplicaProbe:
    def __init__(self, settings: ProcessSettings, store: ObjectStore) -> None:
        self._replicated = store if isinstance(store, ReplicatedStore) else None
        metadata, objects = settings.metadata, settings.objects
        self._etcd = EtcdClient(metadata) if isinstance(metadata, EtcdLocation) else None
        self._etcd_urls = sorted(metadata.urls) if isinstance(metadata, EtcdLocation) else []
        self._gateway_urls = sorted(objects.endpoints) if isinstance(objects, S3Location) else []
        self._node_names = metadata.node_names if isinstance(metadata, EtcdLocation) else {}
        self._metadata = metadata
        self._tls = settings.tls
        self._session = aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(PROBE_TIMEOUT_SECONDS))

    async def close(self) -> None:
        await self._session.close()
        if self._etcd is not None:
            await self._etcd.close()

    async def probe_replicas(self, catalogs: Mapping[str, ObjectCatalog]) -> tuple[list[ReplicaHealth], int]:
        """Return all replicas, and the number of objects in `catalogs` that may lack a copy."""
        members, (replicas, under_replicated_count) = await asyncio.gather(
            asyncio.gather(*map(self._probe_member, self._etcd_urls)),
            self._probe_gateways()
            if self._replicated is None
            else _probe_storage_nodes(self._replicated, catalogs),
        )
        return [*members, *replicas], under_replicated_count

    async def _probe_member(self, url: str) -> ReplicaHealth:
        (is_reachable, is_voting), has_files = await asyncio.gather(
            self._probe_etcd(url), self._has_files(url)
        )
        address, node = urlsplit(url).netloc, self._node_names.get(url)
        return ReplicaHealth("metadata", address, is_voting and has_files, node, is_reachable)

    async def _probe_etcd(self, url: str) -> tuple[bool, bool]:
        """Return whether it answers and whether it votes. With a hung disk it still reports its leader."""
        assert self._etcd is not None and isinstance(self._metadata, EtcdLocation)
        key = (self._metadata.key_prefix + PROBE_KEY).encode()
        status = None
        try:
            status = await self._etcd.call(url, StatusRequest(), PROBE_TIMEOUT_SECONDS)
            if status.leader_id == NO_MEMBER_ID or status.errors or status.is_learner:
                return True, False
            await self._etcd.call(url, build_logged_read(RangeRequest(key), key), PROBE_TIMEOUT_SECONDS)
        except EtcdCallError:
            return status is not None, False
        return True, True

    async def _has_files(self, url: str) -> bool:
        """etcd itself does not notice that it writes to unlinked files."""
        assert isinstance(self._metadata, EtcdLocation)
        if (check_url := self._metadata.disk_check_urls.get(url)) is None:
            return True
        try:
            async with self._session.get(check_url, ssl=self._tls_context) as response:
                await response.read()
                return response.status < 500
        except (aiohttp.ClientError, TimeoutError):
            return False

    @cached_property
    def _tls_context(self) -> ssl.SSLContext:
        return self._tls.create_client_context()

    async def _probe_gateways(self) -> tuple[list[ReplicaHealth], int]:
        """The copies within an existing bucket cannot be seen."""
        return await asyncio.gather(*map(self._probe_gateway, self._gateway_urls)), 0

    async def _probe_gateway(self, url: str) -> ReplicaHealth:
        try:
            async with self._session.head(url) as response:
                # A gateway that is up refuses the unsigned request with a 4xx status.
                is_healthy = response.status < 500
        except (aiohttp.ClientError, TimeoutError):
            is_healthy = False
        return ReplicaHealth("storage", urlsplit(url).netloc, is_healthy, None, is_healthy)


async def _probe_storage_nodes(
    store: ReplicatedStore, catalogs: Mapping[str, ObjectCatalog]
) -> tuple[list[ReplicaHealth], int]:
    """A node is healthy if the leader has found all copies on the incarnation that answers now."""
    membership = store.membership
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
            reports = await read_replication_reports(membership.store)
            await membership.read_nodes("")
    except (TimeoutError, MetadataUnavailableError, ObjectStoreError):
        reports = {}
    nodes = membership.nodes
    statuses, _ = await ask_nodes(nodes, partial(store.client.get_status, timeout=PROBE_TIMEOUT_SECONDS))
    checked_ids = {
        node.disk_id
        for node, status in statuses.items()
        if reports.keys() >= catalogs.keys()
        and all(report.incarnations.get(node.name) == status.incarnation for report in reports.values())
    }
    lagging_nodes = {name for report in reports.values() for name in report.lagging_nodes}
    occupied_ids = {disk_id for report in reports.values() for disk_id in report.occupied_disk_ids}
    replicas = [
        ReplicaHealth(
            "storage",
            node.address,
            node.disk_id in checked_ids and node.name not in lagging_nodes,
            node.name,
            node in statuses,
        )
        for node in nodes
        if not node.is_draining or node.disk_id in occupied_ids
    ]
    replicas += [
        ReplicaHealth("storage", address, False, name, False)
        for name, address in membership.list_unregistered_nodes().items()
    ]
    under_replicated_count = sum(report.under_replicated_count for report in reports.values())
    if not checked_ids or not occupied_ids <= checked_ids:
        # A node has failed since the reports, or there is no leader to write them.
        blobs = (catalog.locate_blob(key) for catalog in catalogs.values() for key in catalog.blobs)
        unchecked_count = sum(
            len(checked_ids.intersection(blob.disk_ids)) < store.replication_factor for blob in blobs
        )
        under_replicated_count = max(under_replicated_count, unchecked_count)
    return replicas, under_replicated_count
