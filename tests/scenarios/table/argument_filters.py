"""Sources with a `filter`. `python -m tests.scenarios --filter 3` gives one to all other rows too."""

from dataclasses import replace

from tests.scenarios.chain import Chain, Scattered
from tests.scenarios.faults import NO_RECEIPTS, Error, Omit, Reply, Route, cap_range
from tests.scenarios.scenario import EXACT, Scenario

CHAIN = Chain(3_000, own=Scattered(40), excluded=Scattered(2), filter_value_count=3)
LONG_LIST_CHAIN = replace(CHAIN, filter_value_count=25)
LIST_ERROR = Error("query exceeds max topics per position 10", -32_602)

ROWS = [
    Scenario("any_address", EXACT, [], CHAIN, address_count=None, restart_block=2_500, new_block_count=30),
    Scenario("factory", EXACT, [cap_range(500)], replace(CHAIN, child=Scattered(50))),
    Scenario(
        "head_without_receipts", EXACT, [NO_RECEIPTS], replace(CHAIN, own=Scattered(5)), new_block_count=30
    ),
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
