"""Sources that are fetched at different times may get the logs of one transaction in two numberings."""

import itertools

import pytest

from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_refetched_rows import TOKENS, build_ping, format_source
from tests.harness.configs import FETCHED_LEVEL
from tests.harness.copies import PollingCopy

FIRST_SOURCE = format_source("First", TOKENS[:1])


def start_node(testbed, numbers_per_transaction, shared_block):
    """The second transaction of `shared_block` has a log of `TOKENS[0]`, and then one of `TOKENS[1]`.

    The other logs are the first of their blocks, so all numberings agree on them.
    """
    node = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    for block_number in range(1, 90, 2):
        node.add_log(block_number, build_ping(TOKENS[block_number % 4 // 2]))
    add_shared_transaction(node, shared_block, numbers_per_transaction)
    return node


def add_shared_transaction(node, block_number, numbers_per_transaction, earlier_log_count=3):
    for transaction_index, addresses in enumerate([[TOKENS[2]] * earlier_log_count, TOKENS[:2]]):
        logs = [node.add_log(block_number, build_ping(address)) for address in addresses]
        for index, log in enumerate(logs):
            log.update(transactionHash=logs[0]["transactionHash"], transactionIndex=hex(transaction_index))
            if numbers_per_transaction:
                log["logIndex"] = hex(index)


def list_positions(events):
    return [(event["block_number"], event["transaction_index"], event["log_index"]) for event in events]


def list_node_positions(node, addresses):
    logs = node._eth_getlogs({"fromBlock": "earliest", "address": addresses})
    return [
        tuple(int(log[key], 16) for key in ("blockNumber", "transactionIndex", "logIndex")) for log in logs
    ]


@pytest.mark.parametrize(
    ("numberings", "shared_block", "added_addresses"),
    [
        ((False, False), 30, TOKENS[1:2]),
        ((False, True), 30, TOKENS[1:2]),
        ((True, False), 30, TOKENS[1:2]),
        ((False, True), 96, TOKENS[1:2]),
        ((False, True), 30, TOKENS[:2]),
    ],
    ids=["alike", "misordered", "mixed", "unfinalized", "shared log"],
)
def test_source_added_with_another_endpoint_gets_one_numbering(
    testbed, numberings, shared_block, added_addresses
):
    old_node, new_node = (start_node(testbed, item, shared_block) for item in numberings)
    indexer = testbed.start_indexer(testbed.write_config(old_node.format_config("main") + FIRST_SOURCE))
    indexer.wait_for_head()
    copy = PollingCopy(indexer.api, source="First")

    config = new_node.format_config("main") + FIRST_SOURCE
    apply_config(testbed, indexer, config, "--wait")
    apply_config(testbed, indexer, config + format_source("Second", added_addresses), "--wait")

    assert list_positions(indexer.api.list_events(timeout=20)) == list_node_positions(new_node, TOKENS[:2])
    copy.assert_exact()
    is_repaired = "Repairing" in indexer.log_path.read_text()
    assert is_repaired == bool(copy.rollbacks) == (numberings[0] != numberings[1])


def test_endpoints_that_differ_give_a_block_one_numbering(testbed):
    nodes = [start_node(testbed, item, 30) for item in (False, True)]
    indexer = testbed.start_indexer(testbed.write_config(nodes[0].format_config("main") + FIRST_SOURCE))
    indexer.wait_for_head()
    config = nodes[1].format_config("main").replace('"]', f'", "{nodes[0].url}"]') + FIRST_SOURCE

    apply_config(testbed, indexer, config + format_source("Second", TOKENS[1:2]), "--wait")

    positions = list_positions(indexer.api.list_events(timeout=20))
    assert positions in [list_node_positions(node, TOKENS[:2]) for node in nodes]


@pytest.mark.parametrize("numberings", [(False, True), (True, False)])
def test_recheck_gives_one_numbering_to_a_block_that_the_sample_has_missed(testbed, numberings):
    old_node, new_node = (start_node(testbed, item, 30) for item in numberings)
    for node, block_number in itertools.product((old_node, new_node), (10, 60, 70)):
        add_shared_transaction(node, block_number, False, 5)  # The sample prefers their higher indexes.
    sources = FIRST_SOURCE + format_source("Second", TOKENS[1:2])
    config = old_node.format_config("main") + FETCHED_LEVEL + FIRST_SOURCE
    indexer = testbed.start_indexer(testbed.write_config(config))
    indexer.wait_for_head()
    apply_config(testbed, indexer, new_node.format_config("main") + FETCHED_LEVEL + sources, "--wait")
    expected = [list_node_positions(node, TOKENS[:2]) for node in (old_node, new_node)]
    assert list_positions(indexer.api.list_events(timeout=20)) not in expected

    apply_config(testbed, indexer, new_node.format_config("main") + sources, "--wait")

    assert list_positions(indexer.api.list_events(timeout=20)) in expected


def test_numbering_that_no_repair_can_unify_stalls_the_switch(testbed):
    """The index that the node gives a log depends on the filter."""
    node = start_node(testbed, False, 30)
    get_logs = node._eth_getlogs

    def get_renumbered_logs(log_filter):
        logs = get_logs(log_filter)
        is_alone = len([log for log in logs if log["blockNumber"] == hex(30)]) == 1
        return [
            log | {"logIndex": "0x0"} if is_alone and log["address"] == TOKENS[1] else log for log in logs
        ]

    node._eth_getlogs = get_renumbered_logs
    config = node.format_config("main") + FIRST_SOURCE
    indexer = testbed.start_indexer(testbed.write_config(config))
    version = indexer.wait_for_head()["config_version"]

    apply_config(testbed, indexer, config + format_source("Second", TOKENS[1:2]))

    status = indexer.wait_for_status(lambda item: "out of order" in (item["stall_reason"] or ""), "the stall")
    assert status["config_version"] == version
