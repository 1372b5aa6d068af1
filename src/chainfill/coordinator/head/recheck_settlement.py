"""Decides about a new block without a proof, for which one of several endpoints has served fewer logs.

That endpoint may omit them, or another may have added a false one. The leader applies the workers' rules
itself, since a mark would refuse the block at each of an endpoint's omissions.
"""

import asyncio
from collections.abc import Sequence

from chainfill.ingest.blocks.block_readings import BlockRoutes, list_readings, read_routes
from chainfill.ingest.blocks.receipts_reader import get_profile
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import ChainClient
from chainfill.rpc.log_filter import LogFilter
from chainfill.verification.settlement import Undecided, settle_block


async def fetch_settled_logs(
    client: ChainClient,
    endpoint_indexes: Sequence[int],
    log_filter: LogFilter,
    number: int,
    block_hash: bytes | None,
    shown_logs: LogBatch,
) -> LogBatch | None:
    """Return None if the endpoints contradict each other. Raises `RpcError` unless each serves the block."""

    async def read_endpoint(index: int) -> BlockRoutes:
        endpoint = client.get_head_client(index)
        routes = await read_routes(endpoint, log_filter.partition(endpoint.limits), number)
        if routes.header is None or block_hash not in (None, routes.header.hash):
            raise endpoint.build_error(f"it does not have block {number} of the stored branch")
        return routes

    all_routes = await asyncio.gather(*map(read_endpoint, endpoint_indexes))
    readings = [
        reading._replace(logs=reading.logs.take(log_filter.match(reading.logs)))
        for index, routes in zip(endpoint_indexes, all_routes, strict=True)
        for reading in list_readings(index, routes)
    ]
    profile = await get_profile(client.get_head_client(endpoint_indexes[0]))
    result = settle_block(shown_logs, readings, all_routes[0].header, profile.has_logs_outside_root)
    return None if isinstance(result, Undecided) else result.logs
