"""Transaction fields, calls and views across a reorg, and the same steps with a planted bug in each."""

from tests.promises import scenarios
from tests.promises.checks import check_history
from tests.promises.groups import build_group_mark
from tests.promises.promises import Promise
from tests.promises.recorder import Workload

pytestmark = build_group_mark("promise_faults")

SETTINGS = {"chain.event_count": 4_000}
WORKLOAD_OPTIONS = {"seed": 1, "pause_seconds": 0.15, "action_interval": None, "has_derived_data": True}


async def test_promises_hold_for_derived_data(directory):
    async with scenarios.start_scenario(directory, Workload(**WORKLOAD_OPTIONS), SETTINGS) as scenario:
        await scenarios.read_derived_data_across_reorg(scenario)
        await scenario.run_with_reorg(
            scenario.inject_fault("kill", "coordinator", [await scenario.find_leader()])
        )
    report = check_history(directory)
    assert not report.violations, report.format()
    assert report.answer_counts.keys() >= {"calls", "sql view", "ndjson"}


async def test_checker_catches_planted_bugs_in_derived_data(directory):
    workload = Workload(**WORKLOAD_OPTIONS, has_final_audit=False)
    planted_bugs = "keep_view_layers keep_call_rows join_first_transaction"
    async with scenarios.start_scenario(directory, workload, SETTINGS, planted_bug=planted_bugs) as scenario:
        await scenarios.read_derived_data_across_reorg(scenario)
    report = check_history(directory)
    print(report.format(example_count=1))
    # Each of these reads is affected by only one of the bugs.
    for promise, text in [
        (Promise.VIEW, "pool_totals"),
        (Promise.CALLS, "pool_states"),
        (Promise.COMPLETE, "audit"),
    ]:
        assert any(item.promise is promise and text in item.detail for item in report.violations), promise
