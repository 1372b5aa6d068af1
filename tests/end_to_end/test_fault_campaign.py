"""The provider fault campaign tells its outcomes apart."""

import importlib
import subprocess
import sys
from argparse import Namespace
from pathlib import Path

import pytest

from tests.harness.known_issues import check_expected, mark_known_issue

pytestmark = pytest.mark.slow

CHAIN = {"chain.block_count": 2_000, "chain.event_count": 5_000, "chain.block_time": 0.2}
UNDETECTABLE_OMISSION = {"log_faults": [{"sources": ["V3Pool"], "share": 0.01}]}


def import_campaign(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).resolve().parents[2] / "benchmarks")
    return map(importlib.import_module, ("provider_faults", "fault_scenarios"))


@pytest.mark.parametrize(
    ("provider", "blocked_endpoints", "timeout", "expected_outcome"),
    [
        ({}, [], 60, "right"),
        (UNDETECTABLE_OMISSION, [], 60, "wrong_digest"),
        ({"pruned_before": 1_000}, [0], 60, "rightly_stalled"),
        ({"pruned_before": 1_000}, [], 3, "wrongly_stalled"),
    ],
)
def test_outcome_of_a_run(monkeypatch, provider, blocked_endpoints, timeout, expected_outcome):
    campaign, scenarios = import_campaign(monkeypatch)
    changes = [scenarios.Change(0, 0, provider)]
    scenario = scenarios.Scenario(
        "small", CHAIN, 1, [], initial_changes=changes, blocked_endpoints=blocked_endpoints
    )
    options = Namespace(runs=1, timeout=timeout, executable=None, output_directory=None)

    assert campaign.run_scenario(1, scenario, options).outcome == expected_outcome


def test_backfill_of_irregular_logs_does_not_pause(monkeypatch):
    campaign, scenarios = import_campaign(monkeypatch)
    seed, kinds = 335863005, ["range_start", "irregularities", "pruned_headers", "selective_pruning"]
    options = Namespace(runs=1, timeout=40, executable=None, output_directory=None)

    result = campaign.run_scenario(seed, scenarios.draw_scenario(seed, kinds, 0.5), options)

    assert result.outcome == "right"


def test_pruned_contract_stalls_a_chain_that_numbers_logs_by_transaction(monkeypatch):
    campaign, scenarios = import_campaign(monkeypatch)
    seed, options = 1056562125, Namespace(runs=1, timeout=20, executable=None, output_directory=None)

    assert campaign.run_scenario(seed, scenarios.draw_scenario(seed), options).outcome != "wrong_digest"


def test_pruned_contracts_stall_a_chain_whose_head_is_far_denser_than_its_history(monkeypatch):
    campaign, scenarios = import_campaign(monkeypatch)
    seed, options = 474894885, Namespace(runs=1, timeout=20, executable=None, output_directory=None)

    assert campaign.run_scenario(seed, scenarios.draw_scenario(seed), options).outcome != "wrong_digest"


def test_catch_up_without_blooms_waits_for_trailing_receipts(monkeypatch):
    campaign, _ = import_campaign(monkeypatch)
    seed, options = 223340219, Namespace(runs=1, timeout=20, executable=None, output_directory=None)

    assert campaign.run_scenario(seed, campaign.draw_head_scenario(seed), options).outcome != "wrong_digest"


def test_shard_boundary_is_exact_under_a_cap_that_drops_inner_logs(monkeypatch):
    campaign, scenarios = import_campaign(monkeypatch)
    seed, options = 440192181, Namespace(runs=1, timeout=20, executable=None, output_directory=None)

    assert campaign.run_scenario(seed, scenarios.draw_scenario(seed), options).outcome != "wrong_digest"


@mark_known_issue("No hash is confirmed, and the ranges are fetched again without a stall_reason")
def test_backfill_ends_although_a_batch_limit_is_worded_like_pruning():
    command = [sys.executable, "-m", "benchmarks.virtual_faults", "--runs=1", "--seed=57440724"]
    output = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True).stdout

    check_expected("seed 57440724 wrongly_stalled" not in output, output)
    assert "seed 57440724 right " in output
