"""The short seeded run, and the same steps against an indexer with one safeguard removed."""

import asyncio

import pytest

from tests.promises import scenarios
from tests.promises.checks import check_history
from tests.promises.deployment import START_TIMEOUT_SECONDS
from tests.promises.groups import build_group_mark
from tests.promises.promises import Promise
from tests.promises.recorder import Workload

pytestmark = build_group_mark("promise_faults")

HTTP_INTERFACES = {
    *("status", "events", "children", "stream", "rpc"),
    *("ndjson", "arrow", "raw arrow", "sql", "sql aggregate", "sql groups", "sql events", "view"),
}
HELD_DISCOVERY = {
    "chain.pinned_creation_block": 12_000,
    "provider.stalls": [
        {"first_block": 12_000, "last_block": 12_000, "seconds": 3_600, "target": "discovery"}
    ],
}


async def test_promises_hold_under_faults(directory):
    workload = Workload(seed=1, pause_seconds=0.15, action_interval=None, has_sink=True)
    async with scenarios.start_scenario(directory, workload, HELD_DISCOVERY) as scenario:
        await scenarios.fail_during_discovery(scenario)
        await scenario.run_with_reorg(scenario.inject_fault("kill", "metadata", [0]), "deep")
        await scenarios.crash_after_backfill(scenario)
        await scenarios.pause_all_coordinators(scenario)
        await scenarios.resume_deposed_leader(scenario)
        for reorg_kind, fault in [
            ("same height", ("old-disk", None, [1], 2)),
            ("shorter", ("flip-bits", "api", [0])),
            ("A-B-A", ("empty-disk", None, [2])),
            ("below finality", ("flip-bits", "storage", scenario.deployment.indexes)),
            ("burst", ("kill", None, [0, 1], 2)),
        ]:
            await scenario.run_with_reorg(scenario.inject_fault(*fault), reorg_kind)
            await scenario.wait_for_head()
        await scenarios.poll_across_reorg(scenario)
        await scenarios.wait_for_answers(scenario, HTTP_INTERFACES)
    report = check_history(directory)
    assert not report.violations, report.format()
    assert report.sink_copy_count == 1
    assert report.answer_counts.keys() >= HTTP_INTERFACES
    assert report.refusal_counts.keys() >= {"incomplete_range", "stale_head", "reorg"}


async def test_promises_hold_while_sources_are_added(directory):
    workload = Workload(seed=1, pause_seconds=0.15, action_interval=None)
    async with scenarios.start_scenario(directory, workload, {}, changes_config=True) as scenario:
        await scenarios.add_sources(scenario)
    report = check_history(directory)
    assert not report.violations, report.format()
    assert report.config_switch_counts == dict.fromkeys(scenario.deployment.indexes, 1)


@pytest.mark.parametrize(
    ("planted_bug", "settings", "run_step", "expected_promises"),
    [
        ("remove_discovery_gate", HELD_DISCOVERY, scenarios.fail_during_discovery, {Promise.COMPLETE}),
        ("remove_fencing", {}, scenarios.resume_deposed_leader, {Promise.MONOTONIC, Promise.COUNTS}),
        ("remove_freshness_check", {}, scenarios.pause_all_coordinators, {Promise.FRESH}),
        ("commit_before_upload", {}, scenarios.crash_after_backfill, {Promise.DURABLE}),
    ],
    ids=["no discovery gate", "no fencing", "no freshness check", "commit before upload"],
)
async def test_checker_catches_planted_bug(directory, planted_bug, settings, run_step, expected_promises):
    workload = Workload(seed=1, pause_seconds=0.15, action_interval=None, recovery_timeout=20)
    async with scenarios.start_scenario(directory, workload, settings, planted_bug=planted_bug) as scenario:
        if run_step in (scenarios.resume_deposed_leader, scenarios.pause_all_coordinators):
            # They need blocks at the head, and under load the backfill outlasts `recovery_timeout`.
            assert await scenario.recorder.wait_for_status(
                lambda status: status["state"] == "live", START_TIMEOUT_SECONDS
            )
        await run_step(scenario)
    report = check_history(directory)
    print(report.format(example_count=1))
    assert report.broken_promises & expected_promises


async def test_checker_catches_planted_bugs_in_the_status_and_the_keys(directory):
    workload = Workload(seed=1, pause_seconds=0.15, action_interval=None, has_final_audit=False)
    planted_bugs = "ignore_required_assurance resolve_previous_watermark serve_revoked_keys"
    async with scenarios.start_scenario(
        directory, workload, {"chain.event_count": 4_000}, planted_bug=planted_bugs, is_public=False
    ) as scenario:
        await scenario.wait_for_head()
        # The watermark then stands still, so every query is compared with a status that has shown it.
        await scenario.chain.control.post("/actions", action="pause")
        await asyncio.sleep(10)
    report = check_history(directory)
    print(report.format(example_count=1))
    assert report.broken_promises >= {Promise.REQUIRED, Promise.REPORTED, Promise.AUTHORIZED}
