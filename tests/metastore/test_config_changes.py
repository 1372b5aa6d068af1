"""The changes between two definitions cover every row that differs, and little else."""

from copy import deepcopy
from random import Random

import pytest

from chainfill.metastore.change_feed import Scope, find_deepest_change
from chainfill.metastore.config_changes import find_config_changes
from chainfill.metastore.manifest import RecordKind
from chainfill.model.abi import parse_signature
from tests.model.logs.builders import format_hex
from tests.query.stored_chain import parse_definition

CONTRACTS = [bytes([value]) * 20 for value in range(1, 7)]
CREATED, PING, RENAMED_PING, PONG = "Created(address child)", "Ping(uint8 a)", "Ping(uint8 b)", "Pong()"
TOPICS = {text: parse_signature(text).topic0 for text in (CREATED, PING, RENAMED_PING, PONG)}
SOURCES = {
    "Token": {"addresses": CONTRACTS[:2], "start_block": 10, "events": [PING]},
    "Factory": {"addresses": CONTRACTS[2:3], "start_block": 20, "events": [CREATED]},
    "Child": {"parent": "Factory", "events": [CREATED, PING]},
    "Grandchild": {"parent": "Child", "events": [PONG]},
}


def build_definition(sources, chain_options=""):
    text = ""
    for name, source in sources.items():
        text += f"[sources.{name}]\nevents = {source['events']}\n"
        if "parent" in source:
            text += (
                f'factories = [{{ source = "{source["parent"]}", event = "Created", parameter = "child" }}]\n'
            )
        else:
            addresses = list(map(format_hex, source["addresses"])) or "*"
            text += f"chains.test = {{ addresses = {addresses!r}, start_block = {source['start_block']} }}\n"
    return parse_definition(text, chain_options)


def list_rows(sources, logs):
    """Return the source names and declarations of each log, by the matching rule."""

    def is_source_contract(source, address, block):
        if "parent" not in source:
            return block >= source["start_block"] and address in (source["addresses"] or CONTRACTS)
        return any(
            is_source_contract(sources[source["parent"]], parent, number)
            for number, parent, topic, child in logs
            if topic == TOPICS[CREATED] and child == address and number <= block
        )

    return [
        [
            (name, event)
            for name, source in sources.items()
            for event in source["events"]
            if TOPICS[event] == topic and is_source_contract(source, address, block)
        ]
        for block, address, topic, _ in logs
    ]


def mutate_sources(random, sources):
    sources = deepcopy(sources)
    source = random.choice(list(sources.values()))
    match random.choice(["order", "source", *(key for key in source if key != "parent")]):
        case "order":
            return dict(random.sample(list(sources.items()), len(sources)))
        case "source" if sources.pop("Extra", None) is None:
            sources["Extra"] = deepcopy(source)
        case "addresses":
            source["addresses"] = random.sample(CONTRACTS, random.randrange(4))
        case "start_block":
            source["start_block"] = random.randrange(30)
        case "events":
            events = random.sample([random.choice([PING, RENAMED_PING]), PONG], random.randint(1, 2))
            source["events"] = events + [CREATED] * (CREATED in source["events"])
    return sources


@pytest.mark.parametrize("seed", range(10))
def test_every_row_that_differs_is_in_a_change(seed):
    random, old, difference_count = Random(seed), SOURCES, 0
    logs = [
        (block, random.choice(CONTRACTS), random.choice(list(TOPICS.values())), random.choice(CONTRACTS))
        for block in range(60)
    ]
    for _ in range(40):
        new = mutate_sources(random, mutate_sources(random, old))
        changes = find_config_changes(build_definition(old), build_definition(new))
        for log, old_row, new_row in zip(logs, list_rows(old, logs), list_rows(new, logs), strict=True):
            if old_row != new_row:
                difference_count += 1
                scope = Scope(log[0], log[0], None, frozenset([log[1]]), frozenset([log[2]]))
                assert find_deepest_change(changes, scope), (old, new, log)
        old = new
    assert difference_count > 20


@pytest.mark.parametrize(
    ("name", "fields", "scope", "expected_ancestor"),
    [
        ("Token", {"addresses": CONTRACTS[:3]}, Scope(), 9),
        ("Token", {"addresses": CONTRACTS[:1]}, Scope(addresses=frozenset(CONTRACTS[:1])), None),
        ("Token", {"events": [PING, PONG]}, Scope(topics=frozenset([TOPICS[PING]])), None),
        ("Token", {"events": [RENAMED_PING]}, Scope(first_block=50), 49),
        ("Token", {"start_block": 5}, Scope(), 4),
        ("Token", {"start_block": 5}, Scope(first_block=10), None),
        ("Token", {"start_block": 15}, Scope(last_block=9), None),
        ("Factory", {"events": [CREATED, PONG]}, Scope(topics=frozenset([TOPICS[PING]])), None),
        ("Child", {"events": [CREATED]}, Scope(kind=RecordKind.CHILDREN), None),
        ("Factory", {"start_block": 25}, Scope(first_block=30, kind=RecordKind.CHILDREN), 29),
    ],
)
def test_changes_keep_other_rows(name, fields, scope, expected_ancestor):
    new = build_definition(SOURCES | {name: SOURCES[name] | fields})

    change = find_deepest_change(find_config_changes(build_definition(SOURCES), new), scope)

    assert (change and change.ancestor_block) == expected_ancestor


@pytest.mark.parametrize(
    ("option", "expected_ancestors"),
    [("chunk_size = 70", []), ("end_block = 70", [70]), ("block_timestamps = false", [9])],
)
def test_chain_options(option, expected_ancestors):
    changes = find_config_changes(build_definition(SOURCES), build_definition(SOURCES, option))

    assert [change.ancestor_block for change in changes] == expected_ancestors
