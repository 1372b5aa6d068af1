"""When a recheck task ends early, so that the next one has other filters."""

from chainfill.ingest.recheck.excess import ExcessRate
from chainfill.ingest.recheck.filter_choice import PlanProgress, Workload
from chainfill.ingest.source_filters import SourceFilter
from chainfill.model.abi.declarations import parse_entries
from chainfill.rpc.endpoints.permits import EndpointLimits

LIMITS = EndpointLimits()
EVENTS = parse_entries(["Swap(uint256 amount)"], "events").events
SOURCE_FILTERS = [SourceFilter("pools", 0, 0, EVENTS, 180_000, frozenset(), False)]
LOG_COUNT = 3_000_000


def build_workload(log_count):
    return Workload(log_count // 100, log_count, LIMITS)


LISTS = build_workload(LOG_COUNT).choose_plan(SOURCE_FILTERS, {})
HIGH_RATES = {LISTS[0].key: ExcessRate(0, 2.0, 0.5, True)}


def has_cheaper_plan(query_count, finished_count, rates, is_trial=False):
    workloads = map(build_workload, (finished_count, LOG_COUNT - finished_count))
    return PlanProgress(LISTS, query_count, *workloads).has_cheaper_plan(SOURCE_FILTERS, rates, is_trial)


def test_one_response_with_many_other_logs_ends_only_a_trial():
    assert LISTS[0].filter_count == 33
    assert has_cheaper_plan(1, 5_000, HIGH_RATES, is_trial=True)
    assert not has_cheaper_plan(1, 5_000, HIGH_RATES)


def test_lists_finish_their_task_although_a_scan_would_suit_its_last_blocks():
    assert not has_cheaper_plan(305, LOG_COUNT - 100_000, {})


def test_plan_that_has_wasted_calls_gives_way():
    assert has_cheaper_plan(100, 300_000, HIGH_RATES)
    assert has_cheaper_plan(50, 0, HIGH_RATES)
