"""Supervisors tell each other the state of their etcd members, which cannot do so without a quorum."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp import web

from chainfill.runtime.errors import ChainfillError
from chainfill.supervisor.topology import NodePlan, Peer, Service

REQUEST_TIMEOUT_SECONDS = 3.0

Report = TypeVar("Report")


class PeerReports:
    """Serves this node's reports and fetches those of others, over mutual TLS."""

    def __init__(self, plan: NodePlan) -> None:
        self._plan = plan
        self.client_context = plan.tls.create_client_context()
        self.reporters: dict[str, Callable[[], Awaitable[object]]] = {}
        """By role."""

    @contextlib.asynccontextmanager
    async def serve(self) -> AsyncIterator[None]:
        application = web.Application()
        application.router.add_get("/{node}/{role}", self._handle_request)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
        await runner.setup()
        try:
            context = self._plan.tls.create_server_context()
            port = self._plan.peer.get_port(Service.SUPERVISOR)
            await web.TCPSite(runner, self._plan.bind_host, port, ssl_context=context).start()
            yield
        finally:
            await runner.cleanup()

    async def collect(
        self, role: str, peers: Iterable[Peer], report_type: type[Report]
    ) -> tuple[dict[str, Report], dict[str, str]]:
        """Return the reports by node name, and the cause for each peer that gave none."""
        reports: dict[str, Report] = {}
        failures: dict[str, str] = {}

        async def fetch_report(session: aiohttp.ClientSession, peer: Peer) -> None:
            address = peer.get_address(Service.SUPERVISOR)
            try:
                async with session.get(f"https://{address}/{peer.name}/{role}") as response:
                    body = await response.read()
                if response.status == 200:
                    reports[peer.name] = msgspec.json.decode(body, type=report_type)
                else:
                    failures[peer.name] = body.decode(errors="replace")
            except aiohttp.ClientConnectorCertificateError:
                failures[peer.name] = f"{address} has another secret, or another host in its peer list"
            except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
                cause = error.os_error if isinstance(error, aiohttp.ClientConnectorError) else error
                failures[peer.name] = f"{address}: {str(cause) or 'timeout'}"

        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=self.client_context),
            timeout=aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_SECONDS),
        ) as session:
            await asyncio.gather(*(fetch_report(session, peer) for peer in peers))
        return reports, failures

    async def _handle_request(self, request: web.Request) -> web.Response:
        node, role = request.match_info["node"], request.match_info["role"]
        if node != self._plan.name or role not in self.reporters:
            roles = ", ".join(sorted(self._plan.roles))
            raise web.HTTPNotFound(text=f"its address belongs to node {self._plan.name} with roles {roles}")
        try:
            return web.Response(body=msgspec.json.encode(await self.reporters[role]()))
        except (OSError, ChainfillError) as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from error


def describe_failures(failures: dict[str, str]) -> str:
    return "; ".join(f"{name} ({cause})" for name, cause in sorted(failures.items()))
