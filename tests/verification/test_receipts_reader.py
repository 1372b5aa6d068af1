from contextlib import closing
from dataclasses import replace

import pytest
from aiohttp import web

from chainfill.ingest.blocks.receipts_reader import fetch_verified_blocks, get_profile
from chainfill.model.config.model import ChainConfig, ChainDefinition, Endpoint
from chainfill.rpc.client import ChainClient, RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.observations import ObservedProfile
from chainfill.rpc.transport.http import INDIVISIBLE_SIZE_FACTOR
from chainfill.verification.verdicts import Consistent, Mismatch, Proven, Unavailable
from tests.harness.anvil import Anvil
from tests.scenarios.chain import ZERO_HASH, Chain, format_block_hash
from tests.scenarios.faults import (
    GETH_PRUNED,
    NO_BLOCK_RECEIPTS,
    NO_RECEIPTS,
    Alter,
    Cycle,
    EditHeaders,
    Error,
    HttpStatus,
    Lag,
    Omit,
    OmitReceipts,
    Reply,
    Route,
    When,
    match_all,
    refuse_below,
)
from tests.scenarios.provider import Provider
from tests.verification.endpoints import SOURCE, list_rows, open_network

CHAIN = Chain(100, own=[*range(1, 101)] * 3, other=())
NUMBERS = range(10, 20)


async def read_blocks(network, numbers=NUMBERS):
    client = network.client.get_head_client(0)
    return await fetch_verified_blocks(client, await client.get_headers(numbers))


def list_verdict_types(blocks):
    return {type(block.verdict) for block in blocks}


def check_proven(network, blocks):
    assert list_verdict_types(blocks) == {Proven}
    expected = [(log.block, log.row) for log in network.data.list_logs(NUMBERS)]
    assert [row for block in blocks for row in list_rows(block.logs)] == expected


@pytest.mark.slow
@pytest.mark.parametrize(
    "reply", [Error("x"), GETH_PRUNED, Error("response too large"), None, [], HttpStatus(403)]
)
@pytest.mark.usefixtures("without_hedges")
async def test_any_failure_of_the_block_method_leads_to_the_transactions(reply):
    async with open_network(CHAIN, [Reply(reply, Route.BLOCK_RECEIPTS)]) as network:
        check_proven(network, await read_blocks(network))
        call_count = network.count_calls("eth_getBlockReceipts")
        check_proven(network, await read_blocks(network))
        assert network.count_calls("eth_getBlockReceipts") == call_count
        assert network.permits.describe_endpoints("test")[0].is_healthy


@pytest.mark.usefixtures("without_hedges")
async def test_batch_that_is_refused_with_any_text_is_read_in_single_calls(monkeypatch):
    handle_request = Provider.handle_request

    async def refuse_batches(provider, request):
        if (await request.read()).count(b"eth_getBlockReceipts") > 1:
            return web.json_response({"id": None, "error": {"code": 7, "message": "no"}})
        return await handle_request(provider, request)

    monkeypatch.setattr(Provider, "handle_request", refuse_batches)
    async with open_network(CHAIN) as network:
        check_proven(network, await read_blocks(network))
        assert network.count_calls("eth_getTransactionReceipt") == 0


@pytest.mark.usefixtures("without_hedges")
async def test_response_over_the_size_limit_is_read_by_transaction():
    async with open_network(replace(CHAIN, own=[*CHAIN.own, *[12] * 40])) as network:
        network.client.transport._max_response_bytes = 20_000 // INDIVISIBLE_SIZE_FACTOR
        check_proven(network, await read_blocks(network))
        assert network.count_calls("eth_getTransactionReceipt")


@pytest.mark.usefixtures("without_hedges")
async def test_endpoint_without_receipts_is_not_asked_for_each_block():
    async with open_network(CHAIN, [NO_RECEIPTS]) as network:
        assert list_verdict_types(await read_blocks(network)) == {Unavailable}
        assert network.count_calls("eth_getBlockReceipts") <= 4


async def test_pruned_blocks_do_not_suspend_the_reads_of_newer_ones():
    async with open_network(CHAIN, [refuse_below(NUMBERS[0], Error("x"), Route.RECEIPTS)]) as network:
        network.client.report(0, ObservedProfile(await get_profile(network.client.select_endpoint(0, 0))))
        assert list_verdict_types(await read_blocks(network, range(1, 10))) == {Unavailable}
        check_proven(network, await read_blocks(network))


async def test_failed_call_for_one_transaction_is_no_mismatch():
    faults = [NO_BLOCK_RECEIPTS, OmitReceipts(lambda log, _: log.block == 12 and log.index == 1)]
    async with open_network(CHAIN, faults) as network:
        [block] = await read_blocks(network, [12])
        assert block.verdict.is_partial and len(block.logs) == 2


async def test_transactions_of_a_lagging_backend_are_retried_until_all_have_receipts():
    chain = replace(CHAIN, own=[*CHAIN.own, *[12] * 200])
    flags = [False, False, *[True, True, False] * 1_000]
    async with open_network(
        chain,
        [
            NO_BLOCK_RECEIPTS,
            When(lambda call: call.block == 12, Cycle(flags, Lag(5), route=Route.TRANSACTION_RECEIPT)),
        ],
    ) as network:
        [block] = await read_blocks(network, [12])
        assert (block.verdict, len(block.logs)) == (Proven(), 203)


@pytest.mark.parametrize("route", [Route.TRANSACTION_RECEIPT, Route.HEADER])
async def test_first_calls_for_the_transactions_of_a_block_are_repeated_beside_a_lagging_backend(route):
    flags = []
    lag = When(lambda call: call.route in route | Route.HEADER and flags and flags.pop(), Lag(5))
    async with open_network(CHAIN, [NO_BLOCK_RECEIPTS, lag]) as network:
        client = network.client.get_head_client(0)
        headers = await client.get_headers(NUMBERS)
        await fetch_verified_blocks(client, headers[:1])
        flags.append(True)
        await client.get_tagged_header("latest")
        flags += [True, True, *[False] * (route is Route.TRANSACTION_RECEIPT)]
        check_proven(network, [(await fetch_verified_blocks(client, [item]))[0] for item in headers])


async def test_probe_of_damaged_blocks_is_not_final_and_damage_never_downgrades():
    damage = Alter(lambda log, _: log.block not in NUMBERS, {"data": ZERO_HASH}, Route.RECEIPTS)
    async with open_network(CHAIN, [damage]) as network:
        assert (await get_profile(network.client.get_head_client(0))).receipt_encoding is None
        blocks = await read_blocks(network, [9, 10])
        assert [type(block.verdict) for block in blocks] == [Mismatch, Proven]
        profile = network.permits.get_profile("test")
        assert list_verdict_types(await read_blocks(network, range(90, 100))) == {Mismatch}
        assert network.permits.get_profile("test") == profile and profile.receipt_encoding == "ethereum"


@pytest.mark.usefixtures("without_hedges")
async def test_retries_of_a_damaged_block_do_not_repeat_its_transactions():
    async with open_network(CHAIN, [Omit(lambda log, _: log.block == 12, Route.RECEIPTS)]) as network:
        for _ in range(3):
            assert list_verdict_types(await read_blocks(network, [12])) == {Mismatch}
        assert network.count_calls("eth_getTransactionReceipt") == 3


async def test_chain_that_defers_its_roots_from_a_fork_on_is_recognized():
    def defer_commitments(header):
        settled = network.data.format_header(int(header["number"], 16) - 3)
        return {key: settled[key] for key in ("receiptsRoot", "logsBloom")}

    async with open_network(
        CHAIN, [EditHeaders(defer_commitments, lambda call: call.block >= 50)]
    ) as network:
        check_proven(network, await read_blocks(network))
        assert list_verdict_types(await read_blocks(network, range(50, 60))) == {Consistent}
        assert network.permits.get_profile("test").has_deferred_blooms


@pytest.mark.parametrize(
    ("predicate", "verdict"), [(match_all, Proven), (lambda log, _: log.block < 50, Mismatch)]
)
async def test_other_log_hashes_are_a_trait_only_if_recent_blocks_have_them(predicate, verdict):
    fault = Alter(predicate, lambda log: {"blockHash": format_block_hash(log.block + 1_000)}, Route.DATA)
    async with open_network(CHAIN, [fault]) as network:
        assert list_verdict_types(await read_blocks(network)) == {verdict}


@pytest.mark.slow
async def test_blocks_of_anvil_are_proven(tmp_path):
    with closing(Anvil(tmp_path)) as anvil:
        anvil.wait_until_ready()
        token = anvil.deploy("ERC20", 1_000)
        anvil.call("evm_setAutomine", False)
        for account, amount, fees in zip(
            anvil.web3.eth.accounts, (1, 1, 0), ({}, {}, {"gasPrice": 10**10}), strict=False
        ):
            # The second account has no tokens, so its transfer reverts.
            token.functions.transfer(account, amount).transact({"from": account, "gas": 100_000} | fees)
        anvil.call("anvil_mine", 2)
        chain = ChainConfig(
            ChainDefinition("test", 31_337, "version", (SOURCE,)), (Endpoint(anvil.url, "anvil"),)
        )
        async with RpcTransport() as transport:
            with closing(LocalPermitSource({"test": chain})) as permits:
                client = ChainClient(chain, transport, permits).get_head_client(0)
                blocks = await fetch_verified_blocks(client, await client.get_headers(range(1, 4)))
    assert [(block.verdict, len(block.logs)) for block in blocks] == [
        (Proven(), count) for count in (1, 2, 0)
    ]
