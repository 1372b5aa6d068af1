"""Several faults at once, with which runs of the provider campaign have stalled or taken 372,000 calls."""

from tests.scenarios.chain import Chain, Scattered
from tests.scenarios.faults import (
    Alter,
    Backend,
    Delay,
    During,
    EditLogs,
    Error,
    Lag,
    Omit,
    Reply,
    Route,
    Stage,
    cap_range,
    cap_silently,
)
from tests.scenarios.scenario import EXACT, WITH_ROOT, Scenario

RESULT_CAP_ERROR = Error("query returned more than 10000 results", -32_005)


def cut_start(logs, call):
    """The response keeps its last logs, and those of `fromBlock`."""
    return [log for log in logs[:-300] if log.block == call.block] + logs[-300:]


def build_row(name, faults, chain, max_call_count, **options):
    return Scenario(name, EXACT, faults, chain, variants=WITH_ROOT, max_call_count=max_call_count, **options)


ROWS = [
    build_row(
        "cut_start_and_a_hidden_cap",
        [cap_range(500), EditLogs(cut_start), cap_silently(256, "partition")],
        Chain(3_000, own=Scattered(0.5)),
        3_000,
    ),
    build_row(
        "outage_during_the_search_for_a_workaround",
        [
            Omit(lambda log, call: call.addresses and log.row % 2),
            During(Stage.BACKFILL, Reply([], Route.RANGE, lambda call: call.blocks[-1] < 19_990), seconds=12),
        ],
        Chain(20_000, own=Scattered(10), other=Scattered(10)),
        10_000,
        endpoint_options={"max_requests_per_second": 200},
    ),
    build_row(
        "malformed_logs_of_other_contracts_in_a_repeated_scan",
        [
            cap_range(100),
            Reply(Error("too many addresses"), Route.LOGS, lambda call: len(call.addresses) > 1),
            Alter(lambda log, _: log.address.endswith("d0d0") and log.row % 20 == 0, {"data": "0x1"}),
            Delay(0.5, Route.RANGE),
        ],
        Chain(3_000, own=Scattered(3), child=Scattered(3), has_other_topics=False),
        2_000,
        timeout_seconds=60,
    ),
    build_row(
        "one_topic_for_each_filter_and_empty_responses",
        [
            cap_range(500),
            Reply(RESULT_CAP_ERROR, Route.LOGS, lambda call: len(call.topics) > 1),
            Backend(0.5, Reply([], Route.LOGS)),
        ],
        Chain(own=Scattered(600), other=Scattered(60)),
        12_000,
        topic_count=8,
    ),
    build_row(
        "wide_ranges_lack_half_beside_a_lagging_backend",
        [
            cap_range(2_000),
            Omit(lambda log, call: len(call.blocks) > 256 and log.block % 2),
            Backend(0.3, Lag(5_700)),
        ],
        Chain(),
        12_000,
    ),
]
