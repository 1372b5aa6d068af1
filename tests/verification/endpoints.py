"""Clients of the scenarios' provider, without a deployment around them."""

from contextlib import AsyncExitStack, asynccontextmanager, closing
from dataclasses import dataclass

from aiohttp.test_utils import RawTestServer

from chainfill.model.abi import parse_signature
from chainfill.model.config.model import ChainConfig, ChainDefinition, Endpoint, Source
from chainfill.rpc.client import ChainClient, RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from tests.scenarios.chain import EVENT, OWN, ChainData
from tests.scenarios.provider import Provider, Timeline

SOURCE = Source("Contract", "0" * 16, (parse_signature(EVENT),), (bytes.fromhex(OWN[2:]),), False, 0, (), 0)


@dataclass
class Network:
    data: ChainData
    providers: list[Provider]
    client: ChainClient
    permits: LocalPermitSource

    def count_calls(self, method):
        return sum(provider.call_counts[method] for provider in self.providers)

    def list_events(self, last_block):
        return [
            (log.block, log.row) for log in self.data.list_logs(range(last_block + 1)) if log.address == OWN
        ]


@asynccontextmanager
async def open_network(chain, *fault_lists, has_root=True):
    """Each of `fault_lists` makes an endpoint. Without any, there is one honest endpoint."""
    data = ChainData(chain, has_root, 1, 1_700_000_000)
    providers = [Provider(data, Timeline(chain.last_block), faults, 1) for faults in fault_lists or [[]]]
    async with AsyncExitStack() as stack:
        servers = [await stack.enter_async_context(RawTestServer(item.handle_request)) for item in providers]
        endpoints = tuple(
            Endpoint(str(server.make_url("/")), f"provider{index}", max_requests_per_second=100_000)
            for index, server in enumerate(servers)
        )
        config = ChainConfig(ChainDefinition("test", chain.chain_id, "version", (SOURCE,)), endpoints)
        transport = await stack.enter_async_context(RpcTransport())
        permits = stack.enter_context(closing(LocalPermitSource({"test": config})))
        yield Network(data, providers, ChainClient(config, transport, permits), permits)


def list_rows(logs):
    """The data of a log is its position among all logs of the chain."""
    return [(logs.block_number.item(row), int.from_bytes(logs.get_data(row))) for row in range(len(logs))]
