"""`eth_getLogs` below a child's creation block is answered only if the child did not exist there."""

import pytest
from web3 import Web3
from web3.exceptions import Web3RPCError

from chainfill.coordinator.deployment_checker import check_deployment, is_first_deployment
from chainfill.metastore.deployment_checks import Deployment
from tests.end_to_end.test_anvil import CONFIG, Exchange, anvil  # noqa: F401
from tests.harness.anvil import ARTIFACT_PATHS
from tests.rpc.fake_provider import ADDRESS, FakeProvider, open_client

TOKEN_SOURCE = """
[sources.Token]
abi = "{paths[ERC20]}"
factories = [{{ source = "V2Factory", event = "PairCreated", parameter = "token0" }}]
"""


def list_positions(logs):
    return [(log.blockHash, log.logIndex) for log in logs]


def test_pools_are_read_from_block_0_and_announced_tokens_are_not(testbed, anvil):  # noqa: F811
    exchange = Exchange(anvil)
    finalized_pools = exchange.create_pools()
    anvil.call("anvil_mine", 70)
    unfinalized_pools = exchange.create_pools()
    paths = {name: anvil.get_artifact_path(name) for name in ARTIFACT_PATHS}
    config_path = testbed.write_config((CONFIG + TOKEN_SOURCE).format(paths=paths, **vars(exchange)))
    indexer = testbed.start_indexer(config_path)
    indexer.wait_for_watermark(anvil.web3.eth.block_number)
    web3 = Web3(Web3.HTTPProvider(f"{indexer.api_urls[0]}/v1/chains/anvil/rpc"))

    def build_filter(addresses, signature):
        addresses = list(map(Web3.to_checksum_address, addresses))
        return {"address": addresses, "topics": [Web3.keccak(text=signature)], "fromBlock": 0}

    pairs, pools = zip(finalized_pools, unfinalized_pools, strict=True)
    for log_filter in (
        build_filter(pairs, "Sync(uint112,uint112)"),
        build_filter(pools, "Initialize(uint160,int24)"),
    ):
        expected = list_positions(anvil.web3.eth.get_logs(log_filter))
        assert len(expected) >= 2
        assert list_positions(web3.eth.get_logs(log_filter)) == expected
        assert list_positions(web3.eth.filter(log_filter).get_new_entries()) == expected

    (token, *_) = (child["address"] for child in indexer.api.list_children(source="Token"))
    for read_logs in web3.eth.get_logs, web3.eth.filter:
        with pytest.raises(Web3RPCError, match="first_covered_block"):
            read_logs(build_filter([pairs[0], token], "Transfer(address,address,uint256)"))


@pytest.mark.parametrize(
    ("previous_code", "code", "expected"),
    [
        ("0x", "0x6080", True),
        ("0x", "0x60ff00ff", True),  # PUSH1 0xff, STOP, and data
        ("0x", "0x005bff", False),  # SELFDESTRUCT after a JUMPDEST
        ("0x", "0x363d5af4", False),  # DELEGATECALL
        ("0x", "0xef0100" + "11" * 20, False),  # An account with a delegation
        ("0x", "0x", False),  # Pruned state that is served as empty
        ("0x6080", "0x6080", False),
        (None, "0x6080", False),  # An error
        ("0x", None, False),
        ("0x", "0x6", False),
    ],
)
def test_evidence_of_a_first_deployment(previous_code, code, expected):
    assert is_first_deployment(previous_code, code) is expected


@pytest.mark.parametrize(
    ("blocks", "max_range", "expected"), [([900], None, True), ([5, 900], None, False), ([5, 900], 10, False)]
)
async def test_logs_of_earlier_code_at_the_address_refute_a_first_deployment(blocks, max_range, expected):
    provider = FakeProvider(blocks, head_block=1000)
    provider.deployment_block, provider.state_start, provider.max_range = 900, 0, max_range
    async with open_client(provider) as (client, _):
        assert await check_deployment(client, Deployment(ADDRESS, 900, None)) is expected
