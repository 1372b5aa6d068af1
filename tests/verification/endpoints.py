"""Clients of the scenarios' provider, without a deployment around them."""

from contextlib import asynccontextmanager
from dataclasses import dataclass

from chainfill.model.abi import parse_signature
from chainfill.model.config.model import ChainDefinition, Source
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from tests.rpc.fake_provider import open_client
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
    definition = ChainDefinition("test", chain.chain_id, "version", (SOURCE,))
    async with open_client(*providers, definition=definition) as (client, permits):
        yield Network(data, providers, client, permits)


def list_rows(logs):
    """The data of a log is its position among all logs of the chain."""
    return [(logs.block_number.item(row), int.from_bytes(logs.get_data(row))) for row in range(len(logs))]
