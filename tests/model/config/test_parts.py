"""Through any series of config changes, answers equal those of a store that was filled under the last one."""

from copy import deepcopy
from dataclasses import replace
from functools import cache
from random import Random
from unittest.mock import patch

import numpy as np
import pytest

from chainfill.coordinator.head.indexer import BlockLogs, plan_head_records
from chainfill.coordinator.scheduling.gaps import find_gap, find_lowest_unclaimed, list_timelines
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.change_feed import Scope, find_deepest_change
from chainfill.metastore.config_changes import find_config_changes
from chainfill.metastore.manifest import (
    ActivateDefinition,
    AddRecord,
    ProposeDefinition,
    RecordKind,
    Rollback,
)
from chainfill.model.abi import parse_signature
from chainfill.model.config import MAX_SOURCES_PER_CHAIN, ConfigError
from chainfill.model.config.parts import find_copy_origins
from chainfill.query.children import ChildLister, build_child_filter
from chainfill.query.filters import build_event_filter
from chainfill.query.positions import ScanRange
from chainfill.storage.child_index import ChildIndex
from tests.model.logs.builders import Log, build_batch, format_hex
from tests.query.stored_chain import StoredChain, encode_word, parse_definition

LAST_BLOCK = 59
ALL_BLOCKS = ScanRange(0, LAST_BLOCK)
CONTRACTS = [bytes([value]) * 20 for value in range(1, 81)]
CREATED = "Created(address indexed child, address indexed owner)"
NAMED_EVENTS = ["Ping()", "Pong()"]
ANONYMOUS_EVENT = "Note(address indexed user) anonymous"
"""It has one topic, so it also matches the logs of `NAMED_EVENTS`."""
RULES = {
    "Child": [("Factory", "child"), ("Factory", "owner"), ("Other", "child")],
    "Grandchild": [("Child", "child"), ("Factory", "owner")],
}


def generate_logs(random):
    """Any contract emits any event, so sources overlap and children are announced by several parents."""
    logs = []
    for index in range(40 * (LAST_BLOCK + 1)):
        event = parse_signature(random.choice([CREATED, "Ping()", "Pong()", "Undeclared()"]))
        arguments = [encode_word(random.choice(CONTRACTS)) for _ in event.parameters]
        logs.append(Log(index // 40, 0, index, random.choice(CONTRACTS), (event.topic0, *arguments)))
    return build_batch([replace(log, block_timestamp=1 + log.block_number) for log in logs])


def build_definition(sources):
    text = ""
    for name, source in sources.items():
        text += f"[sources.{name}]\nevents = {source['events']}\n"
        rules = (
            f'{{ source = "{parent}", event = "{CREATED}", parameter = "{parameter}" }}'
            for parent, parameter in source.get("factories", [])
        )
        text += f"factories = [{', '.join(rules)}]\n"
        addresses = "*" if source["addresses"] == "*" else list(map(format_hex, source["addresses"]))
        blocks = ", ".join(f"{key} = {source[key]}" for key in ("start_block", "end_block") if key in source)
        text += f"chains.test = {{ addresses = {addresses!r}, {blocks} }}\n"
    return parse_definition(text)


def create_sources():
    return {
        "Any": {"events": ["Pong()"], "addresses": "*", "start_block": 50},
        "Factory": {"events": ["Ping()"], "addresses": CONTRACTS[:1], "start_block": 30},
        "Grandchild": {
            "events": ["Ping()"],
            "addresses": [],
            "start_block": 0,
            "factories": RULES["Grandchild"][:1],
        },
        "Child": {
            "events": ["Ping()"],
            "addresses": CONTRACTS[3:4],
            "start_block": 0,
            "factories": RULES["Child"][:1],
        },
        "Other": {"events": ["Ping()"], "addresses": CONTRACTS[:2], "start_block": 30},
    }


def change_source(random, sources, events, is_addition, other_offset):
    name = random.choice(list(sources))
    source = sources[name]
    addresses = CONTRACTS[other_offset if name == "Other" else 0 :][:6]
    choices = {"events": NAMED_EVENTS} if name == "Any" else {"events": events, "addresses": addresses}
    choices |= {"factories": RULES[name]} if name in RULES else {"start_block": []}
    key = random.choice(list(choices))
    if key == "start_block":
        source[key] = random.randint(0, source[key] if is_addition else LAST_BLOCK + 5)
    elif is_addition:
        source[key] = list(dict.fromkeys([*source[key], random.choice(choices[key])]))
    elif len(source[key]) > 1:
        source[key] = random.sample(source[key], len(source[key]) - 1)


class IndexedChain(StoredChain):
    narrows_addresses = True

    def __init__(self, directory, definition, logs):
        super().__init__(directory, definition, LAST_BLOCK)
        self.logs = logs
        self.served_children = ChildIndex(self.blobs)

    async def apply_definition(self, definition, max_inline_bytes=1 << 20):
        """Fetch what `definition` lacks, and return the log indexes of the events that were fetched."""
        restored = ChainState.decode_checkpoint(self.state.sequence, self.state.encode_checkpoint())
        restored.apply(restored.sequence + 1, [ProposeDefinition(definition, self.narrows_addresses)])
        self.commit(ProposeDefinition(definition, self.narrows_addresses))
        assert restored.query_definitions == self.state.query_definitions
        if self.state.pending_definition:
            self.commit(ActivateDefinition())
        self.definition, parts = self.state.query_definition, self.state.definition
        timelines = list_timelines(parts, RecordKind, [self.state.coverage])
        fetched = set()
        while (first_block := find_lowest_unclaimed(timelines)) <= LAST_BLOCK:
            gap = find_gap(timelines, first_block, min(first_block + 24, LAST_BLOCK))
            index = ChildIndex(self.blobs)
            await index.synchronize(self.state.get_snapshot(parts))
            logs = self.logs.slice_blocks(gap.first_block, gap.last_block)
            for plan in plan_head_records(
                index, parts, gap, BlockLogs(logs, []), bytes(32), max_inline_bytes
            ):
                record = await plan.save(self.blobs, parts.key, 0)
                self.commit(AddRecord(record))
                if record.kind is RecordKind.EVENTS and record.logs:
                    async for batch in self.blobs.read_logs(record.logs):
                        fetched.update(batch.log_index.tolist())
        assert self.snapshot.watermark == LAST_BLOCK
        return fetched

    async def read_events(self, **filters):
        logs = await self.read_logs(build_event_filter(self.definition, **filters), ALL_BLOCKS)
        return list(zip(logs.log_index.tolist(), logs.source_mask.tolist(), strict=True))

    async def read_answers(self):
        page = await ChildLister(self.scanner).read_page(
            self.snapshot, build_child_filter(self.definition), ALL_BLOCKS, 10_000, self.served_children
        )
        names = [source.name for source in self.definition.sources]
        return {
            "events": await self.read_events(),
            "pings": await self.read_events(events=["Ping"]) if "Ping" in repr(self.definition) else None,
            **{name: await self.read_events(sources=[name]) for name in names},
            "children": np.column_stack([page.logs.log_index, page.source_index, page.address]).tolist(),
            "child_count": self.served_children.count_children(self.definition),
        }


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "other_offset"), [(seed, 0 if seed < 6 else 10) for seed in range(9)])
@pytest.mark.parametrize("narrows_addresses", [True, False], ids=["format_3", "format_2"])
async def test_changes_give_exact_answers_and_additions_fetch_only_new_matches(
    tmp_path, seed, other_offset, narrows_addresses
):
    """With an `other_offset` of 10, the source `Other` shares no address with another."""
    random, sources = Random(seed), create_sources()
    sources["Other"]["addresses"] = CONTRACTS[other_offset:][:2]
    logs = generate_logs(random)
    chain = IndexedChain(tmp_path / "changed", build_definition(sources), logs)
    chain.narrows_addresses = narrows_addresses
    await chain.apply_definition(chain.definition)
    for step in range(24):
        previous_events = await chain.read_events()
        only_adds = step < 8
        events = NAMED_EVENTS if only_adds else [*NAMED_EVENTS, ANONYMOUS_EVENT]
        for _ in range(random.randint(1, 3)):
            change_source(random, sources, events, only_adds or random.random() < 0.5, other_offset)
        if not only_adds and random.random() < 0.3:
            chain.commit(Rollback(random.randrange(LAST_BLOCK), None, "repair", 0.0))
        definition = build_definition(sources)

        fetched = await chain.apply_definition(definition, max_inline_bytes=1 << 20 if seed % 2 else 0)

        reference = IndexedChain(tmp_path / str(step), definition, logs)
        await reference.apply_definition(definition)
        answers = await chain.read_answers()
        assert answers == await reference.read_answers()
        assert await chain.count_events() == len(answers["events"])
        if only_adds:
            new_matches = {index for index, _ in set(answers["events"]) - set(previous_events)}
            # Only a fetch can tell that a new factory rule announces a contract that is already indexed.
            child_events = {index for name in RULES for index, _ in answers[name]}
            assert len(fetched - child_events) <= len(new_matches)
            # A source may give up its own part for a larger, overlapping part of another source.
            shared_addresses = set(sources["Factory"]["addresses"]) & set(sources["Other"]["addresses"])
            for index in fetched - child_events - new_matches:
                assert shared_addresses and index in dict(answers["Factory"] + answers["Other"])


def list_matches(sources, logs):
    """Return the log indexes of each source, by the matching rule, for sources with named events."""
    rows = [
        (int(block), bytes(address), bytes(topics[0]), bytes(topics[1][12:]), bytes(topics[2][12:]))
        for block, address, topics in zip(logs.block_number, logs.address, logs.topics, strict=True)
    ]
    parents = {parent for source in sources.values() for parent, _ in source.get("factories", [])}

    @cache
    def find_rows(name):
        source = sources[name]
        creations = {}
        for parent, parameter in source.get("factories", []):
            for block, _, topic, child, owner in (rows[index] for index in find_rows(parent)):
                if topic == parse_signature(CREATED).topic0:
                    address = child if parameter == "child" else owner
                    creations[address] = min(block, creations.get(address, block))
        topics = {parse_signature(text).topic0 for text in source["events"] + [CREATED] * (name in parents)}
        return [
            index
            for index, (block, address, topic, *_) in enumerate(rows)
            if topic in topics
            and source["start_block"] <= block <= source.get("end_block", block)
            and (
                source["addresses"] == "*"
                or address in source["addresses"]
                or creations.get(address, 99) <= block
            )
        ]

    return {name: find_rows(name) for name in sources}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
async def test_block_ranges_give_exact_answers_and_report_each_difference(tmp_path, seed):
    random, sources = Random(seed), create_sources()
    sources["Factory"] |= {"start_block": 5, "addresses": CONTRACTS[:3]}
    sources["Other"]["start_block"] = 5
    logs = generate_logs(random)
    chain = IndexedChain(tmp_path / "changed", build_definition(sources), logs)
    await chain.apply_definition(chain.definition)
    for step in range(20):
        previous, previous_answers, edited = chain.definition, await chain.read_answers(), deepcopy(sources)
        for _ in range(random.randint(1, 3)):
            source = random.choice(list(edited.values()))
            match random.randrange(6):
                case 0:
                    change_source(random, edited, NAMED_EVENTS, random.random() < 0.5, 0)
                case 1:
                    source.pop("end_block", None)
                case 2:
                    source["start_block"] = random.choice([0, random.randrange(40)])
                case _:
                    source["end_block"] = random.randint(source["start_block"], LAST_BLOCK + 10)
        try:
            definition, sources = build_definition(edited), edited
        except ConfigError:
            continue

        await chain.apply_definition(definition)

        answers = await chain.read_answers()
        assert {name: [index for index, _ in answers[name]] for name in sources} == list_matches(
            sources, logs
        )
        assert await chain.count_events() == len(answers["events"])
        reference = IndexedChain(tmp_path / str(step), definition, logs)
        await reference.apply_definition(definition)
        assert answers == await reference.read_answers()
        changes = find_config_changes(previous, definition)
        for kind, key in ((RecordKind.EVENTS, "events"), (RecordKind.CHILDREN, "children")):
            for index, *_ in set(map(tuple, answers[key])) ^ set(map(tuple, previous_answers[key])):
                block, addresses = int(logs.block_number[index]), frozenset([bytes(logs.address[index])])
                scope = Scope(block, block, addresses=addresses if key == "events" else None, kind=kind)
                assert find_deepest_change(changes, scope), (step, key, block)


@pytest.mark.parametrize("name", ["Any", "Factory", "Child", "Grandchild"])
async def test_raised_end_block_fetches_only_new_matches_and_a_lowered_one_is_covered(tmp_path, name):
    sources = {key: source | {"start_block": 5} for key, source in create_sources().items() if key != "Other"}
    sources = {name: sources[name]} if name == "Any" else {key: sources[key] for key in list(sources)[1:]}

    def build_with_end(end_block):
        return build_definition(sources | {name: sources[name] | {"end_block": end_block}})

    chain = IndexedChain(tmp_path, build_with_end(30), generate_logs(Random(1)))
    await chain.apply_definition(chain.definition)
    added = await chain.apply_definition(build_with_end(50))
    assert added and min(added) >= 31 * 40

    stored = list(chain.state.match_rules.values())
    rules = chain.state.divide_definition(build_with_end(20))[1]
    assert set(rules) - set(stored)
    assert all(find_copy_origins(rule, stored, stored + rules) for rule in rules)
    rules = chain.state.divide_definition(build_with_end(55))[1]
    assert not any(find_copy_origins(rule, stored, stored + rules) for rule in set(rules) - set(stored))


@pytest.mark.parametrize(
    ("name", "change"),
    [
        ("Factory", {"addresses": CONTRACTS[:3]}),
        ("Factory", {"events": ["Ping()", "Pong()"]}),
        ("Factory", {"start_block": 10}),
        ("Factory", {"addresses": CONTRACTS[:3], "events": ["Ping()", "Pong()"], "start_block": 10}),
        ("Child", {"events": ["Ping()", "Pong()"]}),
    ],
)
async def test_addition_fetches_exactly_the_difference_and_undoing_it_fetches_nothing(tmp_path, name, change):
    sources = {key: source for key, source in create_sources().items() if key in ("Factory", name)}
    original = build_definition(sources)
    extended = build_definition({**sources, name: sources[name] | change})
    chain = IndexedChain(tmp_path, original, generate_logs(Random(1)))
    stored = await chain.apply_definition(original)

    added = await chain.apply_definition(extended)

    assert added and added == dict(await chain.read_events()).keys() - stored
    assert await chain.apply_definition(original) == set()
    assert dict(await chain.read_events()).keys() == stored
    assert await chain.apply_definition(extended) == set()


async def test_removing_an_event_of_a_divided_factory_keeps_its_children(tmp_path):
    sources = {name: create_sources()[name] for name in ("Factory", "Child")}
    chain = IndexedChain(tmp_path, build_definition(sources), generate_logs(Random(1)))
    for change in ({}, {"addresses": CONTRACTS[:2]}, {"events": [CREATED]}):
        sources["Factory"] |= change
        fetched = await chain.apply_definition(build_definition(sources))

    assert fetched == dict(await chain.read_events(sources=["Factory"])).keys()


async def test_counting_reads_only_shared_logs_and_only_once(tmp_path):
    source = {"events": ["Ping()"], "addresses": CONTRACTS[:9], "start_block": 0}
    sources = {"First": source}
    chain = IndexedChain(tmp_path, build_definition(sources), generate_logs(Random(1)))
    await chain.apply_definition(chain.definition)

    async def count_reads():
        chain.state = ChainState.decode_checkpoint(chain.state.sequence, chain.state.encode_checkpoint())
        with patch.object(chain.blobs, "read_logs", wraps=chain.blobs.read_logs) as read_logs:
            event_count = await chain.count_events()
        assert event_count == len(await chain.read_events())
        return read_logs.call_count

    sources["Disjoint"] = source | {"addresses": CONTRACTS[9:12]}
    await chain.apply_definition(build_definition(sources), max_inline_bytes=0)
    assert await count_reads() == 0
    sources["Overlapping"] = source | {"addresses": CONTRACTS[8:10]}
    await chain.apply_definition(build_definition(sources), max_inline_bytes=0)
    assert [await count_reads(), await count_reads()] == [3, 0]


@pytest.mark.slow
async def test_more_additions_than_mask_bits_never_fetch_the_largest_part_again(tmp_path):
    source = {"events": ["Ping()"], "addresses": CONTRACTS[:10], "start_block": 0}
    logs = generate_logs(Random(1))
    chain = IndexedChain(tmp_path, build_definition({"Token": source}), logs)
    largest_part = await chain.apply_definition(chain.definition)
    for count in range(11, len(CONTRACTS) + 1):
        definition = build_definition({"Token": source | {"addresses": CONTRACTS[:count]}})
        assert largest_part.isdisjoint(await chain.apply_definition(definition))

    assert len(chain.state.definition.sources) == MAX_SOURCES_PER_CHAIN
    is_ping = logs.topics[:, 0].view("V32").ravel() == np.void(parse_signature("Ping()").topic0)
    assert await chain.read_events() == [(index, 1) for index in logs.log_index[is_ping].tolist()]
