"""Asks each etcd member and S3 gateway whether it is up."""

import asyncio
from urllib.parse import urlsplit

import aiohttp

from chainfill.api.models import ReplicaHealth
from chainfill.metastore.backends.etcd.client import EtcdCallError, EtcdClient
from chainfill.metastore.backends.etcd.messages import NO_MEMBER_ID, StatusRequest
from chainfill.settings import EtcdLocation, ProcessSettings, S3Location

PROBE_TIMEOUT_SECONDS = 1.0


class ReplicaProbe:
    def __init__(self, settings: ProcessSettings) -> None:
        metadata, objects = settings.metadata, settings.objects
        self._etcd = EtcdClient(metadata) if isinstance(metadata, EtcdLocation) else None
        self._etcd_urls = sorted(metadata.urls) if isinstance(metadata, EtcdLocation) else []
        self._gateway_urls = sorted(objects.endpoints) if isinstance(objects, S3Location) else []
        self._session = aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(PROBE_TIMEOUT_SECONDS))

    async def close(self) -> None:
        await self._session.close()
        if self._etcd is not None:
            await self._etcd.close()

    async def _probe_member(self, url: str) -> ReplicaHealth:
        assert self._etcd is not None
        try:
            status = await self._etcd.call(url, StatusRequest(), PROBE_TIMEOUT_SECONDS)
            is_healthy = status.leader_id != NO_MEMBER_ID and not status.errors
        except EtcdCallError:
            is_healthy = False
        return ReplicaHealth("metadata", urlsplit(url).netloc, is_healthy)

    async def _probe_gateway(self, url: str) -> ReplicaHealth:
        try:
            async with self._session.head(url) as response:
                # A gateway that is up refuses the unsigned request with a 4xx status.
                is_healthy = response.status < 500
        except (aiohttp.ClientError, TimeoutError):
            is_healthy = False
        return ReplicaHealth("storage", urlsplit(url).netloc, is_healthy)

    async def probe_replicas(self) -> list[ReplicaHealth]:
        probes = [*map(self._probe_member, self._etcd_urls), *map(self._probe_gateway, self._gateway_urls)]
        return await asyncio.gather(*probes)
