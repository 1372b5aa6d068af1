"""Rows that were fetched again reach every consumer, whichever config versions came in between."""

import json
import time

import pytest

from chainfill.testbed.http import HttpError, open_response, request_json
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_repair import run_repair
from tests.harness.configs import FETCHED_LEVEL
from tests.harness.copies import PollingCopy, TableCopy
from tests.harness.scripted_chain import build_address, build_log

HEAD_BLOCK = 300
FACTORY, OTHER_FACTORY, CHILD, OTHER_CHILD, ORACLE, *TOKENS = map(build_address, range(8))


def format_source(name, addresses, events=("Ping(uint8 value)",), start_block=0):
    deployment = f"addresses = {json.dumps(addresses)}, start_block = {start_block}"
    return f"[sources.{name}]\nevents = {json.dumps(events)}\nchains.main = {{ {deployment} }}\n"


def format_factories(late_factories, parameter="child"):
    events = ["Created(address indexed child, address indexed owner)"]
    rules = ", ".join(
        f'{{ source = "{name}", event = "Created", parameter = "{parameter}" }}' for name in ("Early", "Late")
    )
    return (
        format_source("Early", [FACTORY], events)
        + format_source("Late", late_factories, events, start_block=100)
        + f'[sources.Child]\nevents = ["Ping(uint8 value)"]\nfactories = [{rules}]\n'
    )


def build_ping(address, value=0, name="Ping"):
    return build_log(address, f"{name}(uint8)", types=["uint8"], values=[value])


def build_creation(factory, child, owner=ORACLE):
    return build_log(factory, "Created(address,address)", [child, owner])


@pytest.fixture
def chain(testbed):
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=10)
    for block_number in range(20, HEAD_BLOCK - 20, 20):
        for address in (ORACLE, *TOKENS):
            chain.add_log(block_number, build_ping(address))
    return chain


@pytest.fixture
def apply_sources(testbed, chain):
    """Starts the indexer with the first sources, applies later ones, and returns the indexer."""
    indexers = []

    def apply_sources(sources, chain_settings=""):
        config = chain.format_config("main") + chain_settings + format_source("Oracle", [ORACLE]) + sources
        if indexers:
            apply_config(testbed, indexers[0], config, "--wait")
        else:
            indexers.append(testbed.start_indexer(testbed.write_config(config)))
        indexers[0].wait_for_head()
        return indexers[0]

    return apply_sources


def repair_block(indexer, block_number):
    result = run_repair(indexer, "main", block_number, block_number)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("difference", ["added_log", "other_data", "none"])
def test_apply_that_fetches_unaffected_blocks_again(chain, apply_sources, difference):
    chain.add_log(10, build_creation(FACTORY, CHILD))
    for block_number in (30, 50, 70):
        chain.add_log(block_number, build_ping(CHILD))
    api = apply_sources(format_factories([OTHER_FACTORY, TOKENS[0]])).api
    copies = [PollingCopy(api), PollingCopy(api, source="Child"), TableCopy(api)]
    if difference == "other_data":
        chain.remove_logs(50)
    if difference != "none":
        chain.add_log(50, build_ping(CHILD, 1))

    apply_sources(format_factories([OTHER_FACTORY]))

    for copy in copies:
        copy.assert_exact()
    assert copies[1].rollbacks == ([] if difference == "none" else [49])


def test_source_that_returns_after_a_repair(chain, apply_sources):
    sources = format_source("Token", TOKENS)
    indexer = apply_sources(sources)
    api = indexer.api
    copies = [PollingCopy(api), PollingCopy(api, source="Token"), TableCopy(api)]
    unaffected = [PollingCopy(api, source="Oracle"), PollingCopy(api, address=ORACLE)]
    apply_sources("")
    chain.add_log(51, build_ping(TOKENS[0]))
    repair_block(indexer, 51)

    apply_sources(sources)

    for copy in copies + unaffected:
        copy.assert_exact()
    assert 51 in [row["block_number"] for row in copies[1].rows]
    assert [copy.rollbacks for copy in unaffected] == [[], []]


@pytest.mark.parametrize("last_tokens", [TOKENS[:1], TOKENS], ids=["third_config", "first_config"])
def test_repair_between_two_applies(chain, apply_sources, last_tokens):
    indexer = apply_sources(format_source("Token", TOKENS))
    api, status = indexer.api, indexer.api.get_status()
    copies = [PollingCopy(api, source="Token", address=TOKENS[0]), TableCopy(api)]
    apply_sources(format_source("Token", TOKENS[:2]))
    chain.add_log(51, build_ping(TOKENS[0]))
    repair_block(indexer, 51)

    apply_sources(format_source("Token", last_tokens))

    for copy in copies:
        copy.assert_exact()
    assert 51 in [row["block_number"] for row in copies[0].rows]
    with pytest.raises(HttpError, match="HTTP 409"):
        api.get(
            "events", source="Token", address=TOKENS[0], branch_epoch=status["branch_epoch"], anchor_block=60
        )


def test_copied_rows_are_not_loaded_again(chain, apply_sources):
    chain.add_log(30, build_ping(TOKENS[0], name="Pong"))
    sources = format_source("Token", TOKENS, ["Ping(uint8 value)", "Pong(uint8 value)"])
    api = apply_sources(sources).api
    polling_copy, table_copy = PollingCopy(api, source="Token", event="Ping"), TableCopy(api)

    apply_sources(format_source("Token", TOKENS))

    polling_copy.assert_exact()
    table_copy.assert_exact()
    assert polling_copy.rollbacks == []
    assert all(first_block > HEAD_BLOCK - 20 for first_block, _ in table_copy.changed_blocks["Ping"])


def test_stream_learns_of_repairs_after_its_config_is_divided_differently(chain, apply_sources):
    indexer = apply_sources(format_source("Token", TOKENS))
    filters = {"source": "Token", "address": TOKENS[0], "from_block": 0}
    with open_response(f"{indexer.api.chain_url}/stream", filters) as stream:
        apply_sources(format_source("Token", TOKENS[:1]))
        repair_block(indexer, 1)  # Discards the rows of the first config.
        apply_sources(format_source("Token", TOKENS))
        chain.add_log(51, build_ping(TOKENS[0]))

        repair_block(indexer, 51)

        deadline = time.monotonic() + 30
        while b'"block_number":51,' not in stream.readline():
            assert time.monotonic() < deadline


def test_children_cursors_follow_the_first_creation_and_the_parameter(chain, apply_sources):
    for block_number, factory, child in [(110, TOKENS[0], CHILD), (120, OTHER_FACTORY, CHILD)]:
        chain.add_log(block_number, build_creation(factory, child))
    chain.add_log(130, build_creation(OTHER_FACTORY, OTHER_CHILD))
    api = apply_sources(format_factories([OTHER_FACTORY, TOKENS[0]])).api
    copies = [
        PollingCopy(api, "children", **item) for item in ({"parent": OTHER_FACTORY}, {"from_block": 115})
    ]

    for parameter, expected_blocks in [("child", [120, 130]), ("owner", [120])]:
        apply_sources(format_factories([OTHER_FACTORY], parameter))
        for copy in copies:
            copy.assert_exact()
            assert [row["creation_block"] for row in copy.rows] == expected_blocks


def test_pages_of_children_continue_within_a_log_after_sources_move(chain, apply_sources):
    pools = [build_address(f"pool {index}") for index in range(3)]
    chain.add_log(10, build_log(FACTORY, "Created(address[])", types=["address[]"], values=[pools]))
    factory, token = (
        format_source("Factory", [FACTORY], ["Created(address[] pools)"]),
        format_source("Token", TOKENS),
    )
    rule = '{ source = "Factory", event = "Created", parameter = "pools" }'
    first, second = (
        f'[sources.{name}]\nevents = ["Ping(uint8 value)"]\nfactories = [{rule}]\n' for name in "AB"
    )
    api = apply_sources(factory + first + second).api

    for sources in (token + factory + first + second, factory + first + second, factory + second + first):
        expected, page = api.list_children(timeout=20), api.get("children", limit=2)
        apply_sources(sources)
        assert (
            page["children"] + api.get("children", cursor=page["next_cursor"], timeout=20)["children"]
            == expected
        )


def test_replaced_address_fetches_only_its_own_logs(chain, apply_sources):
    api = apply_sources(format_source("Token", TOKENS[:2]), FETCHED_LEVEL).api
    copy = PollingCopy(api, address=TOKENS[0])
    chain.add_log(51, build_ping(TOKENS[0]))  # Only a second fetch would find it.

    apply_sources(format_source("Token", [TOKENS[0], TOKENS[2]]), FETCHED_LEVEL)

    copy.assert_exact()
    assert copy.rollbacks == []
    events = api.list_events(source="Token", timeout=20)
    expected = [(row["block_number"], address) for row in copy.rows for address in (TOKENS[0], TOKENS[2])]
    assert [(event["block_number"], event["address"]) for event in events] == expected


@pytest.mark.parametrize(("command", "error_seconds"), [("repair", 1), ("repair", 0), ("apply", 1)])
def test_rows_that_are_fetched_again_without_their_timestamps(chain, apply_sources, command, error_seconds):
    chain.add_log(10, build_creation(FACTORY, CHILD))
    log = chain.add_log(50, build_ping(CHILD))
    log["blockTimestamp"] = hex(chain.get_timestamp(50) + error_seconds)
    indexer = apply_sources(format_factories([OTHER_FACTORY, TOKENS[0]]))
    copy = PollingCopy(indexer.api, source="Child")
    del log["blockTimestamp"]

    if command == "repair":
        repair_block(indexer, 50)
    else:
        apply_sources(format_factories([OTHER_FACTORY]))

    copy.assert_exact()
    assert copy.rows[0]["block_timestamp"] == chain.get_timestamp(50)
    assert copy.rollbacks == [49] * error_seconds


@pytest.mark.parametrize(("command", "is_removed"), [("repair", True), ("repair", False), ("apply", True)])
def test_null_timestamp_differs_from_a_value(chain, apply_sources, command, is_removed):
    def set_timestamp(has_timestamp):
        log["blockTimestamp"] = hex(chain.get_timestamp(50))
        if not has_timestamp:
            del log["blockTimestamp"]

    chain.add_log(10, build_creation(FACTORY, CHILD))
    log, chain_settings = chain.add_log(50, build_ping(CHILD)), "block_timestamps = false\n"
    set_timestamp(is_removed)
    indexer = apply_sources(format_factories([OTHER_FACTORY, TOKENS[0]]), chain_settings)
    copy = PollingCopy(indexer.api, source="Child")
    set_timestamp(not is_removed)

    if command == "repair":
        repair_block(indexer, 50)
    else:
        apply_sources(format_factories([OTHER_FACTORY]), chain_settings)

    copy.assert_exact()
    assert (copy.rows[0]["block_timestamp"] is None) == is_removed
    assert copy.rollbacks == [49]


def list_served_timestamps(api, source_names):
    """Return the timestamp of the one log of block 50, as each kind of read gives it."""
    blocks = {"from_block": 50, "to_block": 50}
    filters = [{}, *({"source": name} for name in source_names)]
    events = [event for item in filters for event in api.list_events(timeout=30, **blocks, **item)]
    events += [event for item in filters for event in api.stream_events(**blocks, **item)]
    timestamps = [event["block_timestamp"] for event in events]
    for table in ("events", *(f"{name}_Ping" for name in source_names)):
        query = f"SELECT epoch(block_timestamp) FROM main.{table} WHERE block_number = 50"
        timestamps += request_json(f"{api.url}/v1/sql", body={"query": query})["rows"][0]
    assert len(timestamps) == 3 * len(filters)
    return set(timestamps)


@pytest.mark.parametrize("is_first_timed", [True, False])
def test_log_of_two_sources_has_one_timestamp_under_every_filter(chain, apply_sources, is_first_timed):
    def set_timestamp(has_timestamp):
        log["blockTimestamp"] = hex(chain.get_timestamp(50))
        if not has_timestamp:
            del log["blockTimestamp"]

    log, chain_settings = chain.add_log(50, build_ping(CHILD)), "block_timestamps = false\n"
    set_timestamp(is_first_timed)
    api = apply_sources(sources := format_source("First", [CHILD]), chain_settings).api
    copies = [PollingCopy(api, source="First"), PollingCopy(api), TableCopy(api)]
    set_timestamp(not is_first_timed)

    apply_sources(sources + format_source("Second", "*"), chain_settings)

    assert list_served_timestamps(api, ["First", "Second"]) == {chain.get_timestamp(50)}
    for copy in copies:
        copy.assert_exact()
    assert copies[0].rollbacks == ([] if is_first_timed else [49])

    apply_sources(sources, chain_settings)

    assert list_served_timestamps(api, ["First"]) == {chain.get_timestamp(50) if is_first_timed else None}
    for copy in copies:
        copy.assert_exact()


def test_repair_of_one_copy_changes_the_timestamp_for_both_sources(chain, apply_sources):
    log, chain_settings = chain.add_log(50, build_ping(CHILD)), "block_timestamps = false\n"
    apply_sources(sources := format_source("First", [CHILD]), chain_settings)
    del log["blockTimestamp"]
    indexer = apply_sources(sources + format_source("Second", "*"), chain_settings)
    copy = PollingCopy(indexer.api, source="Second")

    repair_block(indexer, 50)

    copy.assert_exact()
    assert list_served_timestamps(indexer.api, ["First", "Second"]) == {None}


@pytest.mark.parametrize("is_event_timed", [True, False])
def test_child_has_the_timestamp_of_its_creation_event(chain, apply_sources, is_event_timed):
    log, chain_settings = chain.add_log(10, build_creation(FACTORY, CHILD)), "block_timestamps = false\n"
    timestamp = log.pop("blockTimestamp")
    log |= {"blockTimestamp": timestamp} if is_event_timed else {}
    sources = format_factories([OTHER_FACTORY])
    apply_sources(sources.partition("[sources.Child]")[0], chain_settings)
    if log.pop("blockTimestamp", None) is None:
        log["blockTimestamp"] = timestamp

    api = apply_sources(sources, chain_settings).api

    [event], [child] = api.list_events(source="Early", timeout=30), api.list_children()
    assert (
        child["block_timestamp"]
        == event["block_timestamp"]
        == (int(timestamp, 16) if is_event_timed else None)
    )


def test_cursor_of_children_is_rolled_back_if_only_a_timestamp_changes(chain, apply_sources):
    log, chain_settings = chain.add_log(10, build_creation(FACTORY, CHILD)), "block_timestamps = false\n"
    timestamp = log.pop("blockTimestamp")
    api = apply_sources(sources := format_factories([OTHER_FACTORY]), chain_settings).api
    copy = PollingCopy(api, "children")
    log["blockTimestamp"] = timestamp
    added_source = format_source("Any", "*", ["Created(address indexed child, address indexed owner)"])

    for text, expected in (sources + added_source, int(timestamp, 16)), (sources, None):
        apply_sources(text, chain_settings)
        copy.assert_exact()
        assert [row["block_timestamp"] for row in copy.rows] == [expected]
    assert copy.rollbacks == [9, 9]


def test_added_address_voids_a_table_only_from_its_first_event(chain, apply_sources):
    chain.add_log(250, build_ping(CHILD))
    copy = TableCopy(apply_sources(format_source("Token", TOKENS)).api)

    apply_sources(format_source("Token", [*TOKENS, CHILD]))

    copy.assert_exact()
    assert copy.changed_blocks["Ping"] == [(250, None)]
