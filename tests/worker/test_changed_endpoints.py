"""Permits and reports name endpoints by index, so nothing may use an earlier list after a join."""

import asyncio
from dataclasses import replace
from pathlib import Path
from unittest.mock import Mock

from chainfill.model.config import parse_config
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome, Permit, ProbeReport
from chainfill.rpc.transport.http import RpcTransport
from chainfill.worker.service import Worker
from tests.metastore.test_assurance import CONFIG

CHAIN = parse_config(CONFIG.replace('1"]\n', '1", "http://127.0.0.2"]\n', 1), Path()).chains["test"]


class ProbePermits:
    """Hands out one probe and one permit, and then leaves the probe waiting."""

    def __init__(self):
        self.reports, self.is_probe_waiting = [], asyncio.Event()
        self._permits = [Permit(1, 0, 1, EndpointLimits(), 0), Permit(2, 1, 1, EndpointLimits())]

    async def acquire(self, _request):
        if not self._permits:
            self.is_probe_waiting.set()
            await asyncio.Future()
        return self._permits.pop(0)

    def report(self, report):
        self.reports.append(report)


async def test_probe_ends_before_the_worker_joins_with_other_endpoints():
    key, permits = CHAIN.definition.key, ProbePermits()
    active = Mock(digest=b"")
    active.config.chains = {"test": replace(CHAIN, endpoints=CHAIN.endpoints[::-1])}
    async with RpcTransport() as transport:
        worker = Worker(Mock(), active, Mock(), Mock(), transport, Mock())
        worker._chains[key] = CHAIN
        client = ChainClient(CHAIN, transport, permits)
        await client.open_exchange(client.build_request(0, 0))
        await permits.is_probe_waiting.wait()

        await worker.prepare_joins([key], set())

        assert permits.reports == [ProbeReport("test", 0, Outcome.CANCELLED)]
