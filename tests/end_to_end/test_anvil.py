"""The indexer against a real EVM node, with web3.py as the reference."""

import itertools
import time

import pytest

from chainfill.ingest.calls.block_probe import build_probe_call, read_probed_block
from chainfill.ingest.calls.block_support import name_hash
from chainfill.testbed.http import HttpError
from tests.harness.anvil import ARTIFACT_PATHS, Anvil
from tests.harness.reference_decoder import format_value, name_parameters, select_keys

CONFIG = """
[chains.anvil]
chain_id = 31337
rpc_urls = ["{anvil.url}"]

[sources.V2Factory]
abi = "{paths[UniswapV2Factory]}"
chains.anvil = {{ addresses = ["{v2_factory.address}"] }}

[sources.V2Pair]
abi = "{paths[UniswapV2Pair]}"
factories = [{{ source = "V2Factory", event = "PairCreated", parameter = "pair" }}]

[sources.V3Factory]
abi = "{paths[UniswapV3Factory]}"
chains.anvil = {{ addresses = ["{v3_factory.address}"] }}

[sources.V3Pool]
abi = "{paths[UniswapV3Pool]}"
factories = [{{ source = "V3Factory", event = "PoolCreated", parameter = "pool" }}]
"""

ETHER = 10**18


class Exchange:
    """Both factories and their tokens. The tokens' Transfer and Approval events must not be indexed."""

    def __init__(self, anvil):
        self.anvil = anvil
        self.account = anvil.web3.eth.default_account
        self.v2_factory = anvil.deploy("UniswapV2Factory", self.account)
        self.v3_factory = anvil.deploy("UniswapV3Factory")
        tokens = [anvil.deploy("ERC20", 10**9 * ETHER) for _ in range(4)]
        self._token_pairs = itertools.combinations(sorted(tokens, key=lambda token: token.address.lower()), 2)

    def create_pools(self):
        """Create and use a V2 pair and a V3 pool of two new tokens. Return both addresses."""
        transact = self.anvil.transact
        tokens = next(self._token_pairs)
        addresses = [token.address for token in tokens]

        transact(self.v2_factory.functions.createPair(*addresses))
        pair = self.anvil.get_contract("UniswapV2Pair", self.v2_factory.functions.getPair(*addresses).call())
        for token in tokens:
            transact(token.functions.transfer(pair.address, 1000 * ETHER))
        transact(pair.functions.mint(self.account))
        transact(tokens[0].functions.transfer(pair.address, 10 * ETHER))
        transact(pair.functions.swap(0, 9 * ETHER, self.account, b""))
        transact(pair.functions.approve(self.v2_factory.address, 2**256 - 1))
        transact(pair.functions.transfer(pair.address, 5 * ETHER))
        transact(pair.functions.burn(self.account))

        transact(self.v3_factory.functions.createPool(*addresses, 3000))
        pool_address = self.v3_factory.functions.getPool(*addresses, 3000).call()
        pool = self.anvil.get_contract("UniswapV3Pool", pool_address)
        transact(pool.functions.initialize(2**96 // 1000))  # A price below 1 gives a negative tick.
        transact(pool.functions.increaseObservationCardinalityNext(4))
        transact(pool.functions.setFeeProtocol(4, 5))
        transact(pool.functions.collect(self.account, -887_220, -60, 1, 1))
        return [pair.address.lower(), pool.address.lower()]

    def list_events(self):
        """All events of the factories and their children as web3.py decodes them, in the API's form."""
        pairs = self.v2_factory.events.PairCreated().get_logs(from_block=0)
        pools = self.v3_factory.events.PoolCreated().get_logs(from_block=0)
        contracts = [("V2Factory", self.v2_factory), ("V3Factory", self.v3_factory)]
        contracts += [("V2Pair", self.anvil.get_contract("UniswapV2Pair", log.args.pair)) for log in pairs]
        contracts += [("V3Pool", self.anvil.get_contract("UniswapV3Pool", log.args.pool)) for log in pools]
        events = [
            self._format_event(source, event.abi, log)
            for source, contract in contracts
            for event in contract.all_events()
            for log in event.get_logs(from_block=0)
        ]
        return sorted(events, key=lambda event: (event["block_number"], event["log_index"]))

    def _format_event(self, source, event_abi, log):
        return {
            "block_number": log.blockNumber,
            "block_hash": log.blockHash.to_0x_hex(),
            "block_timestamp": self.anvil.web3.eth.get_block(log.blockNumber).timestamp,
            "transaction_index": log.transactionIndex,
            "transaction_hash": log.transactionHash.to_0x_hex(),
            "log_index": log.logIndex,
            "address": log.address.lower(),
            "source": source,
            "event": log.event,
            "args": {
                name: format_value(parameter, log.args[parameter["name"]])
                for name, parameter in name_parameters(event_abi["inputs"])
            },
        }


@pytest.fixture
def anvil(testbed):
    anvil = Anvil(testbed.directory)
    testbed.call_on_exit(anvil.close)
    anvil.wait_until_ready()
    return anvil


def assert_matches_web3(indexer, exchange):
    head = exchange.anvil.web3.eth.get_block("latest")
    indexer.wait_for_status(lambda status: status["watermark_hash"] == head.hash.to_0x_hex(), "anvil's head")
    expected = exchange.list_events()
    for client in indexer.get_clients():
        assert select_keys(client.list_events(to_block=head.number), *expected[0]) == expected
    return expected


def list_child_addresses(indexer):
    return [child["address"] for child in indexer.api.list_children()]


@pytest.mark.parametrize("mode", ["run", "cluster"])
def test_uniswap_events_equal_web3_before_and_after_a_64_block_reorg(testbed, anvil, mode):
    exchange = Exchange(anvil)
    backfilled_pools = exchange.create_pools() + exchange.create_pools()
    anvil.call("anvil_mine", 100)
    paths = {name: anvil.get_artifact_path(name) for name in ARTIFACT_PATHS}
    indexer = testbed.start_indexer(testbed.write_config(CONFIG.format(paths=paths, **vars(exchange))), mode)
    indexer.wait_for_head()
    events = assert_matches_web3(indexer, exchange)
    assert {"PairCreated", "PoolCreated", "Swap", "Mint", "Burn", "Sync", "Initialize", "Collect"} <= {
        event["event"] for event in events
    }

    surviving_pools = backfilled_pools + exchange.create_pools()
    ancestor_block = anvil.web3.eth.block_number
    abandoned_pools = exchange.create_pools()
    anvil.call("anvil_mine", ancestor_block + 64 - anvil.web3.eth.block_number)
    events_before = assert_matches_web3(indexer, exchange)
    assert set(abandoned_pools) <= {event["address"] for event in events_before}
    assert list_child_addresses(indexer) == surviving_pools + abandoned_pools
    for event in indexer.api.list_events(address=abandoned_pools):
        assert event["finalized"] is False
    cursor = indexer.api.get("events", limit=len(events_before) - 1)["next_cursor"]

    anvil.call("anvil_reorg", 64, [])
    time.sleep(5)  # The promised limit, not a wait for the indexer.

    assert indexer.api.list_events(address=abandoned_pools, to_block="watermark") == []
    events_after = assert_matches_web3(indexer, exchange)
    assert events_after == [event for event in events_before if event["block_number"] <= ancestor_block]
    assert list_child_addresses(indexer) == surviving_pools
    assert indexer.api.count_rollbacks() == 1
    with pytest.raises(HttpError) as refusal:
        indexer.api.get("events", limit=len(events_before) - 1, cursor=cursor)
    assert (refusal.value.status, refusal.value.code) == (409, "reorg")
    assert refusal.value.details["ancestor_block"] == ancestor_block

    new_pools = exchange.create_pools()
    assert_matches_web3(indexer, exchange)
    assert list_child_addresses(indexer) == surviving_pools + new_pools


def test_block_probe_runs_on_anvil(anvil):
    def probe_block(block):
        return read_probed_block(anvil.call("eth_call", *build_probe_call(block).params))

    anvil.call("anvil_mine", 20)
    block_hash = bytes(anvil.web3.eth.get_block(7).hash)

    assert [probe_block(block) for block in ("0x5", name_hash(block_hash), "latest")] == [5, 7, 20]
    # Code that returns 9, in place of ArbSys.
    anvil.call("anvil_setCode", f"0x{0x64:040x}", "0x600960005260206000f3")
    assert probe_block("latest") == 9
