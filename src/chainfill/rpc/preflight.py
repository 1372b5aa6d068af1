"""The start-up check of the configured endpoints."""

import asyncio
import logging
from contextlib import closing

from chainfill.model.config.model import Config
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.errors import ChainIdMismatchError, RpcError
from chainfill.rpc.transport.http import RpcTransport

logger = logging.getLogger(__name__)

TIMEOUT = 10.0
GRACE_SECONDS = 1.0
"""How long the other endpoints may take once one has answered. The pool checks them again before use."""


async def check_endpoints(config: Config) -> None:
    """Raise `RpcError` if an endpoint serves another chain, or if no endpoint of any chain answers."""
    failures = {
        (name, index): f"{endpoint.label}: no response"
        for name, chain in config.chains.items()
        for index, endpoint in enumerate(chain.endpoints)
    }
    endpoint_count = len(failures)

    async def check_endpoint(client: ChainClient, name: str, index: int, deadline: asyncio.Timeout) -> None:
        try:
            await client.check_chain_id(index)
        except ChainIdMismatchError:
            raise
        except RpcError as error:
            failures[name, index] = str(error)
        else:
            del failures[name, index]
            if len(failures) == endpoint_count - 1 and not deadline.expired():
                deadline.reschedule(asyncio.get_running_loop().time() + GRACE_SECONDS)

    async with RpcTransport() as transport:
        with closing(LocalPermitSource(config.chains)) as permits:
            try:
                async with asyncio.timeout(TIMEOUT) as deadline, asyncio.TaskGroup() as group:
                    for name, index in list(failures):
                        client = ChainClient(config.chains[name], transport, permits)
                        group.create_task(check_endpoint(client, name, index, deadline))
            except TimeoutError:
                pass
            except ExceptionGroup as errors:
                raise errors.exceptions[0] from None

    descriptions = [f"chains.{name}.rpc_urls: {cause}" for (name, _), cause in failures.items()]
    if len(failures) == endpoint_count:
        raise RpcError("no RPC endpoint is reachable: " + "; ".join(descriptions))
    for description in descriptions:
        logger.warning("An RPC endpoint is not reachable yet: %s", description)
