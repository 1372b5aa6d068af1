"""Finds which etcd members are up, and which storage replicas hold every copy that they should."""

import asyncio
from collections.abc import Sequence
from urllib.parse import urlsplit

import aiohttp

from chainfill.api.models import ReplicaHealth
from chainfill.metastore.backends.etcd.client import EtcdCallError, EtcdClient
from chainfill.metastore.backends.etcd.messages import NO_MEMBER_ID, StatusRequest
from chainfill.metastore.object_catalog import ObjectCatalog
from chainfill.settings import EtcdLocation, ProcessSettings, S3Location

PROBE_TIMEOUT_SECONDS = 1.0


class ReplicaProbe:
    def __init__(self, settings: ProcessSettings) -> None:
        metadata, objects = settings.metadata, settings.objects
        self._etcd = EtcdClient(metadata) if isinstance(metadata, EtcdLocation) else None
        self._etcd_urls = sorted(metadata.urls) if isinstance(metadata, EtcdLocation) else []
        self._gateway_urls = sorted(objects.endpoints) if isinstance(objects, S3Location) else []
        self._report_urls = objects.report_urls if isinstance(objects, S3Location) else {}
        self._node_names = {
            **(metadata.node_names if isinstance(metadata, EtcdLocation) else {}),
            **(objects.node_names if isinstance(objects, S3Location) else {}),
        }
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=not self._report_urls or settings.tls.create_client_context()),
            timeout=aiohttp.ClientTimeout(PROBE_TIMEOUT_SECONDS),
        )

    async def close(self) -> None:
        await self._session.close()
        if self._etcd is not None:
            await self._etcd.close()

    async def probe_replicas(self, catalogs: Sequence[ObjectCatalog]) -> tuple[list[ReplicaHealth], int]:
        """Return all replicas, and the number of objects in `catalogs` that may lack a copy."""
        members, (replicas, under_replicated_count) = await asyncio.gather(
            asyncio.gather(*map(self._probe_member, self._etcd_urls)), self._probe_gateways(catalogs)
        )
        return [*members, *replicas], under_replicated_count

    async def _probe_member(self, url: str) -> ReplicaHealth:
        assert self._etcd is not None
        try:
            status = await self._etcd.call(url, StatusRequest(), PROBE_TIMEOUT_SECONDS)
            is_healthy = status.leader_id != NO_MEMBER_ID and not status.errors and not status.is_learner
        except EtcdCallError:
            is_healthy = False
        return ReplicaHealth("metadata", urlsplit(url).netloc, is_healthy, self._node_names.get(url))

    async def _probe_gateways(self, catalogs: Sequence[ObjectCatalog]) -> tuple[list[ReplicaHealth], int]:
        reports = await asyncio.gather(*map(self._fetch_lagging_nodes, self._gateway_urls))
        lagging_nodes = {node for report in reports for node in report or ()}
        replicas = []
        for url, report in zip(self._gateway_urls, reports, strict=True):
            node = self._node_names.get(url)
            is_healthy = report is not None and node not in lagging_nodes
            replicas.append(ReplicaHealth("storage", urlsplit(url).netloc, is_healthy, node))
        # A node that is not in --storage-peers is known only by its id in Garage.
        unlisted_ids = sorted(lagging_nodes - {replica.node for replica in replicas})
        replicas += [ReplicaHealth("storage", node_id, False, None) for node_id in unlisted_ids]
        # Garage spreads the blocks of one object over all nodes, so any object may be affected.
        is_degraded = self._report_urls and not all(replica.healthy for replica in replicas)
        return replicas, sum(len(catalog.blobs) for catalog in catalogs) if is_degraded else 0

    async def _fetch_lagging_nodes(self, gateway_url: str) -> list[str] | None:
        """Return the nodes that may lack copies as far as this one knows, or None if it is down."""
        try:
            async with self._session.head(gateway_url) as response:
                # A gateway that is up refuses the unsigned request with a 4xx status.
                if response.status >= 500:
                    return None
            if gateway_url not in self._report_urls:
                return []
            async with self._session.get(self._report_urls[gateway_url], raise_for_status=True) as response:
                return list(await response.json(content_type=None))
        except (aiohttp.ClientError, TimeoutError):
            return None
