"""Logs that no query under the range cap can hold together with another, and faults in either read."""

from dataclasses import replace

from tests.scenarios.chain import Chain
from tests.scenarios.faults import (
    ZERO_BLOOMS,
    After,
    Backend,
    Lag,
    Reply,
    Route,
    Times,
    cap_range,
    prune_silently,
)
from tests.scenarios.scenario import EXACT, WITHOUT_ROOT, Scenario
from tests.scenarios.table.common import omit_across

RANGE_CAP = 100
QUIET_BLOCK = 10_000
"""The logs below it show that the endpoint is sound. Above it, no query can hold two of them."""
ISOLATED_BLOCKS = range(QUIET_BLOCK + 277, 19_000, 277)
LOST_BLOCK = ISOLATED_BLOCKS[25]
CHAIN = Chain(20_000, own=[*range(5, QUIET_BLOCK, 20), *ISOLATED_BLOCKS], other=(), has_state_roots=False)
EMPTY = Reply([], Route.RANGE)


def is_wide_query(call, number):
    return (
        call.route == Route.RANGE and number in call.blocks and len(call.blocks) > 3 and bool(call.addresses)
    )


def omit_block_once(number):
    return Times(1, lambda call: is_wide_query(call, number), EMPTY)


def begin_at_query(number, count, *faults):
    """`faults` begin with the wide query of block `number` that follows `count` others."""
    queries = []

    def has_begun(call):
        queries.extend([call] * is_wide_query(call, number))
        return len(queries) > count

    return After(has_begun, *faults)


def define_row(name, *faults, chain=CHAIN, **options):
    return Scenario(
        name,
        EXACT,
        [cap_range(RANGE_CAP), ZERO_BLOOMS, *faults],
        chain,
        variants=WITHOUT_ROOT,
        endpoint_options={"block_check_calls_per_second": 0},
        chain_options={"required_assurance": "rechecked"},
        **options,
    )


ROWS = [
    define_row("endpoint_is_sound"),
    define_row("first_read_omits_an_isolated_log", omit_block_once(LOST_BLOCK)),
    define_row(
        "first_read_omits_an_isolated_creation",
        omit_block_once(LOST_BLOCK + 150),
        chain=replace(CHAIN, child=range(LOST_BLOCK + 150, 19_000, 277)),
    ),
    define_row(
        "two_responses_omit_an_isolated_log", Times(2, lambda call: is_wide_query(call, LOST_BLOCK), EMPTY)
    ),
    define_row(
        "recheck_omits_the_same_log_after_other_omissions",
        Times(2, lambda call: is_wide_query(call, LOST_BLOCK), EMPTY),
        omit_block_once(ISOLATED_BLOCKS[22]),
    ),
    *(
        define_row(f"{name}_from_{read}", begin_at_query(ISOLATED_BLOCKS[10], count, Backend(0.3, fault)))
        for name, fault in (
            ("empty_responses", EMPTY),
            ("backend_lags", Lag(QUIET_BLOCK)),
            ("backend_is_pruned", prune_silently(18_000)),
        )
        for count, read in enumerate(("the_first_read", "the_recheck"))
    ),
    define_row(
        "first_read_omits_many_logs_and_then_a_third_of_the_responses_is_empty",
        Times(15, lambda call: any(is_wide_query(call, item) for item in ISOLATED_BLOCKS[10:]), EMPTY),
        begin_at_query(ISOLATED_BLOCKS[0], 1, Backend(0.3, EMPTY)),
    ),
    define_row(
        "shard_boundary_hides_a_log_before_the_next_one",
        omit_across(LOST_BLOCK - 99),
        chain=replace(CHAIN, own=[*CHAIN.own, LOST_BLOCK - 98]),
    ),
    define_row(
        "round_shard_boundary_hides_an_isolated_log",
        omit_across(16_384),
        chain=replace(CHAIN, own=[*CHAIN.own, 16_385]),
    ),
]
