"""Sources with a `filter`. `python -m tests.scenarios --filter 3` gives one to all other rows too."""

from dataclasses import replace

from tests.scenarios.chain import CHILD, Chain, Scattered
from tests.scenarios.faults import (
    ADDRESS_REQUIRED,
    NO_RECEIPTS,
    Error,
    Omit,
    Reply,
    Route,
    cap_range,
    prune_silently,
)
from tests.scenarios.scenario import DETECTED, EXACT, Scenario

CHAIN = Chain(3_000, own=Scattered(40), excluded=Scattered(2), filter_value_count=3)
LONG_LIST_CHAIN = replace(CHAIN, filter_value_count=25)
LIST_ERROR = Error("query exceeds max topics per position 10", -32_602)

ROWS = [
    Scenario("any_address", EXACT, [], CHAIN, address_count=None, restart_block=2_500, new_block_count=30),
    Scenario("factory", EXACT, [cap_range(500)], replace(CHAIN, child=Scattered(50))),
    Scenario(
        "head_without_receipts", EXACT, [NO_RECEIPTS], replace(CHAIN, own=Scattered(5)), new_block_count=30
    ),
    Scenario(
        "child_is_pruned",
        DETECTED,
        [prune_silently(700, CHILD), ADDRESS_REQUIRED],
        replace(CHAIN, last_block=1_200, child=range(100, 1_200, 10)),
        is_every_query_wrong=True,
    ),
    Scenario(
        "excluded_logs_explain_the_blooms_of_blocks_without_receipts",
        EXACT,
        [Reply(None, Route.RECEIPTS, lambda call: call.block in range(303, 600, 30))],
        replace(CHAIN, last_block=1_200, own=Scattered(10, 700), excluded=range(1_200), other=range(1_200)),
        endpoint_options={"block_check_calls_per_second": 1_000},
        new_block_count=10,
    ),
    Scenario("sentinels", EXACT, [cap_range(100)], replace(CHAIN, own=Scattered(400)), address_count=None),
    Scenario("portal", EXACT, [], CHAIN, portal_faults=[]),
    Scenario("arguments_give_nothing", EXACT, [Omit(lambda _, call: call.arguments)], CHAIN),
    Scenario(
        "lists_of_arguments_are_cut",
        EXACT,
        [Omit(lambda log, call: call.arguments and log.topics[1] not in call.arguments[:8])],
        LONG_LIST_CHAIN,
    ),
    Scenario(
        "lists_of_arguments_are_refused",
        EXACT,
        [Reply(LIST_ERROR, Route.LOGS, lambda call: len(call.arguments) > 10)],
        LONG_LIST_CHAIN,
    ),
]
