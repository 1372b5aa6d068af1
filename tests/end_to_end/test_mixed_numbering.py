"""Sources that are fetched at different times may get the logs of one transaction in two numberings."""

import pytest

from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_refetched_rows import TOKENS, build_ping, format_source
from tests.end_to_end.test_repair import run_repair


class WrongOrderError(Exception):
    pass


def start_node(testbed, numbers_per_transaction):
    """The second transaction of block 30 has a log of `TOKENS[0]`, and then one of `TOKENS[1]`."""
    node = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    for transaction_index, addresses in enumerate([[TOKENS[2]] * 3, TOKENS[:2]]):
        logs = [node.add_log(30, build_ping(address)) for address in addresses]
        for index, log in enumerate(logs):
            log.update(transactionHash=logs[0]["transactionHash"], transactionIndex=hex(transaction_index))
            if numbers_per_transaction:
                log["logIndex"] = hex(index)
    return node


@pytest.mark.parametrize(
    ("numbers_per_transaction", "is_repaired"),
    [
        (False, False),
        (True, True),
        pytest.param(
            True,
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=WrongOrderError, reason="No task compares its numbering with saved logs"
            ),
        ),
    ],
)
def test_source_added_with_another_endpoint_keeps_the_log_order(
    testbed, numbers_per_transaction, is_repaired
):
    old_node, new_node = start_node(testbed, False), start_node(testbed, numbers_per_transaction)
    sources = format_source("First", TOKENS[:1])
    indexer = testbed.start_indexer(testbed.write_config(old_node.format_config("main") + sources))
    indexer.wait_for_head()

    config = new_node.format_config("main") + sources
    apply_config(testbed, indexer, config, "--wait")
    apply_config(testbed, indexer, config + format_source("Second", TOKENS[1:2]), "--wait")
    if is_repaired:
        assert run_repair(indexer, "main", 30, 30).returncode == 0

    events = [(event["source"], event["log_index"]) for event in indexer.api.list_events(timeout=20)]
    assert len(events) == 2
    if [source for source, _ in events] != ["First", "Second"]:
        raise WrongOrderError(events)
