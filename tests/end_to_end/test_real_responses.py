"""Recorded mainnet logs and published ABI files through the whole product, against independent decoders."""

import json
from collections import Counter

import pyarrow
import pytest

from chainfill.testbed.http import open_response
from tests.harness.reference_decoder import (
    POSITION_KEYS,
    decode_arguments,
    find_logs,
    get_layout,
    get_log_position,
    select_keys,
)

pytestmark = pytest.mark.xdist_group("real_responses")

ANSWER_KEY_LOGS = "extra/decoded/eth-17173049-17173050-logs.jsonl"
RECORDINGS = {
    "unfiltered_2021": "logs/eth-13000000-13000001-all.json",
    "unfiltered_2017": "logs/eth-3999990-4000000-all.json",
    "transfers": "logs/eth-16000000-16000003-transfer.json",
    "deposits": "logs/eth-deposit-contract.json",
    "addresses": "logs/eth-6000000-6000002-addresses.json",
    "no_timestamps": "logs/eth-18000000.json",
    "gnosis": "logs/gnosis-addresses.json",
    "state_sync": "logs/polygon-state-sync.json",
    "receipts": "blocks/eth-18000000-receipts.json",
    "more_receipts": "blocks/eth-18100000-receipts.json",
    "arbitrum": "blocks/arbitrum-sepolia-receipts.json",
    "polygon": "blocks/polygon-9013767-one-receipt.json",
    "uniswap_v2": "factory/uniswap-v2-eth-18000003.json",
    "uniswap_v3": "factory/uniswap-v3-first-pools.json",
    "answer_key": ANSWER_KEY_LOGS,
}
WILDCARD_ABIS = {
    "ERC20": "abi/ERC20.json",
    "ERC721": "extra/foundry/IERC721.json",
    "V2Pair": "extra/hardhat/IUniswapV2Pair.json",
    "V3Pool": "abi/UniswapV3Pool.json",
    "Seaport": "abi/Seaport.json",
    "Vault": "abi/BalancerV2Vault.json",
    "Aave": "abi/AaveV3Pool.json",
    "CToken": "abi/CompoundCToken.json",
}
RECORDINGS_WITHOUT_ABI = ("addresses", "gnosis")
DECODED_SOURCES = [*WILDCARD_ABIS, "System"]
CATCH_ALL_EVENTS = [f"Log{count}({', '.join(['bytes32 indexed'] * count)}) anonymous" for count in range(5)]
DEPOSIT_EVENT = {
    "type": "event",
    "name": "DepositEvent",
    "inputs": [
        {"name": name, "type": "bytes", "indexed": False}
        for name in ("pubkey", "withdrawal_credentials", "amount", "signature", "index")
    ],
}
STATE_COMMITTED_EVENT = {
    "type": "event",
    "name": "StateCommitted",
    "inputs": [
        {"name": "stateId", "type": "uint256", "indexed": True},
        {"name": "success", "type": "bool", "indexed": False},
    ],
}
V2_FACTORY = "0x5c69bee701ef814a2b6a3edd4b1652cb9cc5aa6f"
V2_PAIR = "0xd3172dd8f5b26a2382084f973d41d9824fc584b2"
V3_FACTORY = "0x1f98431c8ad98523631ae4a59f267346ea31f984"

FACTORY_SOURCES = """
[sources.Factory]
abi = "{abi_directory}/Uniswap{version}Factory.json"
chains.recorded = {{ addresses = ["{address}"], start_block = {start_block} }}

[sources.Child]
abi = "{abi_directory}/Uniswap{version}{child}.json"
factories = [{{ source = "Factory", event = "{child}Created", parameter = "{parameter}" }}]
"""


def read_json_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def read_logs(path):
    """The distinct logs of a recording, unchanged and in chain order."""
    if path.suffix == ".jsonl":
        logs = [
            {
                **{key: row[key] for key in ("address", "topics", "data")},
                "blockHash": row["block_hash"],
                "blockNumber": hex(row["block_number"]),
                "blockTimestamp": hex(row["block_timestamp"]),
                "transactionHash": row["transaction_hash"],
                "transactionIndex": hex(row["transaction_index"]),
                "logIndex": hex(row["log_index"]),
            }
            for row in read_json_lines(path)
        ]
    else:
        logs = find_logs(json.loads(path.read_text()))
    by_position = {(int(log["blockNumber"], 16), int(log["logIndex"], 16)): log for log in logs}
    return [by_position[position] for position in sorted(by_position)]


def read_event_abis(path):
    document = json.loads(path.read_text())
    entries = document["abi"] if isinstance(document, dict) else document
    return [entry for entry in entries if entry["type"] == "event"]


def format_bytes(value):
    if isinstance(value, dict):
        return {key: format_bytes(item) for key, item in value.items()}
    if isinstance(value, list):
        return [format_bytes(item) for item in value]
    return "0x" + value.hex() if isinstance(value, bytes) else value


def get_block_range(logs):
    return int(logs[0]["blockNumber"], 16), int(logs[-1]["blockNumber"], 16)


def serve_recording(testbed, name, logs):
    """Return the node and its table in the config."""
    last_block = get_block_range(logs)[1]
    chain = testbed.start_scripted_chain(head_block=last_block + 100)
    chain.add_recorded_logs(logs)
    return chain, f"{chain.format_config(name)}end_block = {last_block}\n"


def decode_matching_logs(chain, logs, abi_paths):
    """The events for sources with `addresses = "*"`: the first source that declares a log's layout has it."""
    declarations = {}
    for source, path in abi_paths.items():
        for event_abi in read_event_abis(path):
            declarations.setdefault(get_layout(event_abi), (source, event_abi))
    for log in logs:
        layout = (next(iter(log["topics"]), None), len(log["topics"]))
        if layout in declarations:
            source, event_abi = declarations[layout]
            position = get_log_position(log)
            yield {
                **position,
                "block_timestamp": chain.get_timestamp(position["block_number"]),
                "source": source,
                "event": event_abi["name"],
                "args": decode_arguments(event_abi, log),
            }


@pytest.fixture(scope="module")
def indexed_recordings(module_testbed, real_data_directory):
    """One indexer with a chain for each recording, and the events that eth-abi gives for each."""
    abi_paths = {source: real_data_directory / path for source, path in WILDCARD_ABIS.items()}
    abi_paths["System"] = module_testbed.directory / "system.json"
    abi_paths["System"].write_text(json.dumps([DEPOSIT_EVENT, STATE_COMMITTED_EVENT]))
    config = deployments = listed_deployments = ""
    expected_events = {}
    for name, path in RECORDINGS.items():
        logs = read_logs(real_data_directory / path)
        chain, table = serve_recording(module_testbed, name, logs)
        config += table
        addresses, start_block = sorted({log["address"] for log in logs}), get_block_range(logs)[0]
        deployments += f'chains.{name} = {{ addresses = "*", start_block = {start_block} }}\n'
        listed_deployments += (
            f"chains.{name} = {{ addresses = {addresses!r}, start_block = {start_block} }}\n"
        )
        expected_events[name] = list(decode_matching_logs(chain, logs, abi_paths))
    for source, path in abi_paths.items():
        config += f'[sources.{source}]\nabi = "{path}"\n{deployments}'
    config += f"[sources.Other]\nevents = {CATCH_ALL_EVENTS!r}\n{listed_deployments}"
    return module_testbed.start_indexer(module_testbed.write_config(config)), expected_events


@pytest.mark.parametrize("name", RECORDINGS)
def test_every_log_is_returned_unchanged(indexed_recordings, real_data_directory, name):
    indexer, _ = indexed_recordings
    indexer.wait_for_head(chain=name)

    url = f"{indexer.get_clients(name)[0].chain_url}/events"
    with open_response(url, {"format": "arrow"}) as response:
        rows = pyarrow.ipc.open_stream(response).read_all().to_pylist()

    assert [format_bytes(row) for row in select_keys(rows, *POSITION_KEYS, "topics", "data")] == [
        {**get_log_position(log), "topics": log["topics"], "data": log["data"]}
        for log in read_logs(real_data_directory / RECORDINGS[name])
    ]


@pytest.mark.parametrize("name", [name for name in RECORDINGS if name not in RECORDINGS_WITHOUT_ABI])
def test_decoded_events_equal_eth_abi(indexed_recordings, name):
    indexer, expected_events = indexed_recordings
    expected = expected_events[name]
    indexer.wait_for_head(chain=name)

    (client,) = indexer.get_clients(name)
    events = client.list_events(source=DECODED_SOURCES)

    assert expected
    assert select_keys(events, *expected[0]) == expected
    assert list(client.stream_events(source=DECODED_SOURCES)) == events


def test_transfers_equal_the_answer_key(indexed_recordings, real_data_directory):
    indexer, _ = indexed_recordings
    answer_key = read_json_lines(real_data_directory / ANSWER_KEY_LOGS.replace("-logs", "-transfers"))
    indexer.wait_for_head(chain="answer_key")

    events = indexer.get_clients("answer_key")[0].list_events(event="Transfer")

    assert Counter(event["source"] for event in events) == {"ERC20": 282, "ERC721": 9}
    assert [
        (event["transaction_hash"], event["log_index"], event["address"], *event["args"].values())
        for event in events
    ] == [
        (
            row["transaction_hash"],
            row["log_index"],
            row["token_address"],
            row["from_address"],
            row["to_address"],
            str(row["value"]),
        )
        for row in answer_key
    ]


def index_factory(testbed, real_data_directory, recording, **fields):
    logs = read_logs(real_data_directory / RECORDINGS[recording])
    _, table = serve_recording(testbed, "recorded", logs)
    sources = FACTORY_SOURCES.format(
        abi_directory=real_data_directory / "abi", start_block=get_block_range(logs)[0] - 100, **fields
    )
    indexer = testbed.start_indexer(testbed.write_config(table + sources))
    indexer.wait_for_head()
    return indexer.api, logs


def test_uniswap_v2_pair_is_indexed_from_its_creation_block(testbed, real_data_directory):
    client, _ = index_factory(
        testbed,
        real_data_directory,
        "uniswap_v2",
        version="V2",
        child="Pair",
        parameter="pair",
        address=V2_FACTORY,
    )

    assert [(event["log_index"], event["address"]) for event in client.list_events()] == [
        (29, V2_FACTORY),
        *((log_index, V2_PAIR) for log_index in (34, 35, 36, 37, 38, 43, 44)),
    ]
    (child,) = client.list_children()
    assert (child["address"], child["parent"], child["creation_block"]) == (V2_PAIR, V2_FACTORY, 18_000_003)


def test_first_uniswap_v3_pools_are_indexed_from_their_creation_blocks(testbed, real_data_directory):
    client, logs = index_factory(
        testbed,
        real_data_directory,
        "uniswap_v3",
        version="V3",
        child="Pool",
        parameter="pool",
        address=V3_FACTORY,
    )

    children = client.list_children()
    assert len(children) == 11
    assert (children[0]["creation_block"], children[-1]["creation_block"]) == (12_369_739, 12_370_088)
    for child in children:
        events = client.list_events(address=child["address"], to_block=child["creation_block"])
        assert [event["event"] for event in events] == ["Initialize", "Mint"]
    addresses = {V3_FACTORY, *(child["address"] for child in children)}
    expected = [get_log_position(log) for log in logs if log["address"] in addresses]
    assert select_keys(client.list_events(), *POSITION_KEYS) == expected
