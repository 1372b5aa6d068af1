import json
import sys
from functools import partial

import pytest
from eth_utils.abi import event_abi_to_log_topic

from chainfill.model.abi import AbiError, load_abi, parse_signature
from chainfill.model.config import ConfigError, parse_config

SIGNATURE = "event Filled(address indexed maker, (uint256 amount, bytes) [] orders)"
ORDER_COMPONENTS = [{"name": "amount", "type": "uint256"}, {"type": "bytes"}]
ENTRIES = [
    {"type": "function", "name": "fill", "inputs": [{"type": "Library.Struct storage"}]},
    {
        "type": "event",
        "name": "Filled",
        "inputs": [
            {"name": "maker", "type": "address", "indexed": True, "internalType": "contract IMaker"},
            {"name": "orders", "type": "tuple[]", "components": ORDER_COMPONENTS},
        ],
    },
]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize(
    "document",
    [
        ENTRIES,
        ENTRIES * 2,
        {"_format": "hh-sol-artifact-1", "abi": ENTRIES},
        {"output": {"abi": ENTRIES}},
        {"status": "1", "result": json.dumps(ENTRIES)},
        {"status": "1", "result": [{"ABI": json.dumps(ENTRIES)}]},
        ["function fill()", SIGNATURE],
        ["constructor(address owner)", "error Failed()", SIGNATURE.removeprefix("event ")],
        [None, 7, [], "", "// ERC-20", "modifier only()", "owner() view returns (address)", *ENTRIES],
        ["event Filled(address indexed maker, Book.Order[] orders)", "struct Order { uint amount; bytes; }"],
        {"contracts": {"Book.sol:Book": {"abi": ENTRIES}, "Book.sol:Math": {"abi": []}}, "version": "0.8.30"},
        {"contracts": {"Book.sol:Book": {"abi": json.dumps(ENTRIES)}, "I.sol:IBook": {"abi": ENTRIES}}},
        {"contracts": {"Book.sol": {"Book": {"abi": ENTRIES, "evm": {}}}}, "sources": {}},
        {"_format": "hh-sol-build-info-1", "output": {"contracts": {"Book.sol": {"Book": {"abi": ENTRIES}}}}},
    ],
)
def test_every_file_shape_gives_the_same_event(tmp_path, document, encoding):
    path = tmp_path / "abi.json"
    path.write_text(json.dumps(document, indent=2), encoding, newline="\r\n")
    assert load_abi(path) == (parse_signature(SIGNATURE),)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "not valid JSON"),
        ('{"status": "0", "result": "Invalid API Key"}', "Invalid API Key"),
        ('{"result": [{"ABI": "Contract source code not verified"}]}', "not verified"),
        ('{"bytecode": "0x"}', "expected an ABI array"),
        ('[{"type": "event", "name": "E", "inputs": [{"type": "uint9"}]}]', r"entry 0 \(event 'E'\).*uint9"),
        ('[{"type": "event", "name": "E", "input": []}]', "`inputs`, found 'input'"),
        ('{"contracts": {"A.sol:A": {"bin": "60"}}}', "no contract has an `abi`"),
        ('["event E(A a)", "struct A { A[] children; }"]', "nested more than 32"),
        ('["event E(A a)", "struct A { bool x; }", "struct A { bool y; }"]', "declared twice"),
        ('["event E(A a)", "struct A { bool x bool y }"]', "';' in the struct A"),
        ('["event E(A a)", "struct A { bool x;"]', "found the end"),
        pytest.param(
            json.dumps(
                ["E(S20)", "struct S0 {bool}", *(f"struct S{n + 1} {{S{n}; S{n}}}" for n in range(20))]
            ),
            "more than 10,000 parameters",
            id="doubling structs",
        ),
        ('["evnt E()"]', "entry 0 .*: expected '.', found 'E'"),
        ('[{"type": "Event", "name": "E", "inputs": []}]', 'unknown entry type "Event"'),
        pytest.param("[" * 100_000, "nested too deeply", id="deep"),
    ],
)
def test_invalid_file_is_refused_with_its_path_and_cause(tmp_path, text, message, request):
    # A dependency of web3.py, which other tests import, raises the limit beyond the C stack.
    request.addfinalizer(partial(sys.setrecursionlimit, sys.getrecursionlimit()))
    sys.setrecursionlimit(1000)
    path = tmp_path / "abi.json"
    path.write_text(text)
    with pytest.raises(AbiError, match=f"abi.json.*{message}"):
        load_abi(path)


TRANSFER = "event Transfer(address indexed from, address indexed to, uint256 value)"
ODD_ENTRIES = [
    {"type": "event", "name": "Paused"},
    {"type": "event", "name": "Odd", "inputs": [{"type": "Library.Side", "name": "side"}]},
    {"type": "event", "inputs": 7},
    {"type": "Event", "name": "Capital"},
    "event Broken(",
    "event Created(Missing child)",
]


@pytest.fixture
def select_events(tmp_path):
    def select_events(document, events, suffix=""):
        (tmp_path / "abi.json").write_text(json.dumps(document))
        config = f"""
            chains.main = {{ chain_id = 1, rpc_urls = ["http://127.0.0.1"] }}
            [sources.Token]
            abi = "abi.json{suffix}"
            events = {json.dumps(events)}
            chains.main.addresses = "*"
        """
        return parse_config(config, tmp_path).chains["main"].definition.sources[0].events

    return select_events


@pytest.mark.parametrize(
    ("events", "expected"),
    [
        (["Transfer"], TRANSFER),
        (["Paused"], "Paused()"),
        (["Transfer(indexed address,indexed address,uint256)"], TRANSFER),
        (["Deposit(indexed address,uint256)"], "Deposit(address indexed, uint256)"),
        (["Odd(uint8 side)"], "Odd(uint8 side)"),
        (["struct Item { bool flag; }", "Sold(Item indexed item)"], "Sold((bool flag) indexed item)"),
    ],
)
def test_entries_that_are_not_selected_are_ignored(select_events, events, expected):
    assert select_events([*ODD_ENTRIES, TRANSFER], events) == (parse_signature(expected),)


@pytest.mark.parametrize("text", ["Odd", "Odd(uint8)", "Capital", "Broken", "Created"])
def test_invalid_entry_is_refused_once_it_is_selected(select_events, text):
    with pytest.raises(ConfigError, match=r"events\[0\]: .*abi.json: entry \d \(event '"):
        select_events([*ODD_ENTRIES, TRANSFER, "event Created(address child)"], [text])


def test_contracts_of_one_file_that_disagree_have_to_be_named(select_events):
    nft_transfer = TRANSFER.replace("uint256", "uint256 indexed")
    document = {
        "contracts": {"A.sol": {"Coin": {"abi": [TRANSFER, "Ping()"]}, "Nft": {"abi": [nft_transfer]}}}
    }
    assert select_events(document, ["Ping"]) == (parse_signature("Ping()"),)
    for text in "Transfer", "Transfer(address,address,uint256)":
        with pytest.raises(ConfigError, match=r"declare the event Transfer differently.*#A\.sol:Nft"):
            select_events(document, [text])
    for suffix in "#Nft", "#A.sol:Nft":
        assert select_events(document, ["Transfer"], suffix) == (parse_signature(nft_transfer),)
    with pytest.raises(ConfigError, match=r"choose one of A\.sol:Coin, A\.sol:Nft"):
        select_events(document, ["Transfer"], "#Other")


def test_topics_of_real_abis_agree_with_eth_utils(real_data_directory):
    paths = [
        path
        for name in ("abi", "extra/hardhat", "extra/foundry")
        for path in (real_data_directory / name).iterdir()
    ]
    assert len(paths) > 20
    for path in paths:
        document = json.loads(path.read_bytes())
        entries = document["abi"] if isinstance(document, dict) else document
        expected = {event_abi_to_log_topic(entry) for entry in entries if entry["type"] == "event"}
        assert {event.topic0 for event in load_abi(path)} == expected
