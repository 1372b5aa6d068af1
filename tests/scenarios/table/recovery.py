"""A backfill, its recheck and its repairs keep their pace beside a fault, and regain it once that ends."""

import itertools

from tests.scenarios.chain import Chain, Scattered
from tests.scenarios.faults import (
    GETH_PRUNED,
    INTERNAL_ERROR,
    UNSUPPORTED,
    After,
    Cycle,
    Delay,
    During,
    Error,
    HttpStatus,
    Omit,
    Reply,
    Route,
    Since,
    Stage,
    When,
    cap_range,
    cap_results,
)
from tests.scenarios.scenario import EXACT, WITH_ROOT, WITHOUT_ROOT, Endpoint, Scenario
from tests.scenarios.table.head import LONG_CHAIN, follow

NO_BLOCK_CHECK = {"block_check_calls_per_second": 0}
RANGE_CAP = cap_range(500)
CHAIN = Chain(60_000, own=Scattered(40), other=Scattered(40), child=Scattered(300))
QUERY_FAILURES = {
    "fails": Reply(INTERNAL_ERROR, Route.LOGS),
    "refuses": Reply(UNSUPPORTED, Route.LOGS),
    "answers_500_to": Reply(HttpStatus(500), Route.LOGS),
    "answers_null_to": Reply(None, Route.LOGS),
    "ignores": Delay(10_000, Route.LOGS),
}
LATENCY = Delay(0.2, Route.BLOCKS)


def omit_across_multiples(step):
    """Each range ends at the next multiple of `step`."""
    return Omit(lambda log, call: log.block // step > call.block // step, Route.RANGE)


def spend_quota(query_count):
    counter = itertools.count()
    return After(
        lambda call: call.route in Route.LOGS and next(counter) >= query_count,
        Reply(HttpStatus(429), Route.LOGS),
    )


ROWS = [
    *(
        Scenario(
            f"endpoint_{index}_{name}_every_log_query_after_{seconds}_seconds",
            EXACT,
            [RANGE_CAP, *faults[index]],
            CHAIN,
            variants=WITH_ROOT,
            other_endpoints=[Endpoint(RANGE_CAP, *faults[1 - index])],
            timeout_seconds=70,
        )
        for name, fault in QUERY_FAILURES.items()
        for index, seconds in ((1, 0), (0, 1))
        for faults in [([When(lambda call, seconds=seconds: call.seconds >= seconds, fault)], [])]
    ),
    *(
        Scenario(
            f"quota_for_logs_is_spent_after_{count}_queries",
            EXACT,
            [cap_range(20)],
            Chain(6_000, own=Scattered(5), other=Scattered(5)),
            variants=WITH_ROOT,
            other_endpoints=[Endpoint(cap_range(20), spend_quota(count))],
            timeout_seconds=70,
        )
        for count in (25, 150)
    ),
    Scenario(
        "endpoint_hangs_while_its_responses_are_tested",
        EXACT,
        [
            After(
                lambda call: call.stage == Stage.RESTART and call.seconds > 2,
                Delay(1_000, Route.BLOCKS | Route.OTHER),
            )
        ],
        Chain(3_000, own=range(1, 3_001, 3), other=(), finality_depth=64),
        variants=WITH_ROOT,
        other_endpoints=[Endpoint(Delay(0.05, Route.BLOCKS))],
        restart_block=300,
        timeout_seconds=50,
    ),
    Scenario(
        "ranges_of_over_4_blocks_omit_logs_for_20_seconds",
        EXACT,
        [
            During(
                Stage.BACKFILL, Omit(lambda log, call: len(call.blocks) > 4 and log.row % 3 == 1), seconds=20
            ),
            When(lambda call: call.seconds > 4, LATENCY),
        ],
        Chain(400_000, own=Scattered(100), other=Scattered(20)),
        variants=WITH_ROOT,
        endpoint_options=NO_BLOCK_CHECK,
        timeout_seconds=120,
    ),
    *(
        Scenario(
            f"shards_end_every_{step}_blocks",
            EXACT,
            [omit_across_multiples(step)],
            Chain(40_000, own=Scattered(15), other=Scattered(15)),
            variants=WITH_ROOT,
            endpoint_options=NO_BLOCK_CHECK,
            timeout_seconds=120,
        )
        for step in (500, 4_096)
    ),
    Scenario(
        "address_limit_reads_like_a_rate_limit_beside_a_pruned_backend",
        EXACT,
        [
            Reply(Error("limit exceeded", -32_005), Route.LOGS, lambda call: len(call.addresses) > 20),
            When(
                lambda call: len(call.blocks) == 1,
                Cycle([True] * 5 + [False], Reply(GETH_PRUNED, Route.LOGS)),
            ),
        ],
        address_count=300,
        variants=WITH_ROOT,
        endpoint_options=NO_BLOCK_CHECK,
        timeout_seconds=40,
    ),
    Scenario(
        "recheck_by_address_lacks_the_stored_system_logs",
        EXACT,
        [Since(Stage.RESTART, Omit(lambda log, call: log.is_system and call.addresses))],
        Chain(6_000, system=Scattered(60)),
        endpoint_options=NO_BLOCK_CHECK,
        chain_options={"required_assurance": "fetched"},
        restart_block=5_999,
        timeout_seconds=120,
    ),
    Scenario(
        "checks_of_the_recheck_omit_logs_for_one_address",
        EXACT,
        [RANGE_CAP, Since(Stage.RESTART, Omit(lambda _, call: len(call.addresses) == 1, Route.RANGE))],
        Chain(20_000, own=Scattered(1_500), other=Scattered(50)),
        variants=WITH_ROOT,
        endpoint_options=NO_BLOCK_CHECK,
        chain_options={"required_assurance": "fetched"},
        address_count=3,
        restart_block=19_999,
        timeout_seconds=120,
    ),
    Scenario(
        "blocks_above_the_result_cap_are_rechecked_at_200_ms",
        EXACT,
        [cap_results(100), LATENCY],
        Chain(2_000, own=[*range(1, 2_000, 5), *[*range(1_000, 1_100)] * 101], other=()),
        variants=WITHOUT_ROOT,
        endpoint_options=NO_BLOCK_CHECK,
        timeout_seconds=60,
    ),
    follow(
        "every_third_new_block_needs_a_repair_at_600_ms",
        EXACT,
        [
            Omit(lambda log, _: log.block > 306 and log.block % 3 == 0 and log.index == 1, Route.DATA),
            Since(Stage.HEAD, Delay(0.6, Route.BLOCKS)),
        ],
        LONG_CHAIN,
        variants=WITHOUT_ROOT,
        other_endpoints=[Endpoint(Since(Stage.HEAD, Delay(0.6, Route.BLOCKS)))],
        max_lag_blocks=24,
    ),
]
