"""A short seeded run of each kind of operation, and the same steps with one safeguard removed."""

import dataclasses
import itertools

import pytest

from tests.promises.checks import check_history
from tests.promises.groups import build_group_mark
from tests.promises.operations import OTHER_NETWORKS, STEP_FAULTS, Operator, start_operations
from tests.promises.promises import Promise
from tests.promises.recorder import Workload

pytestmark = build_group_mark("promise_operations")

WORKLOAD = Workload(seed=1, pause_seconds=0.15, action_interval=None)
PLANTED_BUG_WORKLOAD = Workload(
    seed=1, pause_seconds=0.15, action_interval=None, export_timeout=5, has_final_audit=False
)
CONSUMER_KINDS = ("poll consumer", "stream consumer", "anchor consumer")


async def test_promises_hold_through_operations(directory):
    async with start_operations(directory, WORKLOAD) as operator:
        await operator.repair_logs("omit", "history")
        await operator.restore_backup("config")
        await operator.reroute_provider(OTHER_NETWORKS[1])
        await operator.collect_garbage()
        await operator.replace_disks()
    report = check_history(directory)
    assert not report.violations, report.format()
    assert report.rollback_counts.keys() >= {
        *itertools.product(CONSUMER_KINDS, ["repair", "config", "restore"])
    }


@pytest.mark.parametrize(
    ("kind", "run_operation", "arguments", "node_count"),
    [
        ("restore", Operator.restore_backup, ["config"], 3),
        ("drain", Operator.drain_nodes, [], 5),
        ("disk replacement", Operator.replace_disks, [], 3),
    ],
    ids=["restore", "drain", "disk replacement"],
)
async def test_promises_hold_while_processes_fail_during_an_operation(
    directory, kind, run_operation, arguments, node_count
):
    async with start_operations(directory, WORKLOAD, node_count=node_count) as operator:
        operator.step_faults = STEP_FAULTS
        await run_operation(operator, *arguments)
    report = check_history(directory)
    print(report.format())
    assert not report.violations, report.format()
    assert report.operation_fault_counts[kind]


async def test_checker_catches_changes_that_consumers_are_not_told(directory):
    async with start_operations(directory, PLANTED_BUG_WORKLOAD, planted_bug="hide_changes") as operator:
        await operator.change_config()
        # These consumers have seen no change yet, so only the restore can make their copies wrong.
        await operator.restore_backup("logs")
    details = [item.detail for item in check_history(directory).violations if item.promise is Promise.COPY]
    for kind, operation in itertools.product(CONSUMER_KINDS, ["apply", "restore"]):
        assert any(detail.startswith(f"{kind} after {operation}") for detail in details), details


@pytest.mark.parametrize(
    ("planted_bug", "run_operation", "arguments", "expected_promise"),
    [
        ("keep_children_in_repair", Operator.repair_logs, ["add-child", "head"], Promise.COPY),
        ("accept_any_network", Operator.reroute_provider, [OTHER_NETWORKS[1]], Promise.COMPLETE),
        ("collect_referenced_objects", Operator.collect_garbage, [], Promise.COLLECTED),
        ("report_empty_replicas_healthy", Operator.replace_disks, ["storage"], Promise.REPLICATED),
    ],
)
async def test_checker_catches_planted_bug(
    directory, planted_bug, run_operation, arguments, expected_promise
):
    async with start_operations(directory, PLANTED_BUG_WORKLOAD, planted_bug=planted_bug) as operator:
        await run_operation(operator, *arguments)
    report = check_history(directory)
    print(report.format(example_count=1))
    assert expected_promise in report.broken_promises


async def test_checker_catches_copies_that_ignore_zones(directory):
    workload = dataclasses.replace(PLANTED_BUG_WORKLOAD, recovery_timeout=30)
    options = {"planted_bug": "ignore_zones", "node_count": 7, "zone_count": 3}
    async with start_operations(directory, workload, {}, **options) as operator:
        await operator.lose_zone()
    report = check_history(directory)
    print(report.format(example_count=1))
    assert Promise.ZONED in report.broken_promises
