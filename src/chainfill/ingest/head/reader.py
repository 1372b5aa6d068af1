"""The complete logs of new blocks, for the head follower and for repairs of unfinalized blocks."""

from chainfill.ingest.head.block_reader import BlockReader
from chainfill.ingest.head.fallback import HeadFallback
from chainfill.ingest.head.reads import HeadLogs, HeadRequest
from chainfill.rpc.client import ChainClient

__all__ = ["HeadLogs", "HeadReader", "HeadRequest"]


class HeadReader:
    def __init__(self, client: ChainClient) -> None:
        clients = [client.get_head_client(index) for index in range(len(client.chain.endpoints))]
        self._clients = clients
        self._readers = [BlockReader(item, len(clients) > 1) for item in clients]
        self._fallback = HeadFallback(clients, self.fetch_endpoint_logs)

    def forget_heads(self) -> None:
        """Call after a rollback."""
        for reader in self._readers:
            reader.rules.forget_heads()

    async def fetch_logs(self, request: HeadRequest, endpoint_index: int) -> HeadLogs:
        """Another endpoint takes over if this one is slow or its logs are rejected. Raises `RpcError`."""
        return await self._fallback.fetch_logs(request, endpoint_index)

    async def fetch_endpoint_logs(self, request: HeadRequest, endpoint_index: int) -> HeadLogs:
        has_system_logs = any(client.has_system_logs for client in self._clients)
        self._clients[endpoint_index].has_system_logs = has_system_logs  # It is a trait of the chain.
        return await self._readers[endpoint_index].fetch_logs(request)
