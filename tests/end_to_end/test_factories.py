"""Factory rules on scripted chains. Each log of a case states the source that it must be returned under."""

from dataclasses import dataclass, field

import pytest

from tests.harness.reference_decoder import POSITION_KEYS, get_log_position, select_keys
from tests.harness.scripted_chain import build_address, build_log

FACTORY, OTHER_FACTORY, UNRELATED = map(build_address, ("factory", "other factory", "unrelated"))
FIRST, SECOND, THIRD = map(build_address, ("first child", "second child", "third child"))

CREATED = "event Created(address child)"
PING = "event Ping(uint256 value)"


def build_creation(parent, child):
    return build_log(parent, "Created(address)", types=["address"], values=[child])


def build_ping(address):
    return build_log(address, "Ping(uint256)", types=["uint256"], values=[7])


@dataclass
class Case:
    logs: list
    """(block number, log, expected source or None), in chain order."""
    children: list
    """(source, address, creation block), in order of creation."""
    factory_events: list = field(default_factory=lambda: [CREATED])
    rules: dict = field(default_factory=lambda: {"Child": [("Factory", "Created", "child")]})
    """For each child source, its (parent source, event, parameter) rules."""
    child_events: dict = field(default_factory=dict)
    """The events of the child sources that declare more than `PING`."""
    start_block: int = 0
    end_block: int | None = None
    head_block: int = 60

    def format_config(self, name, chain):
        """TOML for a chain `name`, whose sources have `name` as their prefix."""
        lines = [chain.format_config(name), "chunk_size = 10"]
        lines += [f"end_block = {self.end_block}"] if self.end_block else []
        lines += [f"[sources.{name}_Factory]", f"events = {self.factory_events!r}"]
        lines += [f'chains.{name} = {{ addresses = ["{FACTORY}"], start_block = {self.start_block} }}']
        for source, rules in self.rules.items():
            tables = ", ".join(
                f'{{ source = "{name}_{parent}", event = "{event}", parameter = {parameter!r} }}'
                for parent, event, parameter in rules
            )
            lines += [f"[sources.{name}_{source}]", f"events = {self.child_events.get(source, [PING])!r}"]
            lines += [f"factories = [{tables}]"]
        return "\n".join(lines) + "\n"


def build_single_creation_case(declaration, parameter, creation_log, children=(FIRST,)):
    """`creation_log` announces `children` in block 15, and mentions UNRELATED in another position."""
    return Case(
        factory_events=[declaration],
        rules={"Child": [("Factory", "Created", parameter)]},
        logs=[
            (14, build_ping(FIRST), None),
            (15, build_ping(FIRST), "Child"),
            (15, creation_log, "Factory"),
            (16, build_ping(UNRELATED), None),
            *((41, build_ping(child), "Child") for child in children),
        ],
        children=[("Child", child, 15) for child in children],
    )


CASES = {
    "address_in_topic": build_single_creation_case(
        "event Created(address indexed owner, address indexed child)",
        "child",
        build_log(FACTORY, "Created(address,address)", [UNRELATED, FIRST]),
    ),
    "address_in_data_after_a_string": build_single_creation_case(
        "event Created(address indexed owner, string name, address child)",
        "child",
        build_log(
            FACTORY,
            "Created(address,string,address)",
            [UNRELATED],
            types=["string", "address"],
            values=["a", FIRST],
        ),
    ),
    "unnamed_address_by_position": build_single_creation_case(
        "event Created(address, address)",
        1,
        build_log(FACTORY, "Created(address,address)", types=["address"] * 2, values=[UNRELATED, FIRST]),
    ),
    "address_in_dynamic_tuple": build_single_creation_case(
        "event Created(uint256 id, (string name, address owner, address pool) market)",
        "market.pool",
        build_log(
            FACTORY,
            "Created(uint256,(string,address,address))",
            types=["uint256", "(string,address,address)"],
            values=[1, ("a", UNRELATED, FIRST)],
        ),
    ),
    "addresses_in_array": build_single_creation_case(
        "event Created(address owner, address[] pools)",
        "pools",
        build_log(
            FACTORY,
            "Created(address,address[])",
            types=["address", "address[]"],
            values=[UNRELATED, [FIRST, SECOND, THIRD]],
        ),
        children=(FIRST, SECOND, THIRD),
    ),
    "two_creation_events_for_one_source": Case(
        factory_events=[CREATED, "event Cloned(address indexed original, address indexed clone)"],
        rules={"Child": [("Factory", "Created", "child"), ("Factory", "Cloned", "clone")]},
        logs=[
            (3, build_creation(FACTORY, FIRST), "Factory"),
            (20, build_ping(SECOND), None),
            (21, build_log(FACTORY, "Cloned(address,address)", [UNRELATED, SECOND]), "Factory"),
            (50, build_ping(FIRST), "Child"),
            (50, build_ping(UNRELATED), None),
            (50, build_ping(SECOND), "Child"),
        ],
        children=[("Child", FIRST, 3), ("Child", SECOND, 21)],
    ),
    "one_event_feeds_two_sources": Case(
        factory_events=["event Created(address indexed pool, address indexed gauge)"],
        rules={"Pool": [("Factory", "Created", "pool")], "Gauge": [("Factory", "Created", "gauge")]},
        logs=[
            (5, build_log(FACTORY, "Created(address,address)", [FIRST, SECOND]), "Factory"),
            (6, build_log(FACTORY, "Created(address,address)", [THIRD, THIRD]), "Factory"),
            (30, build_ping(SECOND), "Gauge"),
            (30, build_ping(FIRST), "Pool"),
            (31, build_ping(THIRD), "Pool"),
        ],
        children=[("Pool", FIRST, 5), ("Gauge", SECOND, 5), ("Pool", THIRD, 6), ("Gauge", THIRD, 6)],
    ),
    "child_announced_twice": Case(
        logs=[
            (5, build_creation(FACTORY, FIRST), "Factory"),
            (20, build_ping(FIRST), "Child"),
            (45, build_creation(FACTORY, FIRST), "Factory"),
            (45, build_ping(FIRST), "Child"),
        ],
        children=[("Child", FIRST, 5)],
    ),
    "grandchild_created_in_the_block_of_its_parent": Case(
        rules={"Child": [("Factory", "Created", "child")], "Grandchild": [("Child", "Created", "child")]},
        child_events={"Child": [CREATED]},
        logs=[
            (9, build_creation(FIRST, THIRD), None),
            (10, build_ping(SECOND), "Grandchild"),
            (10, build_creation(FIRST, SECOND), "Child"),
            (10, build_creation(FACTORY, FIRST), "Factory"),
            (55, build_ping(THIRD), None),
            (55, build_ping(FIRST), None),
            (55, build_ping(SECOND), "Grandchild"),
        ],
        children=[("Grandchild", SECOND, 10), ("Child", FIRST, 10)],
    ),
    "factory_without_children": Case(
        logs=[
            (5, build_creation(OTHER_FACTORY, FIRST), None),
            (6, build_ping(FIRST), None),
            (7, build_ping(FACTORY), None),
        ],
        children=[],
    ),
    "ten_blocks_from_block_zero": Case(
        head_block=9,
        logs=[
            (0, build_creation(FACTORY, FIRST), "Factory"),
            (0, build_ping(FIRST), "Child"),
            (9, build_ping(FIRST), "Child"),
        ],
        children=[("Child", FIRST, 0)],
    ),
    "start_block_equal_to_end_block": Case(
        start_block=25,
        end_block=25,
        logs=[
            (24, build_creation(FACTORY, FIRST), None),
            (25, build_ping(FIRST), None),
            (25, build_ping(SECOND), "Child"),
            (25, build_creation(FACTORY, SECOND), "Factory"),
            (26, build_ping(SECOND), None),
        ],
        children=[("Child", SECOND, 25)],
    ),
}


def add_logs(chain, logs):
    """Add (block number, log, source) entries and return the events that the API must return."""
    served_logs = [(chain.add_log(block_number, log), source) for block_number, log, source in logs]
    return [{**get_log_position(log), "source": source} for log, source in served_logs if source]


def list_events(client, **parameters):
    """Positions and sources of the events, without the chain's prefix on the source."""
    events = select_keys(client.list_events(**parameters), *POSITION_KEYS, "source")
    return [{**event, "source": event["source"].removeprefix(f"{client.chain}_")} for event in events]


def list_children(client):
    return [
        (child["source"].removeprefix(f"{client.chain}_"), child["address"], child["creation_block"])
        for child in client.list_children()
    ]


@pytest.fixture(scope="module", params=["backfill", "live"])
def indexed_cases(request, module_testbed):
    """One indexer with a chain for each case. Under `live`, the blocks arrive after it has started."""
    is_live = request.param == "live"
    chains = {
        name: module_testbed.start_scripted_chain(
            head_block=0 if is_live else case.head_block, finality_depth=1000 if is_live else 0
        )
        for name, case in CASES.items()
    }
    expected_events = {name: add_logs(chains[name], case.logs) for name, case in CASES.items()}
    config = "".join(case.format_config(name, chains[name]) for name, case in CASES.items())
    indexer = module_testbed.start_indexer(module_testbed.write_config(config))
    for name in CASES:
        indexer.wait_for_status(lambda status: status["head_block"] is not None, "a head", chain=name)
    for name, case in CASES.items():
        chains[name].head_block = case.head_block
    yield indexer, expected_events
    indexer.stop()


@pytest.mark.xdist_group("factory_cases")
@pytest.mark.parametrize("name", CASES)
def test_events_and_children_are_exact(indexed_cases, name):
    indexer, expected_events = indexed_cases
    case = CASES[name]
    last_block = case.end_block or case.head_block

    status = indexer.wait_for_watermark(last_block, timeout=60, chain=name)

    (client,) = indexer.get_clients(name)
    assert list_events(client) == expected_events[name]
    assert list_children(client) == case.children
    assert status["watermark"] == last_block
    assert (status["event_count"], status["child_count"]) == (len(expected_events[name]), len(case.children))
    if case.end_block:
        assert status["state"] == "complete"


@pytest.mark.xdist_group("factory_cases")
def test_log_of_two_sources_is_found_under_each(indexed_cases):
    indexer, _ = indexed_cases
    name = "one_event_feeds_two_sources"
    indexer.wait_for_watermark(CASES[name].head_block, chain=name)

    (client,) = indexer.get_clients(name)
    for source, addresses in (("Pool", [FIRST, THIRD]), ("Gauge", [SECOND, THIRD])):
        assert [event["address"] for event in client.list_events(source=f"{name}_{source}")] == addresses


def start_live_indexer(testbed, chain):
    indexer = testbed.start_indexer(testbed.write_config(Case([], []).format_config("live", chain)))
    wait_for_chain_head(indexer, chain)
    return indexer


def wait_for_chain_head(indexer, chain):
    head_hash = chain.get_block_hash(chain.head_block)
    indexer.wait_for_status(lambda status: status["watermark_hash"] == head_hash, "the chain's head")


def test_child_survives_the_reorg_of_its_second_announcement(testbed):
    """FIRST is announced in a finalized block and SECOND in an unfinalized one, and both again later."""
    chain = testbed.start_scripted_chain(head_block=50, finality_depth=30)
    kept = add_logs(
        chain,
        [(5, build_creation(FACTORY, FIRST), "Factory"), (30, build_creation(FACTORY, SECOND), "Factory")],
    )
    abandoned = add_logs(
        chain, [(45, build_creation(FACTORY, child), "Factory") for child in (FIRST, SECOND, THIRD)]
    )
    indexer = start_live_indexer(testbed, chain)
    assert list_events(indexer.api) == kept + abandoned

    chain.reorganize(ancestor_block=40)
    added = add_logs(
        chain,
        [(51, build_ping(FIRST), "Child"), (51, build_ping(SECOND), "Child"), (51, build_ping(THIRD), None)],
    )
    chain.head_block = 52
    wait_for_chain_head(indexer, chain)

    assert list_events(indexer.api) == kept + added
    assert list_children(indexer.api) == [("Child", FIRST, 5), ("Child", SECOND, 30)]


@pytest.mark.parametrize("downtime_block_count", [3, 5000])
def test_children_created_while_live_are_indexed_after_a_restart(testbed, downtime_block_count):
    """After a long downtime the missed blocks are finalized, so workers need the follower's children."""
    chain = testbed.start_scripted_chain(head_block=20, finality_depth=10)
    indexer = start_live_indexer(testbed, chain)
    expected = add_logs(
        chain,
        [(21, build_creation(FACTORY, FIRST), "Factory"), (39, build_creation(FACTORY, SECOND), "Factory")],
    )
    chain.head_block = 40
    wait_for_chain_head(indexer, chain)

    indexer.kill()
    expected += add_logs(
        chain,
        [(42, build_ping(FIRST), "Child"), (42, build_ping(SECOND), "Child"), (42, build_ping(THIRD), None)],
    )
    chain.head_block += downtime_block_count
    indexer.start()
    wait_for_chain_head(indexer, chain)
    expected += add_logs(chain, [(chain.head_block + 1, build_ping(SECOND), "Child")])
    chain.head_block += 1
    wait_for_chain_head(indexer, chain)

    assert list_events(indexer.api) == expected
    assert list_children(indexer.api) == [("Child", FIRST, 21), ("Child", SECOND, 39)]


@pytest.mark.parametrize("block", [5, 45], ids=["backfill", "head"])
def test_a_malformed_log_stalls_only_if_it_is_from_a_child(testbed, block):
    chain = testbed.start_scripted_chain(head_block=50, finality_depth=30)
    chain.add_log(block, build_ping(UNRELATED) | {"data": "0xabc"})
    child_log = chain.add_log(block, build_ping(FIRST) | {"data": "0xabc"})
    chain.add_log(block, build_creation(FACTORY, FIRST))
    indexer = testbed.start_indexer(testbed.write_config(Case([], []).format_config("live", chain)))

    reason = f"a log of block {block} from {FIRST} has no valid data"
    status = indexer.wait_for_status(lambda status: reason in (status["stall_reason"] or ""), reason)
    assert (status["watermark"] or 0) < block

    child_log["data"] = build_ping(FIRST)["data"]
    wait_for_chain_head(indexer, chain)
    assert [event["address"] for event in indexer.api.list_events()] == [FIRST, FACTORY]
