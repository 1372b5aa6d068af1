"""The recheck takes no `[]` without evidence, and ends for every honest endpoint."""

import math
from dataclasses import replace
from functools import partial

from tests.scenarios.chain import Chain, Scattered, format_block_hash
from tests.scenarios.faults import (
    INTERNAL_ERROR,
    ZERO_BLOOMS,
    After,
    Alter,
    Backend,
    Delay,
    During,
    EditReceipts,
    Error,
    Lag,
    Omit,
    Reply,
    Route,
    Since,
    Stage,
    cap_range,
    cap_results,
    match_all,
)
from tests.scenarios.scenario import (
    EXACT,
    RECHECKED,
    STALLED,
    WITH_ROOT,
    WITHOUT_ROOT,
    Endpoint,
    Scenario,
    WorkerOutage,
)
from tests.scenarios.table.common import format_foreign_hash, omit_across, omit_blocks

RARE_BLOCKS = [1_450]
QUIET_CHAIN = Chain(3_000, own=[20, *RARE_BLOCKS, 2_800], other=Scattered(50), has_state_roots=False)
RANGE_CAP = cap_range(100)
BEYOND_HEAD = Error("block range extends beyond current head block")
NO_BLOCK_CHECK = {"block_check_calls_per_second": 0}
RECHECK_REQUIRED = {"required_assurance": "rechecked"}


def is_range_query(call):
    return call.route == Route.RANGE


def is_rare_log(index, log, _):
    return log.block in RARE_BLOCKS and log.index == index


def fail_at_block(number, seconds):
    """Its calls about that block fail until `seconds` after the first query of it alone."""
    start_seconds = math.inf

    def has_failed(call):
        nonlocal start_seconds
        if call.route == Route.RANGE and call.blocks == range(number, number + 1):
            start_seconds = min(start_seconds, call.seconds)
        return number in call.blocks and call.seconds < start_seconds + seconds

    return Reply(INTERNAL_ERROR, Route.BLOCKS, has_failed)


def build_worker_outage_row(outage, rate):
    """The faulty endpoint has finished its recheck before `outage`, and the honest one has not."""
    last_block = 1_000 * rate
    number, verb = last_block - 1_550, "hang" if outage.is_hanging else "fail"
    return Scenario(
        f"requests_of_the_workers_{verb}_for_{outage.seconds}_seconds_at_{rate}_calls_a_second",
        EXACT,
        [omit_blocks([number]), Reply([], Route.RECEIPTS, lambda call: call.block == number), RANGE_CAP],
        Chain(last_block, own=[20, number, last_block - 200], other=Scattered(50)),
        variants=WITH_ROOT,
        endpoint_options=NO_BLOCK_CHECK,
        other_endpoints=[Endpoint(RANGE_CAP, max_requests_per_second=rate, **NO_BLOCK_CHECK)],
        chain_options=RECHECK_REQUIRED,
        worker_outage=outage,
        timeout_seconds=600,
    )


ROWS = [
    *(
        build_worker_outage_row(WorkerOutage(30, seconds, is_hanging), rate)
        for is_hanging in (False, True)
        # At the lower rate, the outage comes during the honest endpoint's admission.
        for seconds, rate in ((30, 5), (30, 20), (100, 20))
    ),
    replace(
        build_worker_outage_row(WorkerOutage(30, 100, True, min_request_bytes=1_200), 20),
        name="large_requests_of_the_workers_hang",
        address_count=60,
        endpoint_options={"block_check_calls_per_second": 5},
    ),
    *(
        Scenario(
            f"added_honest_endpoint_{name}",
            RECHECKED,
            [omit_blocks(RARE_BLOCKS, Route.DATA), RANGE_CAP],
            QUIET_CHAIN,
            variants=WITHOUT_ROOT,
            endpoint_options=NO_BLOCK_CHECK,
            other_endpoints=[Endpoint(fault, RANGE_CAP, is_added=True, **NO_BLOCK_CHECK)],
            restart_block=2_990,
            is_every_query_wrong=True,
            timeout_seconds=120,
        )
        for name, fault in (
            (
                "restarts_with_an_older_database",
                After(is_range_query, During(Stage.RESTART, Lag(150), seconds=15)),
            ),
            ("rebuilds_its_log_index", During(Stage.RESTART, omit_blocks(range(150, 3_001)), seconds=15)),
            ("has_a_backend_that_lags", During(Stage.RESTART, Backend(0.7, Lag(150)), seconds=15)),
        )
    ),
    *(
        Scenario(
            f"first_read_has_lost_the_logs_behind_a_shard_boundary_at_{boundary}",
            RECHECKED,
            [
                cap_range(500),
                ZERO_BLOOMS,
                During(Stage.BACKFILL, omit_blocks(range(boundary, boundary + 490), Route.DATA)),
                Since(Stage.RESTART, omit_across(boundary)),
            ],
            Chain(20_000, own=Scattered(13), other=()),
            variants=WITHOUT_ROOT,
            endpoint_options=NO_BLOCK_CHECK,
            chain_options={"required_assurance": "fetched"},
            restart_block=19_990,
            timeout_seconds=120,
        )
        for boundary in (6_814, 12_040)
    ),
    *(
        Scenario(
            f"honest_endpoint_fails_for_8_seconds_at_the_omitted_{name}",
            expected,
            [Omit(partial(is_rare_log, index), Route.DATA), RANGE_CAP],
            replace(QUIET_CHAIN, own=[20, *RARE_BLOCKS * 2, 2_800]),
            variants=WITHOUT_ROOT,
            endpoint_options=NO_BLOCK_CHECK,
            chain_options=RECHECK_REQUIRED,
            other_endpoints=[Endpoint(fail_at_block(RARE_BLOCKS[0], 8), RANGE_CAP, **NO_BLOCK_CHECK)],
        )
        # Only a gap in the receipts' `logIndex` tells an omission from the other endpoint's false log.
        for name, index, expected in (("log", 0, EXACT), ("last_log", 1, STALLED))
    ),
    *(
        Scenario(
            f"block_check_corrects_a_timestamp{name}",
            RECHECKED,
            [Alter(lambda log, _: log.block == 153, {"blockTimestamp": "0x6553f100"})],
            Chain(300, own=range(3, 300, 10)),
            variants=WITH_ROOT,
            other_endpoints=endpoints,
            restart_block=290,
            compares_timestamps=True,
            is_every_query_wrong=True,
            timeout_seconds=60,
        )
        for name, endpoints in (
            ("", []),
            (
                "_beside_logs_without_one",
                [Endpoint(Alter(match_all, {"blockTimestamp": None}), is_added=True)],
            ),
        )
    ),
    *(
        Scenario(
            f"timestamps_are_wrong_beside_logs_without_one{name}",
            EXACT,
            [
                Alter(lambda log, _: log.block % 100 == 53, {"blockTimestamp": "0x6553f100"}),
                RANGE_CAP,
            ],
            Chain(3_000, own=range(3, 2_900, 10)),
            variants=WITH_ROOT,
            endpoint_options=NO_BLOCK_CHECK,
            other_endpoints=[
                Endpoint(Alter(match_all, {"blockTimestamp": None}), RANGE_CAP, *faults, **NO_BLOCK_CHECK)
            ],
            chain_options=RECHECK_REQUIRED,
            compares_timestamps=True,
            timeout_seconds=120,
        )
        for name, faults in (
            ("", []),
            ("_of_an_endpoint_that_starts_late", [During(Stage.BACKFILL, Delay(1, Route.LOGS), seconds=5)]),
        )
    ),
    Scenario(
        "raised_level_corrects_a_timestamp_beside_logs_without_one",
        RECHECKED,
        [Alter(lambda log, _: log.block == 153, {"blockTimestamp": "0x6553f100"})],
        Chain(300, own=range(3, 300, 10)),
        variants=WITH_ROOT,
        endpoint_options=NO_BLOCK_CHECK,
        other_endpoints=[
            Endpoint(
                Alter(match_all, {"blockTimestamp": None}),
                During(Stage.BACKFILL, Reply(INTERNAL_ERROR, Route.BLOCKS)),
                **NO_BLOCK_CHECK,
            )
        ],
        first_chain_options={"required_assurance": "fetched", "recheck": False},
        chain_options=RECHECK_REQUIRED,
        restart_block=290,
        compares_timestamps=True,
        timeout_seconds=60,
    ),
    *(
        Scenario(
            f"only_old_blocks_have_logs_and_no_{name}_has_the_hash_of_its_header",
            EXACT,
            [Alter(match_all, format_foreign_hash, Route.DATA), *faults],
            Chain(1_500, own=range(7, 500, 7), other=()),
            endpoint_options={"block_check_calls_per_second": 2_000},
            new_block_count=10,
            timeout_seconds=60,
        )
        for name, faults in (
            ("log", []),
            ("receipt", [EditReceipts({"blockHash": format_block_hash(2**40)})]),
        )
    ),
    Scenario(
        "second_endpoint_has_a_stopped_backend_that_refuses_later_blocks",
        EXACT,
        [],
        Chain(60_000, own=Scattered(800), other=()),
        variants=WITH_ROOT,
        endpoint_options=NO_BLOCK_CHECK,
        other_endpoints=[
            Endpoint(
                cap_range(2_000),
                Backend(
                    0.5, Lag(30_000), Reply(BEYOND_HEAD, Route.RANGE, lambda call: call.blocks[-1] > 30_000)
                ),
                **NO_BLOCK_CHECK,
            )
        ],
        max_call_count=8_000,
    ),
    Scenario(
        "second_endpoint_falls_back_to_an_older_database",
        EXACT,
        [cap_range(500)],
        Chain(30_000, own=[*range(1, 3_000, 10), *range(3_000, 30_000, 1_700), 29_900], other=()),
        variants=WITH_ROOT,
        endpoint_options=NO_BLOCK_CHECK,
        other_endpoints=[
            Endpoint(
                cap_range(500),
                After(
                    lambda call: (
                        is_range_query(call) and 3_000 < call.block < 6_000 and len(call.blocks) > 400
                    ),
                    Lag(19_000),
                ),
                **NO_BLOCK_CHECK,
            )
        ],
        timeout_seconds=60,
    ),
    Scenario(
        "many_blocks_in_a_row_exceed_the_result_cap",
        EXACT,
        [cap_results(100)],
        Chain(2_000, own=[*range(1, 2_000, 5), *[*range(1_000, 1_100)] * 101], other=()),
        variants=WITHOUT_ROOT,
        endpoint_options=NO_BLOCK_CHECK,
        chain_options=RECHECK_REQUIRED,
        timeout_seconds=20,
    ),
    Scenario(
        "range_cap_has_an_unknown_text_and_some_requests_hang",
        EXACT,
        [
            Reply(Error("declined"), Route.RANGE, lambda call: len(call.blocks) > 500),
            Backend(0.15, Delay(1_000, Route.RANGE)),
        ],
        Chain(20_000, own=Scattered(50)),
        variants=WITH_ROOT,
        chain_options=RECHECK_REQUIRED,
        timeout_seconds=60,
    ),
    Scenario(
        "queries_have_the_system_logs_and_half_of_the_others",
        EXACT,
        [Omit(lambda log, _: log.row % 2 and not log.is_system)],
        Chain(200, own=[*range(1, 201)] * 2, other=(), system=range(1, 200, 3)),
        chain_options=RECHECK_REQUIRED,
        timeout_seconds=120,
    ),
]
