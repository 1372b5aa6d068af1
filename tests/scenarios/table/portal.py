"""A portal saves calls, and no fault of it that the samples can meet changes an answer."""

from dataclasses import replace

from tests.scenarios.chain import CHILD, FACTORY, POLYGON_CHAIN_ID, SECOND, Chain, Scattered, format_hash
from tests.scenarios.faults import (
    NO_RECEIPTS,
    Alter,
    Backend,
    Delay,
    During,
    EditHeaders,
    EditLogs,
    HttpStatus,
    Lag,
    Omit,
    Reply,
    Route,
    Stage,
    When,
    cap_range,
    cap_silently,
    match_all,
    prune_silently,
)
from tests.scenarios.scenario import EXACT, RECHECKED, STALLED, WITH_ROOT, Endpoint, Scenario

CHAIN = Chain(4_000, own=Scattered(10), other=Scattered(10), child=[1_200, *range(1_300, 4_000, 90)])
RANGE_CAP = cap_range(200)
NO_RECHECK = {"chain_options": {"recheck": False}, "is_recheck_possible": False}
ANY_ROUTE = Route.RANGE | Route.OTHER
NO_BLOCK_CHECK = {"block_check_calls_per_second": 0}
NO_TIMESTAMPS = Alter(match_all, {"blockTimestamp": None})
RARE_WRONG_TIMESTAMP = EditHeaders(
    lambda header: {"timestamp": "0x6553f100"} if int(header["number"], 16) == 2_290 else {}
)


def define_row(name, *portal_faults, expected=EXACT, faults=(), **options):
    options = {
        "chain": CHAIN,
        "variants": WITH_ROOT,
        "endpoint_options": {"max_requests_per_second": 50},
    } | options
    return Scenario(name, expected, [RANGE_CAP, *faults], portal_faults=list(portal_faults), **options)


def define_saving_row(name, *portal_faults, **options):
    """Without the portal, the scan alone would take 2,000 calls."""
    return define_row(
        name, *portal_faults, faults=[cap_range(2)], max_call_count=700, **NO_RECHECK, **options
    )


def is_system_log(log, _):
    return log.is_system


def repeat_log(logs, _):
    return [item for log in logs for item in (log, log.change(logIndex="0xff"))[: 1 + (log.row % 5 == 0)]]


ROWS = [
    define_saving_row("honest"),
    define_saving_row("skipped_blocks", chain=replace(CHAIN, skipped=set(range(1, 3_900, 2)))),
    define_saving_row("overloaded", Backend(0.3, Reply(HttpStatus(529), ANY_ROUTE))),
    define_saving_row("random_errors", Backend(0.2, Reply(HttpStatus(503), ANY_ROUTE))),
    define_row("catch_up", restart_block=1_250, faults=[cap_range(1)], max_call_count=1_500, **NO_RECHECK),
    define_saving_row("restarts", Delay(1, Route.RANGE), restart_delays=(5, 3)),
    define_row("required_recheck", chain_options={"required_assurance": "rechecked"}),
    define_row("down", Reply(HttpStatus(503), ANY_ROUTE)),
    define_row("returns", During(Stage.BACKFILL, Reply(HttpStatus(502), ANY_ROUTE), seconds=10)),
    define_row("key_refused", Reply(HttpStatus(403), Route.RANGE)),
    define_saving_row("long_streams_hang", Delay(1e6, Route.RANGE, lambda call: len(call.blocks) > 700)),
    define_row("long_streams_are_empty", Reply(b"", Route.RANGE, lambda call: len(call.blocks) > 700)),
    define_row("lags", Lag(2_500)),
    define_row("gap", Reply(HttpStatus(204), Route.RANGE, lambda call: 1_500 <= call.block < 2_500)),
    define_row(
        "another_network", EditHeaders(lambda header: {"hash": format_hash(9, int(header["number"], 16))})
    ),
    define_row(
        "another_network_in_long_streams",
        EditHeaders(lambda header: {"hash": "0x" + "ab" * 32}, lambda call: len(call.blocks) > 700),
    ),
    define_row(
        "other_timestamps", EditHeaders(lambda header: {"timestamp": hex(int(header["timestamp"], 16) + 1)})
    ),
    define_row(
        "other_numbering",
        Alter(match_all, lambda log: {"logIndex": hex(log.index + 1)}),
        compares_indexes=True,
    ),
    define_row("old_logs_missing", Omit(lambda log, _: log.block < 1_500)),
    define_row("some_logs_altered", Alter(lambda log, _: log.row % 5 == 0, {"data": "0x" + "77" * 32})),
    define_row("false_logs", EditLogs(repeat_log)),
    define_row("long_streams_lack_logs", When(lambda call: len(call.blocks) > 700, Omit(match_all))),
    define_row(
        "contract_missing",
        Omit(lambda log, _: log.address == SECOND),
        chain=replace(CHAIN, second=Scattered(40)),
    ),
    define_row("system_logs", Omit(is_system_log), chain=replace(CHAIN, system=Scattered(40))),
    define_row(
        "rare_system_log_of_a_known_chain",
        Omit(is_system_log),
        chain=replace(CHAIN, system=[2_777], chain_id=POLYGON_CHAIN_ID),
    ),
    define_row(
        "rare_log_missing",
        Omit(lambda log, _: log.block == 2_650 and log.address == CHILD),
        expected=RECHECKED,
    ),
    define_row("creation_missing", Omit(lambda log, _: log.address == FACTORY), expected=RECHECKED),
    define_row(
        "rare_false_log_across_restarts",
        Alter(lambda log, _: log.block == 2_650 and log.address == CHILD, {"data": "0x" + "77" * 32}),
        expected=RECHECKED,
        restart_block=3_900,
    ),
    *(
        define_row(
            f"rare_wrong_timestamp_beside_{name}",
            RARE_WRONG_TIMESTAMP,
            faults=faults,
            other_endpoints=[Endpoint(RANGE_CAP, *item, **NO_BLOCK_CHECK) for item in other_faults],
            endpoint_options={"max_requests_per_second": 50} | NO_BLOCK_CHECK,
            chain_options={"required_assurance": "rechecked"},
            compares_timestamps=True,
            timeout_seconds=90,
        )
        for name, faults, other_faults in (
            ("logs_with_one", [], []),
            ("logs_without_one", [NO_TIMESTAMPS], []),
            ("two_endpoints_without_one", [NO_TIMESTAMPS], [[NO_TIMESTAMPS]]),
            # The portal's samples miss these, so the recheck needs their headers.
            (
                "rare_logs_without_one",
                [Alter(lambda log, _: log.block == 2_290, {"blockTimestamp": None})],
                [],
            ),
        )
    ),
    define_row("endpoint_is_empty_at_random", faults=[Backend(0.2, Reply([], Route.RANGE))]),
    define_row("endpoint_cuts_responses", faults=[cap_silently(16), NO_RECEIPTS]),
    define_row("endpoint_is_pruned", faults=[prune_silently(1_500)], expected=STALLED),
]
