"""Which requests an overloaded process refuses, and by which queue."""

CHAIN_ROUTE = "/v1/chains/{chain}"
STREAM_ROUTE = f"{CHAIN_ROUTE}/stream"
RPC_ROUTE = f"{CHAIN_ROUTE}/rpc"
VIEW_ROUTE = f"{CHAIN_ROUTE}/views/{{view}}"
CHANGES_ROUTE = f"{CHAIN_ROUTE}/changes"
"""It has a sink's rollbacks, so it waits under overload. So do streams: `EventSource` gives up at a 503."""
STATUS_ROUTES = frozenset(
    {
        *("/metrics", "/v1/chains", "/v1/cluster", "/v1/overview"),
        *(CHAIN_ROUTE, f"{CHAIN_ROUTE}/sources", f"{CHAIN_ROUTE}/activity"),
    }
)
MAX_LIGHT_RPC_BYTES = 64 << 10


def is_light_message(data: bytes) -> bool:
    """Calls that read no logs wait under overload. If one fails, viem polls by block number for good."""
    return 0 < len(data) <= MAX_LIGHT_RPC_BYTES and (b"eth_newFilter" in data or b"eth_get" not in data)
