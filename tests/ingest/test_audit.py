"""Faults that repeat identically, which only a second route shows, and oddities that are no faults."""

import random

import msgspec
import pytest

from tests.ingest.fake_backfill import BloomSampleCounter
from tests.ingest.faulty_node import (
    HEAD_BLOCK,
    OWN_ADDRESS,
    FaultyNode,
    StalledError,
    build_definition,
    compute_bloom,
    fetch_logs,
    get_block,
    get_index,
    get_range,
    open_nodes,
    refuse,
    run_backfill,
)
from tests.rpc.fake_provider import DEFINITION, EVENT, format_hash, list_batch_keys

BOUNDARY = 12_000


@pytest.fixture(autouse=True)
def seed_samples():
    random.seed(1)


async def check_backfill(*nodes, definition=DEFINITION):
    """Return the status of the first endpoint."""
    async with open_nodes(*nodes, definition=definition) as (client, permits):
        keys = list_batch_keys(await run_backfill(client, permits))
        assert keys == nodes[0].list_keys(definition.sources[0].start_block, HEAD_BLOCK)
        return permits.describe_endpoints("test")[0]


def is_ignored(value, values, kept_values):
    return bool(values) and value not in values[kept_values]


RANGE_FAULTS = {
    "wide ranges are empty": (lambda log, query: len(get_range(query)) > 900, {"max_range": 900}),
    "wide ranges lack some logs": (
        lambda log, query: len(get_range(query)) > 900 and get_block(log) % 3 == 1,
        {"max_range": 900},
    ),
    "only the first blocks": (
        lambda log, query: get_block(log) in get_range(query)[900:],
        {"max_range": 900},
    ),
    "only the last blocks": (
        lambda log, query: get_block(log) in get_range(query)[:-900],
        {"max_range": 900},
    ),
    "ranges from block 0 are empty": (lambda log, query: 0 in get_range(query), {"first_block": 1}),
}
FILTER_FAULTS = {
    "only the first addresses": (
        lambda log, query: is_ignored(log["address"], query.get("address"), slice(20)),
        {"max_addresses": 20},
    ),
    "many topics give nothing": (lambda log, query: len(query.get("topics", [[]])[0]) > 4, {"max_topics": 4}),
    "the address index lacks logs": (
        lambda log, query: "address" in query and get_index(log) % 8 == 0,
        {"drops_addresses": True},
    ),
    "the topic index lacks old logs": (
        lambda log, query: "topics" in query and get_block(log) < BOUNDARY,
        {"drops_topics": True},
    ),
}


@pytest.mark.parametrize(("own_spacing", "other_spacing"), [(200, None), (2_000, 5)])
@pytest.mark.parametrize("fault", RANGE_FAULTS)
async def test_range_that_loses_logs_is_avoided(fault, own_spacing, other_spacing):
    node = FaultyNode(own_spacing, other_spacing)
    node.omits, expected = RANGE_FAULTS[fault]
    assert msgspec.to_builtins((await check_backfill(node)).limits.audit.workaround) == expected


@pytest.mark.parametrize("own_spacing", [5, 100])
@pytest.mark.parametrize("fault", FILTER_FAULTS)
async def test_filter_that_loses_logs_is_avoided(fault, own_spacing):
    node = FaultyNode(own_spacing, 10)
    omits, expected = FILTER_FAULTS[fault]
    node.omits = lambda log, query: query is not None and omits(log, query)
    status = await check_backfill(node, definition=build_definition(address_count=50, topic_count=6))
    assert msgspec.to_builtins(status.limits.audit.workaround) == expected


@pytest.mark.parametrize("seed", range(6))
async def test_wide_ranges_are_compared_with_narrow_ones_although_responses_are_randomly_empty(seed):
    def list_logs(first_block, last_block, query=None):
        logs = node._list_true_logs(first_block, last_block, query)
        if get_range(query) and generator.random() < 0.3:
            return []
        return [log for log in logs if len(get_range(query)) <= 100 or get_block(log) % 2]

    random.seed(seed)
    generator, node = random.Random(seed), FaultyNode(15, seed=seed, head_block=6_000)
    node.max_range, node._list_logs = 500, list_logs
    async with open_nodes(node) as (client, _):
        assert list_batch_keys(await fetch_logs(client, 0, 1_500)) == node.list_keys(0, 1_500)


async def test_range_is_split_where_it_would_cross_a_shard_boundary():
    node = FaultyNode(300, 10)
    node.omits = lambda log, query: get_block(log) >= BOUNDARY and BOUNDARY - 1 in get_range(query)
    await check_backfill(node)


async def test_wide_ranges_are_audited_where_all_sampled_logs_have_a_declared_topic():
    def list_logs(first_block, last_block, query=None):
        logs = node._list_true_logs(first_block, last_block) if len(get_range(query)) <= 900 else []
        addresses = (query or {}).get("address")
        topics = {"topics": [f"0x{EVENT.topic0.hex()}"]}
        return [log | topics for log in logs if not addresses or log["address"] in addresses]

    node = FaultyNode(6_000, 1)
    node._list_logs = list_logs
    node.edit_header = lambda header: header | {"logsBloom": "0x" + "ff" * 256}
    await check_backfill(node)


async def test_fault_that_affects_only_the_checks_does_not_stall():
    node = FaultyNode(2_000)
    node.omits = lambda log, query: len((query or {}).get("address") or ()) == 1
    await check_backfill(node, definition=build_definition(address_count=3))


async def test_blocks_are_read_from_receipts_until_ranges_work_again(monkeypatch):
    monkeypatch.setattr("chainfill.rpc.endpoints.pool.HISTORY_PROBE_INTERVAL", 0.1)
    node = FaultyNode(0.2, head_block=300)
    node.omits = lambda log, query: query is not None and get_index(log) % 2
    async with open_nodes(node) as (client, permits):
        assert list_batch_keys(await run_backfill(client, permits, 300)) == node.list_keys(0, 300)
        assert client.limits[0].audit.workaround.reads_blocks
        node.omits = lambda log, query: False
        while client.limits[0].audit.workaround.reads_blocks:
            assert list_batch_keys(await fetch_logs(client, 10, 20)) == node.list_keys(10, 20)


async def test_blocks_served_before_a_fault_was_found_are_suspect_for_the_next_leader():
    node = FaultyNode(5, 10)
    async with open_nodes(node) as (client, permits):
        await fetch_logs(client, 0, 99)
        node.omits = lambda log, query: "address" in (query or {}) and get_index(log) % 8 == 0
        await fetch_logs(client, 20_000, HEAD_BLOCK)
        saved_state = permits.export_state()
    async with open_nodes(node) as (client, permits):
        permits.import_state(saved_state)
        [(first_block, last_block)] = permits.list_trust_states("test")[0].list_suspect_ranges()
        assert first_block == 0 and last_block >= 20_000
        assert permits.describe_endpoints("test")[0].limits.audit.workaround.drops_addresses


async def test_logs_that_only_another_endpoint_has_are_not_lost():
    lossy, complete = FaultyNode(5), FaultyNode(5)
    lossy.max_range = complete.max_range = 500
    lossy.omits = lambda log, _: get_index(log) % 4 == 0
    lossy.edit_header = lambda header: header | {"logsBloom": "0x" + "ff" * 256}
    async with open_nodes(lossy, complete) as (client, permits):
        for state in permits.list_trust_states("test"):
            state.audit.credit, state.audit.extra_sample_count = 400, 100  # As in a long backfill.
        assert list_batch_keys(await run_backfill(client, permits)) == complete.list_keys(0, HEAD_BLOCK)


PRUNING = {
    "all logs": (7, 3, lambda log, _: get_block(log) < BOUNDARY),
    "all logs of a sparse chain": (1_500, None, lambda log, _: get_block(log) < BOUNDARY),
    "whole responses": (
        300,
        None,
        lambda log, query: min([get_block(log), *get_range(query)[:1]]) < BOUNDARY,
    ),
    "one contract": (5, 3, lambda log, _: get_block(log) < BOUNDARY and log["address"] == OWN_ADDRESS),
    "most contracts of a busy chain": (
        5_000,
        0.2,
        lambda log, _: get_block(log) < BOUNDARY and log["topics"] != [format_hash(2)],
    ),
}


@pytest.mark.parametrize("max_range", [None, 500])
@pytest.mark.parametrize("pruning", PRUNING)
async def test_pruned_history_stalls_and_the_rest_is_served(pruning, max_range):
    node = FaultyNode(*PRUNING[pruning][:2])
    node.omits, node.max_range = PRUNING[pruning][2], max_range
    async with open_nodes(node) as (client, permits):
        with pytest.raises(StalledError):
            await run_backfill(client, permits)
        assert list_batch_keys(await fetch_logs(client, 28_000, 29_000)) == node.list_keys(28_000, 29_000)


@pytest.mark.parametrize("log_index", [3, 50])
async def test_one_pruned_block_above_the_start_block_stalls(log_index):
    node = FaultyNode(300)
    node.has_state_roots, pruned_block = False, node.blocks[log_index]
    node.omits = lambda log, _: get_block(log) <= pruned_block
    with pytest.raises(StalledError, match=f"bloom of block {pruned_block} "):
        await check_backfill(node, definition=build_definition(start_block=pruned_block - 10))


@pytest.mark.parametrize("absent_header", [lambda: None, lambda: refuse("pruned history unavailable")])
async def test_endpoint_without_old_headers_serves_the_blocks_that_it_has(absent_header):
    node = FaultyNode(7, 3)
    node.omits = lambda log, _: get_block(log) < BOUNDARY
    node.edit_header = lambda header: header if int(header["number"], 16) >= BOUNDARY else absent_header()
    async with open_nodes(node) as (client, permits):
        assert list_batch_keys(await fetch_logs(client, BOUNDARY, 13_000)) == node.list_keys(BOUNDARY, 13_000)
        with pytest.raises(StalledError, match=f"no header for block {BOUNDARY - 1}"):
            await run_backfill(client, permits)


@pytest.mark.parametrize("first_block", [1, BOUNDARY])
@pytest.mark.parametrize("answer", [list, lambda: refuse("no such height")], ids=["empty", "error"])
async def test_chain_whose_first_block_is_not_0_is_indexed(first_block, answer):
    def edit_header(header):
        number = int(header["number"], 16)
        return (
            None
            if number < first_block
            else header | ({"parentHash": format_hash(0)} if number == first_block else {})
        )

    node = FaultyNode(7, 3, first_block=first_block)
    node.edit_header = edit_header
    node.corrupt = lambda logs, start, _: logs if start >= first_block else answer()
    await check_backfill(node)


@pytest.mark.parametrize("answer", ["error", "null", "previous"])
async def test_skipped_numbers_at_the_ends_of_ranges_and_of_the_task(answer):
    def edit_header(header):
        number = int(header["number"], 16)
        if number % 1_000 == 1 and number > 1:
            return header | {"parentHash": format_hash(number - 3)}
        if 0 < number % 1_000 < 999 or not number:
            return header
        if answer == "previous":
            return node._format_header(number - 1, False)
        return None if answer == "null" else refuse(f"requested epoch was a null round ({number})")

    node = FaultyNode(4_000, head_block=HEAD_BLOCK + 50_500)
    node.blocks = [block for block in node.blocks if block < HEAD_BLOCK]
    node.edit_header, node.max_range = edit_header, 1_000
    status = await check_backfill(node, definition=build_definition(start_block=2_000))
    assert status.omission_count == 0


@pytest.mark.parametrize("own_spacing", [3, 400])
async def test_range_that_starts_or_ends_at_a_skipped_number_is_refused(own_spacing):
    def check_number(number):
        if number % 7 == 3:
            refuse(f"requested epoch was a null round ({number})")

    def edit_header(header):
        check_number(number := int(header["number"], 16))
        return header | {"parentHash": format_hash(number - 2)} if number % 7 == 4 else header

    def list_logs(first_block, last_block, log_filter=None):
        check_number(first_block)
        check_number(last_block)
        return node._list_true_logs(first_block, last_block, log_filter)

    node = FaultyNode(own_spacing, head_block=3_000)
    node.blocks = [block for block in node.blocks if block % 7 != 3]
    node.edit_header, node._list_logs, node.max_range = edit_header, list_logs, 120
    async with open_nodes(node) as (client, permits):
        assert list_batch_keys(await run_backfill(client, permits, 3_000)) == node.list_keys(0, 3_000)


@pytest.mark.parametrize("share", [0.01, 1])
@pytest.mark.parametrize(
    "oddity", ["reverted", "no transaction", "zero", "all ones", "of the previous block"]
)
async def test_bloom_that_differs_from_the_logs_is_no_pruning(oddity, share):
    event_bloom = compute_bloom(OWN_ADDRESS) | compute_bloom(f"0x{EVENT.topic0.hex()}")

    def edit_header(header):
        number, bloom = int(header["number"], 16), int(header["logsBloom"], 16)
        if number >= BOUNDARY or random.Random(number).random() >= share:
            return header
        if oddity == "reverted":
            header["transactions"].append(format_hash(number << 32 | 2**31))
        blooms = {
            "zero": 0,
            "all ones": 2**2048 - 1,
            "of the previous block": int(
                reference._format_header(max(0, number - 1), False)["logsBloom"], 16
            ),
        }
        return header | {"logsBloom": f"0x{blooms.get(oddity, bloom | event_bloom):0512x}"}

    node, reference = FaultyNode(3, 3, first_block=1_000), FaultyNode(3, 3, first_block=1_000)
    node.edit_header = edit_header
    await check_backfill(node)


@pytest.mark.parametrize("max_addresses", [1, 100])
async def test_endpoints_that_number_logs_differently_store_each_log_once(max_addresses):
    def limit_query(log, query):
        if len((query or {}).get("address", ())) > max_addresses:
            refuse(f"query exceeds the maximum of {max_addresses} addresses")

    nodes = FaultyNode(1, 0.5, head_block=6_000), FaultyNode(1, 0.5, head_block=6_000)
    nodes[1].transaction_offset = 100_000
    for node in nodes:
        node.max_range, node.omits = 100, limit_query
    source = msgspec.structs.replace(
        DEFINITION.sources[0], addresses=(*DEFINITION.sources[0].addresses, (2).to_bytes(20))
    )
    for node in nodes:
        node.other_topic = f"0x{EVENT.topic0.hex()}"
    async with open_nodes(*nodes, definition=msgspec.structs.replace(DEFINITION, sources=(source,))) as (
        client,
        permits,
    ):
        logs = await run_backfill(client, permits, 6_000)
    expected = nodes[0]._list_true_logs(0, 6_000, {"address": [OWN_ADDRESS, f"0x{2:040x}"]})
    assert list_batch_keys(logs) == [(get_block(log), get_index(log)) for log in expected]


@pytest.mark.parametrize(
    ("own_spacing", "other_spacing", "first_block", "max_range"),
    [
        (7, 3, 1, None),
        (7, 3, BOUNDARY, None),
        (1_000, None, BOUNDARY, None),
        (300, 1, 1, 50),
        (2, None, 1, 20),
    ],
)
@pytest.mark.parametrize("has_state_roots", [False, True])
async def test_audit_of_an_honest_endpoint_costs_at_most_50_calls_and_3_percent_beside_the_bloom_sample(
    own_spacing, other_spacing, first_block, max_range, has_state_roots, monkeypatch
):
    bloom_sample = BloomSampleCounter(monkeypatch)
    node = FaultyNode(own_spacing, other_spacing, first_block=first_block)
    node.max_range, node.has_state_roots = max_range, has_state_roots
    status = await check_backfill(node)
    assert 10 < status.audit_call_count - bloom_sample.call_count <= 50 + 0.03 * node.call_count


@pytest.mark.parametrize("is_pruned", [False, True])
async def test_next_leader_audits_the_history_again_only_if_its_lowest_log_is_gone(is_pruned):
    node = FaultyNode(7, 3)
    async with open_nodes(node) as (client, permits):
        await run_backfill(client, permits)
        saved_state, call_count = (
            permits.export_state(),
            permits.describe_endpoints("test")[0].audit_call_count,
        )
    node.omits = lambda log, _: is_pruned and get_block(log) < BOUNDARY
    async with open_nodes(node) as (client, permits):
        permits.import_state(saved_state)
        await fetch_logs(client, HEAD_BLOCK - 100, HEAD_BLOCK)
        status = permits.describe_endpoints("test")[0]
        assert not permits.list_trust_states("test")[0].list_suspect_ranges()
    assert (status.limits.history_start > BOUNDARY - 100) == is_pruned
    assert (status.audit_call_count - call_count > 12) == is_pruned
