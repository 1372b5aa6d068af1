"""An upgraded proxy is two sources over one address, each with its own ABI in its own blocks."""

import json
import subprocess
from pathlib import Path

import numpy as np
import pytest

from chainfill.ingest.source_filters import build_source_filters
from chainfill.ingest.sources.get_logs.plans import _list_contracts_once
from chainfill.model.config import parse_config
from chainfill.model.matching import ChildSet, Matcher
from chainfill.testbed.http import open_response, request_json
from chainfill.testbed.postgres import PostgresServer
from chainfill.testbed.processes import CHAINFILL_COMMAND
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_consumers import Consumer
from tests.harness.scripted_chain import build_address, build_log
from tests.sinks.postgres_copy import PostgresCopy

PROXY, FACTORY, EARLY_CHILD, LATE_CHILD, USER, TOKEN = map(build_address, range(6))
V1, V2 = "Deposit(address indexed user, address token)", "Deposit(address user, address indexed token)"
[DEPOSIT_TOPIC] = build_log(PROXY, "Deposit(address,address)")["topics"]
UPGRADE_BLOCK, HEAD_BLOCK = 200, 600


def add_deposit(chain, block, is_upgraded, address=PROXY):
    indexed, value = (TOKEN, USER) if is_upgraded else (USER, TOKEN)
    chain.add_log(
        block, build_log(address, "Deposit(address,address)", [indexed], types=["address"], values=[value])
    )


def format_source(name, event, deployment, parent=None):
    rule = f'factories = [{{ source = "{parent}", event = "Created", parameter = "child" }}]\n'
    return f'[sources.{name}]\nevents = ["{event}"]\n{rule * bool(parent)}chains.main = {{ {deployment} }}\n'


def format_proxy(name, event, blocks):
    return format_source(name, event, f'addresses = "{PROXY}", {blocks}')


def read_sql(indexer, query):
    return request_json(f"{indexer.api.url}/v1/sql", body={"query": query})["rows"]


def call_rpc(indexer, method, parameter):
    call = {"jsonrpc": "2.0", "id": 1, "method": method, "params": [parameter]}
    return request_json(f"{indexer.api.chain_url}/rpc", body=call)


def get_logs(indexer, first_block, last_block):
    blocks = {"fromBlock": hex(first_block), "toBlock": hex(last_block)}
    return call_rpc(indexer, "eth_getLogs", {"address": PROXY, "topics": [DEPOSIT_TOPIC], **blocks})


def read_stream(indexer, last_block):
    events = []
    with open_response(f"{indexer.api.chain_url}/stream", {"from_block": 0}) as response:
        for line in response:
            if line.startswith(b"data: ") and "events" in (message := json.loads(line[6:])):
                events += message["events"]
                if message["to_block"] >= last_block:
                    return events
    raise AssertionError("the stream has ended")


@pytest.mark.parametrize("is_child", [False, True])
@pytest.mark.parametrize("first_head_block", [HEAD_BLOCK, UPGRADE_BLOCK - 5], ids=["backfill", "head"])
def test_every_reader_decodes_an_upgraded_proxy(testbed, is_child, first_head_block):
    chain = testbed.start_scripted_chain(head_block=first_head_block, finality_depth=10)
    blocks = [20, 190, 199, 200, 201, 202, 209, 500]
    for block in blocks:
        add_deposit(chain, block, block > UPGRADE_BLOCK)
    ranges = {"V1": (V1, f"end_block = {UPGRADE_BLOCK}"), "V2": (V2, f"start_block = {UPGRADE_BLOCK + 1}")}
    config = chain.format_config("main")
    for name, (event, deployment) in ranges.items():
        config += (
            format_source(name, event, deployment, "Factory")
            if is_child
            else format_proxy(name, event, deployment)
        )
    if is_child:
        chain.add_log(10, build_log(FACTORY, "Created(address)", [PROXY]))
        config += format_source("Factory", "Created(address indexed child)", f'addresses = "{FACTORY}"')
    indexer = testbed.start_indexer(testbed.write_config(config))
    for head_block in (first_head_block, 200, 203, 210, HEAD_BLOCK):
        chain.head_block = max(chain.head_block, head_block)
        status = indexer.wait_for_watermark(chain.head_block)

    expected = [("V1" if block <= UPGRADE_BLOCK else "V2", block, USER, TOKEN) for block in blocks]
    for events in (indexer.api.list_events(), indexer.api.stream_events(), read_stream(indexer, HEAD_BLOCK)):
        deposits = [item for item in events if item["source"] != "Factory"]
        assert [
            (e["source"], e["block_number"], e["args"]["user"], e["args"]["token"]) for e in deposits
        ] == expected
    assert [item["block_number"] for item in indexer.api.list_events(**{"args.user": USER})] == blocks
    assert indexer.api.list_events(**{"args.user": TOKEN}) == []
    query = " UNION ALL ".join(
        f"""SELECT '{name}', block_number, "user", token FROM {name}_Deposit""" for name in ranges
    )
    assert list(map(tuple, read_sql(indexer, f"{query} ORDER BY 2"))) == expected
    assert [int(log["blockNumber"], 16) for log in get_logs(indexer, 10, HEAD_BLOCK)["result"]] == blocks
    assert [item["end_block"] for item in indexer.api.get("sources")["sources"]][:2] == [UPGRADE_BLOCK, None]
    command = [*CHAINFILL_COMMAND, "verify", indexer.config_path, "--url", indexer.api.url]
    assert " 0 differences" in subprocess.run(command, capture_output=True, text=True, timeout=120).stdout
    if not is_child and first_head_block == HEAD_BLOCK:
        with PostgresServer(testbed.directory) as server:
            copy = PostgresCopy(server, testbed.directory)
            testbed.call_on_exit(copy.start_sink(indexer.api.url).kill)
            copy.wait_for_status(status)
            tables = copy.read_snapshot("main")[1]
        rows = [(name, row) for name in ranges for row in tables[f"{name.lower()}_deposit"][1]]
        assert [(name, row["block_number"], row["user"], row["token"]) for name, row in rows] == expected


def test_filter_has_the_children_that_only_the_later_of_two_sources_has():
    sources = format_source("Factory", "Created(address indexed child)", f'addresses = "{FACTORY}"')
    sources += format_source("V1", V1, "end_block = 200", "Factory")
    sources += format_source("V2", V2, "start_block = 201", "Factory")
    config = parse_config('[chains.main]\nchain_id = 1\nrpc_urls = "http://a.invalid"\n' + sources, Path())
    definition = config.chains["main"].definition
    child_sets = {source.fingerprint: ChildSet() for source in definition.sources[1:]}
    for count, child_set in enumerate(child_sets.values(), 1):
        child_set.add(np.arange(20 * count, dtype=np.uint8).reshape(-1, 20), np.array([10, 300][:count]))

    source_filters = build_source_filters(Matcher(definition, child_sets), 0b110, 0, HEAD_BLOCK, False)

    assert _list_contracts_once(source_filters)[1].address_count == 2


def test_block_of_the_upgrade_is_in_both_tables(testbed):
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=10)
    for is_upgraded in (False, False, True):
        add_deposit(chain, UPGRADE_BLOCK, is_upgraded)
    config = format_proxy("V1", V1, "end_block = 200") + format_proxy("V2", V2, "start_block = 200")
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + config))
    indexer.wait_for_watermark(HEAD_BLOCK)

    query = """SELECT log_index, "user", token FROM V1_Deposit WHERE block_number < 200 OR log_index < 2
        UNION ALL
        SELECT log_index, "user", token FROM V2_Deposit WHERE block_number > 200 OR log_index >= 2"""
    assert read_sql(indexer, f"{query} ORDER BY 1") == [[index, USER, TOKEN] for index in range(3)]
    assert indexer.api.list_events(source="V2")[2]["args"] == {"user": USER, "token": TOKEN}
    assert len(indexer.api.list_events()) == 3


def test_rpc_refuses_blocks_that_no_source_covers(testbed):
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=10)
    for block in (200, 250, 300, 450):
        add_deposit(chain, block, False)
    config = format_proxy("V1", V1, "end_block = 200") + format_proxy(
        "V2", V2, "start_block = 300, end_block = 400"
    )
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + config))
    indexer.wait_for_watermark(HEAD_BLOCK)
    chain.head_block += 5
    indexer.wait_for_watermark(HEAD_BLOCK + 5)

    for blocks in ((0, 200), (300, 400)):
        assert len(get_logs(indexer, *blocks)["result"]) == 1
    for blocks in ((0, 201), (0, 400), (250, 250), (300, 401), (450, 450)):
        assert get_logs(indexer, *blocks)["error"]["data"]["code"] == "uncovered_filter"

    log_filter = {"address": PROXY, "topics": [DEPOSIT_TOPIC], "fromBlock": "0x0"}
    filter_id = call_rpc(indexer, "eth_newFilter", log_filter)["result"]
    replies = [call_rpc(indexer, "eth_getFilterChanges", filter_id) for _ in range(2)]
    assert [log["blockNumber"] for log in replies[0].get("result", ())] in ([], [hex(200)])
    assert "filter not found" in replies[1]["error"]["message"]


@pytest.mark.parametrize("name", ["Factory", "Child"])
def test_apply_moves_an_end_block_without_fetching_stored_events(testbed, name):
    chain = testbed.start_scripted_chain(head_block=HEAD_BLOCK, finality_depth=10)
    creations = {10: EARLY_CHILD, 305: LATE_CHILD}
    deposits = dict.fromkeys(range(20, 590, 10), EARLY_CHILD) | dict.fromkeys(range(313, 590, 10), LATE_CHILD)
    for block, child in creations.items():
        chain.add_log(block, build_log(FACTORY, "Created(address)", [child]))
    for block, child in deposits.items():
        add_deposit(chain, block, False, child)

    def format_config(end_block):
        ends = {"Factory": [], "Child": [], name: [f"end_block = {end_block}"] * bool(end_block)}
        factory = ", ".join([f'addresses = "{FACTORY}"', *ends["Factory"]])
        return (
            f"{chain.format_config('main')}recheck = false\n"
            + format_source("Factory", "Created(address indexed child)", factory)
            + format_source("Child", V1, "".join(ends["Child"]), "Factory")
        )

    indexer = testbed.start_indexer(testbed.write_config(format_config(400)))
    indexer.wait_for_watermark(HEAD_BLOCK)
    consumers = Consumer(indexer), Consumer(indexer, source="Child", to_block=150)
    get_logs, fetched_blocks = chain._eth_getlogs, set()

    def get_and_record_logs(log_filter):
        logs = get_logs(log_filter)
        # The checks of the provider read short or recent ranges, or add other addresses.
        is_own_filter = set(log_filter.get("address") or ()) <= {FACTORY, *creations.values()}
        if DEPOSIT_TOPIC in str(log_filter) and is_own_filter and len(logs) > 10:
            fetched_blocks.update(
                int(log["blockNumber"], 16) for log in logs if DEPOSIT_TOPIC in log["topics"]
            )
        return logs

    chain._eth_getlogs = get_and_record_logs
    first_changes = {"Factory": [[], [304], [304], [304]], "Child": [[402], [299], [299], [209]]}[name]
    for end_block, expected_ancestors in zip((None, 299, 350, 200), first_changes, strict=True):
        apply_config(testbed, indexer, format_config(end_block), "--wait")

        last_block = end_block or HEAD_BLOCK
        children = [child for block, child in creations.items() if block <= last_block]
        assert [item["address"] for item in indexer.api.list_children()] == children
        assert [item["block_number"] for item in indexer.api.list_events(source="Child")] == [
            block
            for block, child in sorted(deposits.items())
            if child in children and (name == "Factory" or block <= last_block)
        ]
        assert 20 not in fetched_blocks
        assert consumers[0].poll_events() == [("config", block) for block in expected_ancestors]
        assert consumers[1].poll_events() == []
