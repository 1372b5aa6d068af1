import json
from random import Random

import eth_abi
import numpy as np
import pytest

from chainfill.model.abi import parse_signature
from chainfill.model.config.model import ChainDefinition, FactoryRule, Source
from chainfill.model.logs import LogBatch
from chainfill.model.matching import ChildSet, Matcher
from chainfill.rpc.parser.responses import parse_response
from tests.model.logs.builders import Log, build_batch, stack_bytes

TRANSFER = parse_signature("event Transfer(address indexed from, address indexed to, uint256 value)")
NFT_TRANSFER = parse_signature("event Transfer(address indexed from, address indexed to, uint256 indexed id)")
CREATED = parse_signature("event Created(address indexed child)")
CREATED_MANY = parse_signature("event CreatedMany(address[] children)")
NOTE = parse_signature("event Note(bytes4 indexed selector, address indexed user) anonymous")
PING = parse_signature("event Ping(uint256 value) anonymous")
FACTORY, CHILD, GRANDCHILD, OTHER = (bytes([value]) * 20 for value in range(1, 5))
ALL_SOURCES = 2**64 - 1


def build_source(name, events, addresses=(), factories=(), start_block=0):
    is_any = addresses == "*"
    addresses = () if is_any else tuple(addresses)
    return Source(name, name, tuple(events), addresses, is_any, start_block, tuple(factories), len(factories))


def build_matcher(*sources):
    child_sets = {source.fingerprint: ChildSet() for source in sources if source.factories}
    return Matcher(ChainDefinition("test", 1, "version", sources), child_sets)


def build_log(address, event, topic_count=None, block_number=10):
    topics = (event.topic0, *[bytes(32)] * 3)[: event.topic_count if topic_count is None else topic_count]
    return Log(block_number, address=address, topics=topics)


def build_creation(parent, child, block_number=10):
    return Log(block_number, address=parent, topics=(CREATED.topic0, child.rjust(32, b"\0")))


def match_logs(matcher, logs, source_mask=ALL_SOURCES):
    return matcher.match(build_batch(logs), source_mask).tolist()


def discover_children(matcher, batch, source_mask=ALL_SOURCES):
    """Add the children in `batch` to the sets. Return the creation masks and (source, address, block)."""
    masks, children = matcher.find_children(batch, source_mask)
    for index in set(children.source_index):
        own = children.take(children.source_index == index)
        matcher.child_sets[matcher.definition.sources[index].fingerprint].add(own.address, own.block_number)
    rows = zip(children.source_index, map(bytes, children.address), children.block_number, strict=True)
    return masks.tolist(), list(rows)


@pytest.fixture
def factory_matcher():
    return build_matcher(
        build_source("factory", [CREATED, CREATED_MANY], [FACTORY], start_block=5),
        build_source(
            "child",
            [TRANSFER, CREATED],
            factories=[FactoryRule(0, CREATED, (0,)), FactoryRule(0, CREATED_MANY, (0,))],
        ),
        build_source("grandchild", [TRANSFER], factories=[FactoryRule(1, CREATED, (0,))]),
    )


def test_another_layout_matches_a_declared_address_but_not_any_address():
    matcher = build_matcher(build_source("token", [TRANSFER], [OTHER]), build_source("all", [TRANSFER], "*"))
    assert match_logs(matcher, [build_log(OTHER, TRANSFER, count) for count in range(5)]) == [0, 1, 1, 3, 1]


def test_anonymous_events_match_by_address_and_topic_count():
    matcher = build_matcher(build_source("notes", [NOTE, PING], [OTHER]))
    assert match_logs(matcher, [build_log(OTHER, TRANSFER, count) for count in range(5)]) == [1, 0, 1, 0, 0]
    assert match_logs(matcher, [build_log(CHILD, TRANSFER, 2)]) == [0]


def test_child_counts_from_the_start_of_its_creation_block(factory_matcher):
    logs = [
        build_log(CHILD, TRANSFER, block_number=9),
        build_log(CHILD, TRANSFER),
        build_creation(FACTORY, CHILD),
    ]
    assert match_logs(factory_matcher, logs) == [0, 0, 1]
    assert discover_children(factory_matcher, build_batch(logs)) == ([0, 0, 2], [(1, CHILD, 10)])
    assert match_logs(factory_matcher, logs) == [0, 2, 1]
    assert match_logs(factory_matcher, [build_log(CHILD, NFT_TRANSFER)]) == [2]
    factory_matcher.child_sets["child"].truncate(9)
    assert match_logs(factory_matcher, logs) == [0, 0, 1]


def test_only_a_matching_parent_in_the_declared_layout_announces_children(factory_matcher):
    logs = [
        build_creation(OTHER, CHILD),
        build_creation(FACTORY, CHILD, block_number=4),
        Log(10, address=FACTORY, topics=(*build_creation(FACTORY, CHILD).topics, bytes(32))),
        build_creation(FACTORY, bytes(20)),
    ]
    assert discover_children(factory_matcher, build_batch(logs)) == ([0, 0, 0, 2], [])


def test_one_event_announces_an_array_of_children(factory_matcher):
    data = eth_abi.encode(["address[]"], [[CHILD, bytes(20), OTHER]])
    logs = [
        Log(10, address=FACTORY, topics=(CREATED_MANY.topic0,), data=value) for value in (data[:40], data)
    ]
    assert discover_children(factory_matcher, build_batch(logs)) == ([2, 2], [(1, CHILD, 10), (1, OTHER, 10)])


def test_grandchildren_need_their_parent_in_its_set(factory_matcher):
    logs = [
        build_creation(CHILD, OTHER, 9),
        build_creation(CHILD, GRANDCHILD),
        build_creation(FACTORY, CHILD),
    ]
    batch = build_batch(logs)
    assert discover_children(factory_matcher, batch, 4) == ([0, 0, 0], [])
    assert discover_children(factory_matcher, batch, 2) == ([0, 0, 2], [(1, CHILD, 10)])
    assert discover_children(factory_matcher, batch, 4) == ([0, 4, 0], [(2, GRANDCHILD, 10)])


def test_one_event_feeds_two_sources():
    rules = [FactoryRule(0, CREATED, (0,))]
    matcher = build_matcher(
        build_source("factory", [CREATED], [FACTORY]),
        build_source("first", [TRANSFER], factories=rules),
        build_source("second", [TRANSFER], factories=rules),
    )
    batch = build_batch([build_creation(FACTORY, CHILD)])
    assert discover_children(matcher, batch) == ([6], [(1, CHILD, 10), (2, CHILD, 10)])
    assert match_logs(matcher, [build_log(CHILD, TRANSFER)]) == [6]


def test_named_event_is_not_taken_for_an_anonymous_creation_event():
    matcher = build_matcher(
        build_source("factory", [NOTE, CREATED], [FACTORY]),
        build_source("child", [TRANSFER], factories=[FactoryRule(0, NOTE, (1,))]),
    )
    logs = [build_creation(FACTORY, OTHER), Log(10, address=FACTORY, topics=(bytes(32), bytes(12) + CHILD))]
    assert discover_children(matcher, build_batch(logs)) == ([0, 2], [(1, CHILD, 10)])


def test_empty_batch_matches_nothing(factory_matcher):
    assert match_logs(factory_matcher, []) == []
    assert discover_children(factory_matcher, LogBatch.empty()) == ([], [])


def is_match(source, creation_blocks, log):
    def is_event(event):
        has_layout = len(log.topics) == event.topic_count
        if event.anonymous:
            return has_layout
        return log.topics[:1] == (event.topic0,) and (has_layout or not source.matches_any_address)

    is_child = creation_blocks.get(log.address, float("inf")) <= log.block_number
    has_address = source.matches_any_address or log.address in source.addresses or is_child
    return has_address and log.block_number >= source.start_block and any(map(is_event, source.events))


@pytest.mark.parametrize("source_count", [1, 3, 64])
def test_match_agrees_with_a_reference(source_count):
    random = Random(source_count)
    events = [TRANSFER, NFT_TRANSFER, CREATED, NOTE, PING]
    events += [parse_signature(f"event Event{index}(uint256 indexed value)") for index in range(20)]
    addresses = [random.randbytes(20) for _ in range(12)]
    sources, children = [], []
    for index in range(source_count):
        has_factory = index % 3 == 2
        declared = "*" if index % 3 == 1 else random.sample(addresses, random.randint(not has_factory, 4))
        rules = [FactoryRule(0, CREATED, (0,))] * has_factory
        sources.append(
            build_source(str(index), random.sample(events, 8), declared, rules, random.randrange(5))
        )
        children.append(
            {address: random.randrange(9) for address in random.sample(addresses, 5 * has_factory)}
        )
    matcher = build_matcher(*sources)
    for name, child_set in matcher.child_sets.items():
        child_set.add(stack_bytes(children[int(name)], 20), np.array(list(children[int(name)].values())))

    # Topics that differ from a declared one in the last byte only share its slot.
    topics = [topic for event in events for topic in (event.topic0, event.topic0[:31] + b"\0")]
    logs = [
        Log(
            random.randrange(9),
            address=random.choice(addresses),
            topics=tuple(random.choices(topics, k=count)),
        )
        for count in random.choices(range(5), k=1500)
    ]
    expected = [
        sum(is_match(source, children[index], log) << index for index, source in enumerate(sources))
        for log in logs
    ]
    assert any(expected)
    for source_mask in (ALL_SOURCES, random.getrandbits(64), 0):
        assert match_logs(matcher, logs, source_mask) == [mask & source_mask for mask in expected]


def test_real_uniswap_pair_is_found_with_its_logs(real_data_directory):
    (exchange,) = json.loads((real_data_directory / "factory/uniswap-v2-eth-18000003.json").read_bytes())
    logs = [log for transaction_logs in exchange["response"]["result"] for log in transaction_logs]
    batch = parse_response(json.dumps({"result": logs}).encode())[0].logs
    created = parse_signature("event PairCreated(address indexed, address indexed, address pair, uint256)")
    pair_events = [
        TRANSFER,
        parse_signature("event Sync(uint112, uint112)"),
        parse_signature("event Mint(address indexed, uint256, uint256)"),
        parse_signature("event Swap(address indexed, uint256, uint256, uint256, uint256, address indexed)"),
        parse_signature("event Approval(address indexed, address indexed, uint256)"),
    ]
    matcher = build_matcher(
        build_source("factory", [created], [bytes.fromhex("5c69bee701ef814a2b6a3edd4b1652cb9cc5aa6f")]),
        build_source("pair", pair_events, factories=[FactoryRule(0, created, (2,))]),
    )
    _, children = discover_children(matcher, batch)
    assert children == [(1, bytes.fromhex("d3172dd8f5b26a2382084f973d41d9824fc584b2"), 18_000_003)]
    assert batch.select(matcher.match(batch, 3)).log_index.tolist() == [29, 34, 35, 36, 37, 38, 43, 44]
