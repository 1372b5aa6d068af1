"""New blocks whose only right evidence is late: the receipts of another endpoint, or `eth_getLogs`."""

from dataclasses import replace

from tests.scenarios.chain import ZERO_HASH
from tests.scenarios.faults import (
    INTERNAL_ERROR,
    NO_RECEIPTS,
    Alter,
    Backend,
    Delay,
    During,
    EditLogs,
    HttpStatus,
    Lag,
    Omit,
    Reply,
    Route,
    Since,
    Stage,
    Trail,
    When,
    cap_results,
)
from tests.scenarios.scenario import EXACT, RECHECKED, STALLED, WITH_ROOT, WITHOUT_ROOT, Endpoint, Scenario
from tests.scenarios.table.common import LATE_BLOCK, until_block
from tests.scenarios.table.head import ALTERED_NEW_LOGS, FAST_CHAIN, LONG_CHAIN, OWN_CHAIN, follow


def trail_by(block_count, route, end_block=318):
    return Reply(None, route, lambda call: call.head_block - block_count < call.block < end_block)


def fail_between(first_block, end_block, route):
    return Reply(INTERNAL_ERROR, route, lambda call: first_block <= call.head_block < end_block)


def fail_after_range_query(number, end_block):
    """It answers one range query of block `number`, and then nothing until `end_block`."""
    query_times = []

    def has_failed(call):
        has_answered = bool(query_times)
        if call.route == Route.RANGE and number in call.blocks:
            query_times.append(call.seconds)
        return has_answered and call.head_block < end_block

    return When(has_failed, Reply(INTERNAL_ERROR, Route.BLOCKS))


def add_false_log(logs, call):
    return [
        item
        for log in logs
        for item in [
            log,
            *[replace(log, index=3).change(data=ZERO_HASH)] * ((log.block, log.index) == (325, 2)),
        ]
    ]


def is_late_log(log, _):
    """Its block arrives after 50 s of late receipts."""
    return (log.block, log.index) == (325, 1)


def omit_at_first(seconds):
    """All routes lack the late log, for `seconds` from the first call for the data of its block."""
    call_times = []

    def is_early(call):
        if call.route in Route.DATA and 325 in call.blocks:
            call_times.append(call.seconds)
        return bool(call_times) and call.seconds < call_times[0] + seconds

    return When(is_early, Omit(is_late_log, Route.DATA))


def fail_from_block(number, seconds, fault):
    """All calls have `fault`, for `seconds` from the moment at which block `number` is mined."""
    start_seconds = (number - 301) * LONG_CHAIN.block_seconds
    return Since(Stage.HEAD, When(lambda call: 0 <= call.seconds - start_seconds < seconds, fault))


ALL_ROUTES = Route.BLOCKS | Route.OTHER
OUTAGES = {"errors": Reply(HttpStatus(503), ALL_ROUTES), "timeouts": Delay(100, ALL_ROUTES)}
LATE_ALTERATION = Alter(is_late_log, {"data": ZERO_HASH}, Route.DATA)
MEDIUM_CHAIN = replace(LONG_CHAIN, last_block=330, own=[*range(1, 331)] * 3)


LATE_RECEIPTS = {
    "1_5_seconds_late": [Delay(1.5, Route.RECEIPTS)],
    "6_seconds_late": [Delay(6, Route.RECEIPTS)],
    "as_slow_as_all_other_calls": [Delay(3, Route.BLOCKS)],
    "null_for_6_seconds": [trail_by(3, Route.RECEIPTS)],
    "behind_headers_that_are_6_seconds_late": [trail_by(3, Route.BLOCKS)],
}

SECOND_READ = {"variants": WITHOUT_ROOT, "chain_options": {"required_assurance": "rechecked"}}

ROWS = [
    Scenario(
        "new_log_is_omitted_while_the_honest_endpoint_fails_the_first_poll_of_a_term",
        EXACT,
        [Omit(is_late_log, Route.DATA)],
        MEDIUM_CHAIN,
        other_endpoints=[Endpoint(During(Stage.RESTART, OUTAGES["errors"], seconds=4))],
        restart_block=320,
        **SECOND_READ,
    ),
    *(
        follow(
            f"new_log_is_omitted_after_{seconds}_seconds_of_{name}_of_both_endpoints",
            EXACT,
            [Omit(is_late_log, Route.DATA), fail_from_block(324, seconds, fault)],
            LONG_CHAIN,
            other_endpoints=[
                Endpoint(Since(Stage.HEAD, Delay(0.6, Route.BLOCKS)), fail_from_block(324, seconds, fault))
            ],
            **SECOND_READ,
        )
        for name, fault in OUTAGES.items()
        for seconds in (10, 18, 40)
    ),
    follow(
        "new_log_has_a_wrong_index_beside_an_honest_endpoint",
        EXACT,
        [Alter(lambda log, _: log.block == 325, lambda log: {"logIndex": hex(log.index + 40)})],
        MEDIUM_CHAIN,
        other_endpoints=[Endpoint(Since(Stage.HEAD, Trail(1, 330)))],
        compares_indexes=True,
        **SECOND_READ,
    ),
    follow(
        "new_block_has_a_false_log_beside_an_honest_endpoint",
        EXACT,
        [EditLogs(add_false_log, Route.LOGS)],
        MEDIUM_CHAIN,
        other_endpoints=[Endpoint(Since(Stage.HEAD, Trail(1, 330)))],
        **SECOND_READ,
    ),
    follow(
        "second_read_goes_on_at_a_block_above_the_result_cap_of_one_endpoint",
        EXACT,
        [],
        replace(LONG_CHAIN, last_block=340, own=[*range(1, 341), *[310] * 150]),
        other_endpoints=[Endpoint(cap_results(100))],
        max_lag_blocks=3,
        **SECOND_READ,
    ),
    *(
        follow(
            f"new_log_is_omitted_beside_an_honest_endpoint_that_{name}",
            EXACT,
            [Omit(is_late_log, Route.DATA)],
            replace(LONG_CHAIN, last_block=340),
            other_endpoints=[Endpoint(Since(Stage.HEAD, fault))],
            **SECOND_READ,
        )
        for name, fault in (
            ("trails_by_1_block", Trail(1, 340)),
            ("trails_by_10_blocks", Trail(10, 340)),
            ("fails_once_it_has_shown_the_log", fail_after_range_query(325, 338)),
            ("fails_for_4_seconds", fail_between(324, 326, Route.BLOCKS)),
            ("has_lagging_backends", Backend(0.75, Trail(2, 340))),
            ("answers_in_4_seconds", Delay(4, Route.BLOCKS)),
            ("fails_queries_for_12_seconds", fail_between(325, 331, Route.DATA)),
        )
    ),
    follow(
        "new_log_is_omitted_while_the_range_queries_of_both_endpoints_fail",
        EXACT,
        [Omit(is_late_log, Route.DATA), fail_between(325, 331, Route.RANGE)],
        replace(LONG_CHAIN, last_block=340),
        other_endpoints=[Endpoint(Delay(0.05, Route.BLOCKS), fail_between(325, 331, Route.DATA))],
        **SECOND_READ,
    ),
    follow(
        "second_read_goes_on_while_the_range_queries_of_both_endpoints_fail",
        EXACT,
        [fail_between(310, 340, Route.RANGE)],
        replace(LONG_CHAIN, last_block=340),
        other_endpoints=[Endpoint(fail_between(310, 340, Route.RANGE))],
        max_lag_blocks=3,
        **SECOND_READ,
    ),
    *(
        follow(
            f"second_read_goes_on_beside_an_endpoint_that_{name}",
            EXACT,
            [],
            LONG_CHAIN,
            other_endpoints=[Endpoint(Since(Stage.HEAD, fault))],
            max_lag_blocks=max_lag_blocks,
            **SECOND_READ,
        )
        for name, fault, max_lag_blocks in (
            ("fails", Reply(INTERNAL_ERROR, Route.BLOCKS), 4),
            ("hangs", Delay(1_000, Route.BLOCKS), 6),
            ("has_stopped", Lag(305), 8),
            ("fails_all_queries", Reply(INTERNAL_ERROR, Route.LOGS), 18),
            ("hangs_in_all_queries", Delay(1_000, Route.LOGS), 24),
        )
    ),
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
            is_every_query_wrong=expected == RECHECKED,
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
        "first_system_log_comes_while_the_queries_of_one_endpoint_fail",
        EXACT,
        [Since(Stage.HEAD, Reply(INTERNAL_ERROR, Route.LOGS))],
        replace(LONG_CHAIN, system=[345]),
        other_endpoints=[Endpoint(Since(Stage.HEAD, Trail(1, 360)))],
        variants=WITH_ROOT,
        chain_options={"required_assurance": "rechecked"},
    ),
    follow(
        "proven_blocks_go_on_while_the_queries_of_one_endpoint_fail",
        EXACT,
        [Since(Stage.HEAD, Reply(INTERNAL_ERROR, Route.LOGS))],
        LONG_CHAIN,
        other_endpoints=[Endpoint(Since(Stage.HEAD, Trail(1, 360)))],
        variants=WITH_ROOT,
        max_lag_blocks=6,
    ),
    follow(
        "second_read_keeps_latest_readable_at_a_latency_of_1_5_seconds",
        EXACT,
        [Since(Stage.HEAD, Delay(1.5, Route.BLOCKS))],
        max_lag_blocks=2,
        **SECOND_READ,
    ),
    *(
        follow(
            f"second_read_keeps_up_beside_an_endpoint_with_{rate}_calls_a_second",
            EXACT,
            [],
            LONG_CHAIN,
            other_endpoints=[Endpoint(max_requests_per_second=rate)],
            max_lag_blocks=2,
            **SECOND_READ,
        )
        for rate in (3, 5)
    ),
    follow(
        "second_reads_of_a_fast_chain_overlap_at_a_latency_of_1_second",
        EXACT,
        [Since(Stage.HEAD, Delay(1, Route.BLOCKS))],
        replace(FAST_CHAIN, last_block=460, own=range(1, 461), block_seconds=0.5),
        max_lag_blocks=7,
        **SECOND_READ,
    ),
    follow(
        "slow_endpoint_omits_a_new_log_only_at_the_moment_of_the_first_read",
        EXACT,
        [Since(Stage.HEAD, Delay(1, Route.BLOCKS)), omit_at_first(0.09)],
        MEDIUM_CHAIN,
        **SECOND_READ,
    ),
    *(
        follow(
            f"slow_endpoint_omits_a_new_log_beside_a_slow_one_that_trails_by_{block_count}_blocks",
            EXACT,
            [Since(Stage.HEAD, Delay(1, Route.BLOCKS)), Omit(is_late_log, Route.DATA)],
            replace(LONG_CHAIN, last_block=340),
            other_endpoints=[Endpoint(Since(Stage.HEAD, Delay(1.05, Route.BLOCKS), Trail(block_count, 340)))],
            **SECOND_READ,
        )
        for block_count in (0, 1, 6)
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
