"""New blocks whose only right evidence is late: the receipts of another endpoint, or `eth_getLogs`."""

from dataclasses import replace

from tests.scenarios.chain import ZERO_HASH
from tests.scenarios.faults import (
    INTERNAL_ERROR,
    NO_RECEIPTS,
    Alter,
    Delay,
    Omit,
    Reply,
    Route,
    Since,
    Stage,
    When,
)
from tests.scenarios.scenario import EXACT, RECHECKED, STALLED, WITH_ROOT, Endpoint
from tests.scenarios.table.common import LATE_BLOCK, until_block
from tests.scenarios.table.head import ALTERED_NEW_LOGS, FAST_CHAIN, LONG_CHAIN, OWN_CHAIN, follow


def trail_by(block_count, route, end_block=318):
    return Reply(None, route, lambda call: call.head_block - block_count < call.block < end_block)


def is_late_log(log, _):
    """Its block arrives after 50 s of late receipts."""
    return (log.block, log.index) == (325, 1)


LATE_ALTERATION = Alter(is_late_log, {"data": ZERO_HASH}, Route.DATA)
MEDIUM_CHAIN = replace(LONG_CHAIN, last_block=330, own=[*range(1, 331)] * 3)


LATE_RECEIPTS = {
    "1_5_seconds_late": [Delay(1.5, Route.RECEIPTS)],
    "6_seconds_late": [Delay(6, Route.RECEIPTS)],
    "as_slow_as_all_other_calls": [Delay(3, Route.BLOCKS)],
    "null_for_6_seconds": [trail_by(3, Route.RECEIPTS)],
    "behind_headers_that_are_6_seconds_late": [trail_by(3, Route.BLOCKS)],
}

ROWS = [
    *(
        follow(
            f"logs_are_altered_and_the_receipts_of_the_{order}_endpoint_are_{name}",
            EXACT,
            first,
            other_endpoints=[Endpoint(*second)],
            variants=WITH_ROOT,
        )
        for name, faults in LATE_RECEIPTS.items()
        for endpoints in [([NO_RECEIPTS, ALTERED_NEW_LOGS], [Since(Stage.HEAD, *faults)])]
        for order, (first, second) in (("second", endpoints), ("first", endpoints[::-1]))
    ),
    *(
        follow(
            f"log_is_{name}",
            expected,
            [NO_RECEIPTS, fault],
            MEDIUM_CHAIN,
            other_endpoints=[Endpoint(Delay(0.05, Route.BLOCKS), Since(Stage.HEAD, other_fault))],
            variants=WITH_ROOT,
            timeout_seconds=90,
        )
        for name, expected, fault, other_fault in (
            ("altered_after_late_receipts", EXACT, LATE_ALTERATION, trail_by(4, Route.RECEIPTS, 328)),
            ("altered_after_late_headers", EXACT, LATE_ALTERATION, trail_by(4, Route.BLOCKS, 328)),
            ("altered_beside_hanging_receipts", STALLED, LATE_ALTERATION, Delay(1_000, Route.RECEIPTS)),
            ("omitted_and_no_endpoint_has_receipts", EXACT, Omit(is_late_log), NO_RECEIPTS),
            (
                "altered_while_the_other_endpoint_is_down",
                RECHECKED,
                LATE_ALTERATION,
                until_block(330, Delay(1_000, Route.BLOCKS)),
            ),
        )
    ),
    follow(
        "both_endpoints_alter_logs_and_one_has_late_receipts",
        EXACT,
        [NO_RECEIPTS, ALTERED_NEW_LOGS],
        other_endpoints=[Endpoint(Delay(2, Route.RECEIPTS), replace(ALTERED_NEW_LOGS, route=Route.LOGS))],
        variants=WITH_ROOT,
    ),
    *(
        follow(
            f"receipts_{name}_for_ever_beside_an_endpoint_without",
            EXACT,
            [NO_RECEIPTS],
            LONG_CHAIN,
            other_endpoints=[Endpoint(Since(Stage.HEAD, fault))],
            variants=WITH_ROOT,
            max_lag_blocks=20,
        )
        for name, fault in (
            ("hang", Delay(1_000, Route.RECEIPTS)),
            ("and_headers_lack", Reply(None, Route.BLOCKS, lambda call: call.block > 300)),
        )
    ),
    follow(
        "queries_fail_for_ever_beside_proofs",
        EXACT,
        [Since(Stage.HEAD, Reply(INTERNAL_ERROR, Route.LOGS))],
        LONG_CHAIN,
        variants=WITH_ROOT,
        max_lag_blocks=20,
    ),
    follow(
        "first_system_log_of_a_known_chain_id_comes_late",
        EXACT,
        [],
        replace(FAST_CHAIN, chain_id=1, block_seconds=0.5, finality_depth=200, system=[370, 399]),
        variants=WITH_ROOT,
    ),
    *(
        follow(
            f"query_{name}_at_the_first_system_log",
            EXACT,
            [When(lambda call: call.head_block >= LATE_BLOCK, until_block(LATE_BLOCK + 3, fault))],
            replace(OWN_CHAIN, system=[LATE_BLOCK], finality_depth=64),
            variants=WITH_ROOT,
        )
        for name, fault in (("fails", Reply(INTERNAL_ERROR, Route.LOGS)), ("is_slow", Delay(4, Route.LOGS)))
    ),
]
