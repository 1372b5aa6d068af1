"""Finds the address limit of an endpoint that answers a large request with HTTP 5xx or disconnects."""

from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.log_filter import LogFilter


async def probe_address_limit(client: EndpointClient, log_filter: LogFilter, block_number: int) -> None:
    """Report a limit if the endpoint serves a part of the filter's addresses, and then still not all."""
    addresses = log_filter.addresses
    if addresses is None:
        return

    async def is_accepted(address_count: int) -> bool:
        part = LogFilter(log_filter.topics, addresses[:address_count])
        [result] = await client.call([part.build_range_call(block_number, block_number)])
        return result.failure is None

    if not await is_accepted(1) or await is_accepted(len(addresses)):
        return
    accepted_count, refused_count = 1, len(addresses)
    while refused_count > 1.2 * accepted_count + 1:
        address_count = max(accepted_count + 1, int((accepted_count * refused_count) ** 0.5))
        if await is_accepted(address_count):
            accepted_count = address_count
        else:
            refused_count = address_count
    # An outage that began during the search fails small requests too.
    if await is_accepted(accepted_count) and not await is_accepted(refused_count):
        client.report(address_limit=accepted_count)
