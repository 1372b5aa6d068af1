"""Chains that contradict what is assumed about their finality or their timestamps."""

import re

import pytest
from typer.testing import CliRunner

from chainfill.cli.main import app
from chainfill.testbed.http import HttpError
from chainfill.testbed.simulator import enable_timestamp_rules
from tests.end_to_end.test_consumers import add_ping, format_source
from tests.end_to_end.test_timestamps import (
    AVALANCHE_CHAIN_ID,
    BASE_CHAIN_ID,
    START_TIME,
    start_listed_chain,
    start_untimed_chain,
)
from tests.harness.balanced_chain import copy_chain
from tests.harness.irregular_chain import IrregularChain, assert_follows_chain, start_irregular_indexer


class WrongAnswerError(AssertionError):
    """The API has answered with something other than the chain's data."""


def check_answer(actual, expected):
    if actual != expected:
        raise WrongAnswerError(f"expected {expected}, got {actual}")


def test_no_finalized_event_is_abandoned_on_a_chain_without_the_finalized_tag(testbed):
    chain = IrregularChain(finalized_answer="invalid block tag")
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    events = indexer.api.list_events(to_block=chain.head_block, timeout=20)

    chain.replace_branch(chain.head_block - 300, chain.head_block)

    finalized_keys = {(event["block_number"], event["block_hash"]) for event in events if event["finalized"]}
    check_answer(sorted(finalized_keys - set(chain.list_event_keys())), [])


@pytest.mark.parametrize("is_accepted", [True, False], ids=["accepted", "reverted"])
def test_backfilled_blocks_without_finality_are_refused_while_a_deep_reorg_awaits_acceptance(
    testbed, is_accepted
):
    chain = IrregularChain(15_000, finalized_answer="invalid block tag")
    indexer = start_irregular_indexer(testbed, {"main": chain})
    assert_follows_chain(indexer, "main", chain)
    original = copy_chain(chain)

    chain.replace_branch(1_000, chain.head_block + 1)

    status = indexer.wait_for_status(
        lambda status: "accept-reorg" in (status["stall_reason"] or ""), "a stall"
    )
    with pytest.raises(HttpError, match="reorg"):
        indexer.api.get("events", to_block=2_000, timeout=0)
    if is_accepted:
        arguments = re.search(r"`chainfill (accept-reorg .*?)`", status["stall_reason"])[1].split()
        assert CliRunner().invoke(app, [*arguments, "--data-dir", str(indexer.data_directory)]).exit_code == 0
    else:
        indexer.kill()
        assert indexer.start().api.get_if_available("events", to_block=2_000, timeout=0) is None
        chain.route_to(original)
    assert_follows_chain(indexer, "main", chain if is_accepted else original)


# A network that only reuses a chain id, and a fork that also has the public network's block 0.
parametrize_genesis = pytest.mark.parametrize(
    ("has_genesis", "has_rules"),
    [(False, False), (False, True), (True, False)],
    ids=["private_network", "private_network_with_rules", "fork"],
)


@parametrize_genesis
def test_timestamp_that_breaks_the_rule_of_its_chain_id_is_exact(testbed, has_genesis, has_rules):
    chain, indexer = start_untimed_chain(
        testbed,
        lambda number: START_TIME + 2 * number + (number == 1_230),
        BASE_CHAIN_ID,
        has_genesis,
        has_rules,
    )
    [event] = indexer.api.list_events(from_block=1_230, to_block=1_230, timeout=20)
    check_answer(event["block_timestamp"], chain.get_timestamp(1_230))


@parametrize_genesis
def test_time_filter_is_exact_or_refused_if_a_listed_chain_has_a_decreasing_timestamp(
    testbed, has_genesis, has_rules
):
    chain = start_listed_chain(testbed, 30_000, AVALANCHE_CHAIN_ID, has_genesis)
    chain.get_timestamp = lambda number: START_TIME + (1_005 if number == 25_010 else number)
    for block_number in range(10, 30_000, 10):
        del add_ping(chain, block_number)["blockTimestamp"]
    # At this rate, the header of block 25,010 is due after 50 s.
    config = chain.format_config("main").replace(
        f'"{chain.url}"', f'{{ url = "{chain.url}", max_requests_per_second = 50 }}'
    )
    config_path = testbed.write_config(config + format_source())
    indexer = testbed.start_indexer(enable_timestamp_rules(config_path) if has_rules else config_path)
    indexer.wait_for_watermark(30_000)

    times = {"from_time": START_TIME + 1_000, "to_time": START_TIME + 1_010}
    if page := indexer.api.get_if_available("events", to_block=29_000, **times, timeout=10):
        check_answer([event["block_number"] for event in page["events"]], [1_000, 1_010, 25_010])
