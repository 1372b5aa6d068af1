import json
import sys
from functools import partial

import pytest
from eth_utils.abi import event_abi_to_log_topic

from chainfill.model.abi import AbiError, load_abi, parse_signature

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
        ('[{"type": "event", "name": "E"}]', "inputs"),
        ('["evnt E()"]', "entry 0: expected '.', found 'E'"),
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
