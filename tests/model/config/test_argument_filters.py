"""A source's `filter`: its syntax, the match rule, config changes, and what is sent to providers."""

import json
from random import Random

import msgspec
import pytest

from chainfill.api.jsonrpc.coverage import RpcFilter, UncoveredFilterError, check_coverage
from chainfill.ingest.source_filters import build_source_filters
from chainfill.ingest.sources.get_logs.plans import build_plan
from chainfill.ingest.sources.portal.client import encode_log_requests
from chainfill.metastore.config_changes import find_config_changes
from chainfill.metastore.manifest import RecordKind
from chainfill.model.abi import parse_signature
from chainfill.model.config import ConfigError
from chainfill.model.config.fingerprints import build_match_rule
from chainfill.model.config.parts import can_share_logs, find_covering_rules
from chainfill.model.matching import Matcher
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_filter import LogFilter, build_head_filter, compute_logs_bloom
from tests.model.config.test_parts import CONTRACTS, CREATED, IndexedChain, generate_logs
from tests.model.logs.builders import Log, build_batch, format_hex
from tests.query.stored_chain import encode_word, parse_definition

TRANSFER = "Transfer(address indexed from, address indexed to, uint256 value)"
NFT_TRANSFER = TRANSFER.replace("uint256", "uint256 indexed")
TOPIC, PING_TOPIC = (parse_signature(text).topic0 for text in (TRANSFER, "Ping()"))
TOKEN, ALICE, BOB, CAROL = CONTRACTS[:4]


def format_source(filters, events=(TRANSFER,), name="Token", addresses=None):
    addresses = json.dumps(addresses or [format_hex(TOKEN)])
    return (
        f"[sources.{name}]\nevents = {json.dumps(events)}\n{filters}\nchains.test.addresses = {addresses}\n"
    )


def format_filter(key, *addresses):
    return f"filter.{key} = {json.dumps(list(map(format_hex, addresses)))}\n"


def build_transfer(sender, recipient):
    return Log(address=TOKEN, topics=(TOPIC, encode_word(sender), encode_word(recipient)))


def get_sent_topics(log_filter):
    return log_filter.build_range_call(0, 0).params[0]["topics"]


def test_log_needs_a_listed_value_for_each_parameter_of_its_event():
    filters = format_filter("Transfer.from", ALICE) + format_filter("Transfer.to", BOB, CAROL)
    definition = parse_definition(
        format_source(filters, [TRANSFER, "Ping()"]) + format_source("", name="All")
    )
    logs = [
        *(build_transfer(*pair) for pair in [(ALICE, BOB), (ALICE, CAROL), (BOB, ALICE), (ALICE, ALICE)]),
        Log(address=TOKEN, topics=(TOPIC, encode_word(ALICE))),
        Log(address=TOKEN, topics=(TOPIC, encode_word(ALICE), b"\1" + encode_word(BOB)[1:])),
        Log(address=TOKEN, topics=(PING_TOPIC,)),
    ]

    assert Matcher(definition, {}).match(build_batch(logs), 3).tolist() == [3, 3, 2, 2, 2, 2, 1]


def test_values_of_each_type_become_topics():
    event = "Set(int24 indexed tick, bool indexed flag, string indexed name)"
    filters = 'filter.Set = { tick = [-1, "2"], flag = true, name = "" }'

    [[event]] = (source.events for source in parse_definition(format_source(filters, [event])).sources)

    empty_hash = bytes.fromhex("c5d2460186f7233c927e7db2dcc703c0e500b653ca82273b7bfad8045d85a470")
    assert event.argument_filter == ((encode_word(2), encode_word(-1)), (encode_word(1),), (empty_hash,))


@pytest.mark.parametrize(
    ("filters", "events", "message"),
    [
        ("filter.Transfer.value = 1", [TRANSFER], "only an indexed parameter"),
        ("filter.Transfer.too = 1", [TRANSFER], "no such parameter"),
        ("filter.Approval.to = 1", [TRANSFER], "no such event"),
        ("filter.Transfer.to = []", [TRANSFER], "expected 1 to 1,000 values"),
        ('filter.Transfer.to = ["0x12"]', [TRANSFER], r"to\[0\]: expected an address"),
        ("filter.Transfer = [1]", [TRANSFER], "expected parameters and values"),
        ("filter.Transfer.value = 1.5", [NFT_TRANSFER], "expected a string"),
        ("filter.Transfer.value = -1", [NFT_TRANSFER], "range of that type"),
        ("filter.Transfer = { value = 1, 2 = 1 }", [NFT_TRANSFER], "filtered twice"),
        ("filter.Transfer.value = 1", [NFT_TRANSFER, "Note(address indexed user) anonymous"], "anonymous"),
        (format_filter("Transfer.to", BOB), [TRANSFER, TRANSFER.replace(" indexed from", " from")], "topics"),
    ],
)
def test_invalid_filter_is_refused(filters, events, message):
    with pytest.raises(ConfigError, match=f"sources.Token.filter.*{message}"):
        parse_definition(format_source(filters, events))


def test_only_a_wider_source_is_copied():
    def build_rule(*recipients):
        text = format_source(format_filter("Transfer.to", *recipients) if recipients else "")
        return build_match_rule(parse_definition(text).sources[0], (), 1, True)

    everybody, both, alice = build_rule(), build_rule(ALICE, BOB), build_rule(ALICE)

    assert both.fingerprint == build_rule(BOB, ALICE, BOB).fingerprint
    assert len({everybody.fingerprint, both.fingerprint, alice.fingerprint}) == 3
    assert find_covering_rules(alice, [both]) == [both]
    assert find_covering_rules(both, [alice, everybody]) == [everybody]
    assert find_covering_rules(both, [alice]) == find_covering_rules(everybody, [both]) == []
    assert can_share_logs(alice, both)


async def test_changed_filters_give_exact_events_and_children_and_report_each_difference(tmp_path):
    random = Random(1)
    logs, chain, previous = generate_logs(random), None, {}
    topics = [[bytes(topic) for topic in row] for row in logs.topics]
    rows = list(zip(logs.block_number.tolist(), map(bytes, logs.address), topics, strict=True))
    created_topic = parse_signature(CREATED).topic0
    for owners in CONTRACTS[:20], [], CONTRACTS[:10], CONTRACTS[5:30], CONTRACTS[:20], []:
        filters = format_filter("Created.owner", *owners) if owners else ""
        text = format_source(filters, [CREATED], "Factory", list(map(format_hex, CONTRACTS[:8])))
        text += '[sources.Child]\nevents = ["Ping()"]\n'
        text += 'factories = [{ source = "Factory", event = "Created", parameter = "child" }]\n'
        definition = parse_definition(text)
        chain = chain or IndexedChain(tmp_path, definition, logs)
        changes = find_config_changes(chain.definition, definition)

        await chain.apply_definition(definition)

        creations = [
            index
            for index, (_, address, words) in enumerate(rows)
            if words[0] == created_topic
            and address in CONTRACTS[:8]
            and words[2][12:] in (owners or CONTRACTS)
        ]
        blocks = {rows[index][2][1][12:]: rows[index][0] for index in reversed(creations)}
        pings = [
            index
            for index, (block, address, words) in enumerate(rows)
            if words[0] == PING_TOPIC and blocks.get(address, block + 1) <= block
        ]
        answers = await chain.read_answers()
        for source, expected in zip(definition.sources, (creations, pings), strict=True):
            assert [index for index, _ in answers[source.name]] == expected
            for index in set(previous.get(source.name, expected)) ^ set(expected):
                assert any(
                    item.kind is RecordKind.EVENTS
                    and source.fingerprint in item.sources
                    and item.ancestor_block < rows[index][0]
                    for item in changes
                )
            previous[source.name] = expected
        assert answers["child_count"] == len(blocks)


def test_each_filter_is_sent_as_topics_within_the_limit():
    text = format_source(format_filter("Transfer.to", ALICE, BOB, CAROL), [TRANSFER, "Ping()"])
    matcher = Matcher(parse_definition(text), {})
    source_filters = build_source_filters(matcher, 1, 0, 10, False)

    groups = build_plan([], source_filters, EndpointLimits(max_topics=2)).groups

    alice, bob, carol = (format_hex(encode_word(item)) for item in (ALICE, BOB, CAROL))
    assert [get_sent_topics(LogFilter(group.topics, None, group.arguments)) for group in groups] == [
        [[format_hex(TOPIC)], None, [alice, carol]],
        [[format_hex(TOPIC)], None, [bob]],
        [[format_hex(PING_TOPIC)]],
    ]
    [request] = encode_log_requests([source_filters[0].build_log_filter(matcher)])
    assert (request.get("topic1"), request["topic2"]) == (None, [alice, bob, carol])


def test_head_filter_keeps_the_conditions_that_all_events_have():
    first = format_source(format_filter("Transfer.from", ALICE) + format_filter("Transfer.to", BOB))
    second = format_source(format_filter("Transfer.from", CAROL), name="Second")

    log_filter = build_head_filter(parse_definition(first + second).sources)

    assert log_filter.arguments == ((encode_word(ALICE), encode_word(CAROL)),)
    for sender, expected in (CAROL, True), (BOB, False):
        bloom = compute_logs_bloom(build_batch([build_transfer(sender, BOB)])).to_bytes(256)
        assert log_filter.may_match_bloom(bloom) == expected
    unfiltered = format_source("", ["Ping()"], "Third")
    assert not build_head_filter(parse_definition(first + unfiltered).sources).arguments


@pytest.mark.parametrize("addresses", [[TOKEN], []])
def test_rpc_covers_only_requests_within_the_filter(addresses):
    filters = format_filter("Transfer.to", ALICE, BOB)
    definition = parse_definition(
        format_source(filters, [TRANSFER, NFT_TRANSFER], addresses=None if addresses else "*")
    )

    def check_request(*lists):
        topics = [[TOPIC], *(list(map(encode_word, values)) for values in lists)]
        check_coverage(definition, {}, RpcFilter(addresses, topics), 0)

    check_request([], [ALICE])
    check_request([CAROL], [BOB, ALICE])
    for lists in [], [[ALICE]], [[], []], [[], [ALICE, CAROL]]:
        with pytest.raises(UncoveredFilterError, match=r"topics\[2\] must list values"):
            check_request(*lists)


def test_event_without_a_filter_is_stored_as_before():
    assert b"argument_filter" not in msgspec.json.encode(parse_definition(format_source("")))
