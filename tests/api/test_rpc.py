import asyncio
import json
import os
import shutil

import pytest
from web3 import Web3
from web3.exceptions import Web3RPCError

from chainfill.api.jsonrpc import calls
from chainfill.api.jsonrpc.coverage import RpcFilter, UncoveredFilterError, check_coverage
from chainfill.metastore import manifest as records
from tests.api.scripted_leader import (
    CREATED_TOPIC,
    FACTORY,
    POOL_A,
    POOL_B,
    SWAP,
    SWAP_TOPIC,
    TOKEN,
    TRANSFER,
    TRANSFER_TOPIC,
    WALLETS,
    build_config,
    get_block_hash,
)
from tests.harness.anvil import install_npm_packages
from tests.model.logs.builders import format_hex

SWAP_ABI = {
    "type": "event",
    "name": "Swap",
    "anonymous": False,
    "inputs": [
        {"name": "sender", "type": "address", "indexed": True},
        {"name": "amount", "type": "int256", "indexed": False},
    ],
}
SWAP_FILTER = {"address": format_hex(POOL_B), "topics": [format_hex(SWAP_TOPIC)], "fromBlock": "0xa"}

VIEM_PROGRAM = """
import { createPublicClient, http, parseAbiItem } from "viem";
const [url, address, sender, signature] = process.argv.slice(1);
const client = createPublicClient({ transport: http(url, { batch: true }) });
const event = parseAbiItem(`event ${signature}`);
const [chainId, blockNumber, logs, refusal] = await Promise.all([
  client.getChainId(),
  client.getBlockNumber(),
  client.getLogs({ address, event, args: { sender }, fromBlock: 10n, strict: true }),
  client.getLogs({ address, fromBlock: 10n }).catch((error) => error.details),
]);
const rows = logs.map((log) => [
  Number(log.blockNumber), log.logIndex, log.transactionHash, `${log.args.amount}`,
]);
console.log(JSON.stringify({ chainId, blockNumber: Number(blockNumber), rows, refusal }));
"""


def list_expected_swaps(leader):
    return [
        [event["block_number"], event["log_index"], event["transaction_hash"], event["args"]["amount"]]
        for event in leader.list_events()
        if event["address"] == format_hex(POOL_B) and event["args"]["sender"] == format_hex(WALLETS[1])
    ]


async def get_logs(server, **fields):
    body = {"jsonrpc": "2.0", "id": 1, "method": "eth_getLogs", "params": [fields]}
    return await server.get("rpc", method="POST", body=body)


@pytest.mark.slow
async def test_web3_reads_and_decodes_logs(server, leader):
    def read_chain():
        web3 = Web3(Web3.HTTPProvider(f"{server.chain_url}/rpc"))
        swap = web3.eth.contract(Web3.to_checksum_address(POOL_B), abi=[SWAP_ABI]).events.Swap
        with pytest.raises(Web3RPCError, match="from block 10"):
            swap.get_logs(from_block=9)
        sender = Web3.to_checksum_address(WALLETS[1])
        logs = swap.get_logs(from_block=10, argument_filters={"sender": sender})
        rows = [
            [log.blockNumber, log.logIndex, log.transactionHash.to_0x_hex(), str(log.args.amount)]
            for log in logs
        ]
        return web3.eth.chain_id, web3.eth.block_number, rows

    assert await asyncio.to_thread(read_chain) == (77, 110, list_expected_swaps(leader))


@pytest.mark.slow
@pytest.mark.skipif(not (shutil.which("node") or os.environ.get("CI")), reason="viem needs Node.js")
async def test_viem_reads_and_decodes_logs(server, leader):
    modules_directory = await asyncio.to_thread(install_npm_packages)
    arguments = [f"{server.chain_url}/rpc", format_hex(POOL_B), format_hex(WALLETS[1]), SWAP]
    process = await asyncio.create_subprocess_exec(
        *("node", "--input-type=module", "--eval", VIEM_PROGRAM, *arguments),
        cwd=modules_directory.parent,
        stdout=asyncio.subprocess.PIPE,
    )
    result = json.loads((await process.communicate())[0])
    assert "topics[0]" in result.pop("refusal")
    assert result == {"chainId": 77, "blockNumber": 110, "rows": list_expected_swaps(leader)}


@pytest.mark.slow
async def test_uncovered_filters_are_errors(server):
    swap, created = format_hex(SWAP_TOPIC), format_hex(CREATED_TOPIC)
    for fields in [
        {"address": None},
        {"address": []},
        {"address": format_hex(TOKEN)},
        {"address": [format_hex(POOL_A), format_hex(FACTORY)]},
        {"topics": []},
        {"topics": [None, swap]},
        {"topics": [[swap, None]]},
        {"topics": [[swap, created]]},
        {"fromBlock": "earliest"},
    ]:
        reply = await get_logs(server, **SWAP_FILTER | fields)
        assert reply["error"]["data"]["code"] == "uncovered_filter", fields
    reply = await get_logs(server, address=format_hex(FACTORY), topics=[created], fromBlock="earliest")
    assert [int(log["blockNumber"], 16) for log in reply["result"]] == [2, 10, 104]


def test_wildcard_source_covers_only_the_topic_counts_that_it_declares():
    source = '[sources.{}]\nevents = ["{}"]\nchains.test = {{ addresses = "*" }}\n'
    fungible = source.format("Fungible", TRANSFER)
    unique = source.format("Unique", TRANSFER.replace("uint256", "uint256 indexed"))

    def check_transfers(config_text, topic_count):
        definition = build_config(config_text).chains["test"].definition
        log_filter = RpcFilter([], [[TRANSFER_TOPIC], *[[]] * (topic_count - 1)])
        check_coverage(definition, {}, log_filter, 0)

    check_transfers(unique, 4)
    check_transfers(fungible + unique, 3)
    with pytest.raises(UncoveredFilterError):
        check_transfers(fungible, 3)


@pytest.mark.slow
async def test_block_hash_and_tags(server, leader):
    fields = {**SWAP_FILTER, "fromBlock": None}
    block_hash = format_hex(get_block_hash(109, 0))
    assert [
        log["blockHash"] for log in (await get_logs(server, **fields, blockHash=block_hash))["result"]
    ] == [block_hash]
    assert [log["blockNumber"] for log in (await get_logs(server, **fields))["result"]] == [hex(110)]
    assert (await get_logs(server, **SWAP_FILTER, toBlock="finalized"))["result"][-1]["blockNumber"] == hex(
        100
    )
    await leader.reorganize(108, length=2)
    await server.wait_for_status(branch_epoch=1)
    assert "error" in await get_logs(server, **fields, blockHash=block_hash)


@pytest.mark.slow
async def test_tags_are_refused_during_a_backfill(deployment, leader):
    await leader.save_blocks(0, 50)
    server = await deployment.start_server()
    replies = await asyncio.gather(
        *(get_logs(server, **SWAP_FILTER, toBlock=to_block) for to_block in ("latest", "finalized", hex(51)))
    )
    assert [reply["error"]["data"] for reply in replies] == [
        {"code": "incomplete_range", "watermark": 50}
    ] * 3


async def test_too_many_results_suggest_a_range_that_fits(server, monkeypatch):
    monkeypatch.setattr(calls, "MAX_RESULTS", 4)
    error = (await get_logs(server, **SWAP_FILTER))["error"]
    assert (error["code"], error["message"][-11:]) == (-32005, "[0xa, 0xe].")
    assert len((await get_logs(server, **SWAP_FILTER, toBlock="0xe"))["result"]) == 4


async def test_too_much_data_suggests_a_range_that_fits(server, monkeypatch):
    monkeypatch.setattr(calls, "MAX_DATA_BYTES", 4 * 32)
    error = (await get_logs(server, **SWAP_FILTER))["error"]
    assert (error["code"], error["message"][-11:]) == (-32005, "[0xa, 0xe].")
    call = {"jsonrpc": "2.0", "id": 1, "method": "eth_getLogs", "params": [{**SWAP_FILTER, "toBlock": "0xe"}]}
    first, second = await server.get("rpc", method="POST", body=[call, call])
    assert (len(first["result"]), second["error"]["code"]) == (4, -32005)


async def test_filter_object_is_read_like_a_node_reads_it(server):
    async def get_logs(**fields):
        call = {"jsonrpc": "2.0", "id": 1, "method": "eth_getLogs", "params": [{**SWAP_FILTER, **fields}]}
        return (await server.get("rpc", method="POST", body=call))["result"]

    expected = await get_logs(toBlock=hex(100))
    assert int(expected[-1]["blockNumber"], 16) == 100
    assert await get_logs(toBlock="safe") == expected
    assert await get_logs(toblock=hex(100), limit=5) == expected
    assert await get_logs(fromBlock="safe", toBlock="safe") == expected[-1:]


@pytest.mark.parametrize("path", ["/v1/chains/test/rpc", "/v1/sql"])
async def test_invalid_gzip_body_gets_400(server, path, caplog):
    headers = {"Content-Encoding": "gzip"}
    async with server.session.post(server.url + path, data=b"not gzip data", headers=headers) as response:
        assert (response.status, (await response.json())["error"]["code"]) == (400, "invalid_request")
    assert not [record for record in caplog.records if record.levelname == "ERROR"]


async def test_malformed_calls(server):
    call = {"jsonrpc": "2.0", "id": 1, "method": "eth_getLogs"}
    batch = [
        7,
        {**call, "method": "eth_call"},
        {**call, "params": []},
        {**call, "params": [{**SWAP_FILTER, "fromBlock": 10}]},
        {**call, "params": [{**SWAP_FILTER, "address": "0x"}]},
        {**call, "params": [{**SWAP_FILTER, "toBlock": "0x1"}]},
        {"jsonrpc": "2.0", "method": "eth_chainId"},
    ]
    replies = await server.get("rpc", method="POST", body=batch)
    assert [reply["error"]["code"] for reply in replies] == [-32600, -32601, -32602, -32602, -32602, -32602]
    assert (await server.get("rpc", method="POST", body=[call] * 101))["error"]["code"] == -32600
    for data, code in [(b"{", -32700), (b'"\xff"', -32700), (b"[" * 100_000, -32600)]:
        async with server.session.post(f"{server.chain_url}/rpc", data=data) as response:
            assert (await response.json())["error"]["code"] == code
    await server.get_error("rpc", 413, method="POST", body="x" * (1 << 20))


async def test_web3_recognizes_the_server_as_a_node(server):
    client = Web3(Web3.HTTPProvider(f"{server.chain_url}/rpc"))
    assert await asyncio.to_thread(client.is_connected)
    assert await asyncio.to_thread(lambda: client.net.version == str(client.eth.chain_id))


async def test_finalized_is_answered_while_a_new_final_block_is_read(server, leader, monkeypatch):
    monkeypatch.setattr("chainfill.query.snapshots.MAX_REPORT_AGE_SECONDS", 600)
    leader.is_reporting = False
    await leader.commit()
    await leader.commit(records.ReportHead(111, 110, leader.state.sequence), records.SetFinalized(111))
    await server.wait_for_status(head_block=111)

    reply = await get_logs(server, **SWAP_FILTER, toBlock="finalized")
    assert reply["result"][-1]["blockNumber"] == hex(110)
