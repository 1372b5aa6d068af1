"""Several faults at once, with which runs of the provider campaign have stalled or taken 372,000 calls."""

from tests.scenarios.chain import Chain, Scattered, format_block_hash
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
from tests.scenarios.scenario import EXACT, WITH_ROOT, WITHOUT_ROOT, Endpoint, Scenario
from tests.scenarios.table.common import set_parent_hash

RESULT_CAP_ERROR = Error("query returned more than 10000 results", -32_005)
ONE_ADDRESS = Reply(Error("too many addresses"), Route.LOGS, lambda call: len(call.addresses) > 1)
"""It makes a scan by topics the cheapest plan."""


def is_rare_unrelated_log(log, _):
    return log.address.endswith("d0d0") and log.row % 20 == 0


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
            ONE_ADDRESS,
            Alter(is_rare_unrelated_log, {"data": "0x1"}),
            Delay(0.5, Route.RANGE),
        ],
        Chain(3_000, own=Scattered(3), child=Scattered(3), has_other_topics=False),
        2_000,
        timeout_seconds=60,
    ),
    Scenario(
        "unrelated_logs_are_altered_on_one_of_two_endpoints",
        EXACT,
        [cap_range(100), ONE_ADDRESS, Alter(is_rare_unrelated_log, {"data": None}, Route.DATA)],
        Chain(2_000, own=Scattered(3), child=Scattered(3), has_other_topics=False),
        other_endpoints=[Endpoint(cap_range(100), ONE_ADDRESS)],
        variants=WITHOUT_ROOT,
        timeout_seconds=30,
    ),
    build_row(
        "late_first_block_and_an_unlinked_parent_near_a_skipped_number",
        [set_parent_hash(1_250, format_block_hash(2**40))],
        Chain(1_300, first_block=700, skipped={1_200}),
        2_000,
        timeout_seconds=30,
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
