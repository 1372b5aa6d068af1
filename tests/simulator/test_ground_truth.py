"""Checks the truth against a naive indexer that reads only the written config and JSON-RPC."""

import re
import tomllib
from itertools import groupby

import eth_abi
import pytest
from eth_hash.auto import keccak

from chainfill.simulator.digest import digest_events
from tests.simulator.support import start_simulator

pytestmark = pytest.mark.slow


def parse_signature(signature):
    name, parameters = re.fullmatch(r"event (\w+)\((.*)\)", signature).groups()
    fields = [parameter.split() for parameter in parameters.split(", ")]
    topic = "0x" + keccak(f"{name}({','.join(item[0] for item in fields)})".encode()).hex()
    return topic, (name, fields)


def decode_arguments(fields, log):
    topics = iter(log["topics"][1:])
    data_types = [item[0] for item in fields if "indexed" not in item]
    data = bytes.fromhex(log["data"][2:])
    assert len(data) == 32 * len(data_types)
    data_values = iter(eth_abi.decode(data_types, data))
    arguments = {}
    for position, item in enumerate(fields):
        is_indexed = "indexed" in item
        value = (
            eth_abi.decode(item[:1], bytes.fromhex(next(topics)[2:]))[0] if is_indexed else next(data_values)
        )
        text = "0x" + value.hex() if isinstance(value, bytes) else str(value).lower()
        arguments[item[-1] if len(item) > 1 else f"arg{position}"] = (
            value if isinstance(value, bool) else text
        )
    assert next(topics, None) is None
    return arguments


def index_naively(simulator):
    """Returns the matching events, the children, and all logs."""
    sources = tomllib.loads(simulator.send_request("/control/config")[2].decode())["sources"]
    declared = {name: dict(map(parse_signature, source["events"])) for name, source in sources.items()}
    known = {
        source["chains"]["sim"]["addresses"][0]: name
        for name, source in sources.items()
        if "chains" in source
    }
    rules = {
        (rule["source"], rule["event"]): (name, rule["parameter"])
        for name, source in sources.items()
        for rule in source.get("factories", [])
    }
    head = int(simulator.call("eth_blockNumber"), 16)
    logs = [
        log for first in range(0, head + 1, 50) for log in simulator.get_logs(first, min(first + 49, head))
    ]

    def match_log(log):
        source = known.get(log["address"])
        if source is None or log["topics"][0] not in declared[source]:
            return None
        name, fields = declared[source][log["topics"][0]]
        return {
            "block_number": int(log["blockNumber"], 16),
            "block_hash": log["blockHash"],
            "block_timestamp": int(log["blockTimestamp"], 16),
            "transaction_index": int(log["transactionIndex"], 16),
            "transaction_hash": log["transactionHash"],
            "log_index": int(log["logIndex"], 16),
            "address": log["address"],
            "source": source,
            "event": name,
            "args": decode_arguments(fields, log),
        }

    events, children = [], []
    for _, group in groupby(logs, lambda log: log["blockNumber"]):
        block_logs = list(group)
        while True:
            known_count = len(known)
            block_events = list(filter(None, map(match_log, block_logs)))
            for event in block_events:
                source, parameter = rules.get((event["source"], event["event"]), (None, None))
                if source and event["args"][parameter] not in known:
                    known[event["args"][parameter]] = source
                    children.append(
                        (event["args"][parameter], source, event["address"], event["block_number"])
                    )
            if len(known) == known_count:
                break
        events += block_events
    return events, children, logs


@pytest.fixture(scope="module")
def indexed_chain():
    sizes = ["--set=chain.block_count=800", "--set=chain.event_count=12000", "--set=chain.child_count=200"]
    with start_simulator("--profile=nested", "--seed=7", *sizes) as simulator:
        removed = simulator.apply_action("reorg", depth=500, creations="random")["reorg"]["removed_children"]
        yield simulator, removed, *index_naively(simulator)


def test_truth_equals_a_naive_index_of_the_served_logs(indexed_chain):
    simulator, _, events, children, _ = indexed_chain
    assert simulator.control("/events")["events"] == events
    listed = simulator.control("/children")["children"]
    assert sorted(tuple(child.values()) for child in listed) == sorted(children)
    truth = simulator.control("/truth")
    assert (truth["event_count"], truth["child_count"]) == (len(events), len(children))
    assert truth["digest"] == digest_events(events).hex
    assert len(truth["source_counts"]) == 7


def test_truth_of_a_range_a_source_and_no_timestamps(indexed_chain):
    simulator, _, events, _, _ = indexed_chain
    expected = [
        e for e in events if 200 <= e["block_number"] <= 700 and e["source"] in ("V3Pool", "V2Factory")
    ]
    query = {"from_block": 200, "to_block": 700, "source": ["V3Pool", "V2Factory"]}
    assert simulator.control("/truth", **query)["digest"] == digest_events(expected).hex
    assert digest_events(simulator.control("/events", raw="true", **query)["events"]) == digest_events(
        expected
    )
    without_timestamps = digest_events(event | {"block_timestamp": None} for event in expected)
    assert simulator.control("/truth", timestamps="false", **query)["digest"] == without_timestamps.hex


def test_chain_has_the_cases_that_break_indexers(indexed_chain):
    _, removed, events, children, logs = indexed_chain
    creation_blocks = {address: block for address, _, _, block in children}
    announced, early_event_count = set(), 0
    for event in events:
        announced.update(event["args"].values())
        early_event_count += event["address"] in creation_blocks and event["address"] not in announced
    assert early_event_count > 20, "children emit before their creation log"
    assert any(int(log["blockNumber"], 16) < creation_blocks.get(log["address"], 0) for log in logs)
    assert {log["address"] for log in logs} & set(removed), "a removed child keeps emitting"
    assert not {event["address"] for event in events} & set(removed)
    creation_topic = keccak(b"PairCreated(address,address,address,uint256)").hex()
    assert len({log["address"] for log in logs if log["topics"][0][2:] == creation_topic}) == 2
    assert any(creation_blocks.get(parent) == block for _, _, parent, block in children), (
        "nested in one block"
    )
    assert any(int(event["args"].get("amount0", 0)) < 0 for event in events)


def test_filters_agree_with_filtering_all_logs(indexed_chain):
    simulator, _, _, children, logs = indexed_chain
    simulator.set_provider(max_results=100_000)
    factory = children[0][2]
    addresses = [child[0] for child in children[::3]] + [factory, "0x" + "12" * 20]
    swap = next(log for log in reversed(logs) if len(log["topics"]) == 3)["topics"]
    creation_topic = next(log["topics"][0] for log in logs if log["address"] == factory)
    cases = [
        ({"address": addresses}, lambda log: log["address"] in addresses),
        ({"address": "0x" + factory[2:].upper()}, lambda log: log["address"] == factory),
        ({"topics": [creation_topic]}, lambda log: log["topics"][0] == creation_topic),
        ({"topics": [[swap[0], creation_topic]]}, lambda log: log["topics"][0] in (swap[0], creation_topic)),
        ({"topics": [None, swap[1]]}, lambda log: log["topics"][1:2] == swap[1:2]),
        ({"topics": [[], None, None, None]}, lambda log: len(log["topics"]) == 4),
    ]
    for fields, matches in cases:
        expected = [log for log in logs if matches(log) and int(log["blockNumber"], 16) >= 3]
        assert expected
        assert simulator.get_logs(3, 801, **fields) == expected, fields
