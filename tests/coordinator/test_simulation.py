"""Seeded interleavings of late and duplicate commits, failovers, reorgs and operator commands."""

import contextlib
import os
from collections import Counter

import pytest

from chainfill.coordinator.maintenance import compaction
from chainfill.metastore.preconditions import records, sources
from tests.coordinator.operator_model import OperatedWorld

pytestmark = pytest.mark.slow

STEP_COUNT = 300
LIVE_STEP_COUNT = 100
"""These follow the first catch-up, since few seeds have a rollback during their backfill."""
SEEDS_PER_TEST = 125
SEED_COUNT = int(os.environ.get("CHAINFILL_SIMULATION_SEEDS", 1_000))


@pytest.fixture(autouse=True)
def merge_short_runs(monkeypatch):
    monkeypatch.setattr(compaction, "MIN_INLINE_COUNT", 3)
    monkeypatch.setattr(compaction, "UNFINALIZED_RECORD_COUNT", 6)


def run_seed(seed, crosses_finality=False):
    world = OperatedWorld(seed, crosses_finality)
    for step_count in STEP_COUNT, LIVE_STEP_COUNT:
        run_steps(world, step_count, crosses_finality)
    return world.counts


def run_steps(world, step_count, crosses_finality):
    checked_sequence = 0
    for _ in range(step_count):
        world.run_random_step()
        if world.state.sequence != checked_sequence:
            checked_sequence = world.state.sequence
            world.check_no_overlap()
            # Until a reorg below finality is detected, finalized records can't be right.
            if not crosses_finality:
                world.check_events()
    world.run_until_live()
    world.check_events()


@pytest.mark.parametrize("crosses_finality", [False, True])
@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, SEEDS_PER_TEST))
def test_invariants_hold_in_every_interleaving(first_seed, crosses_finality):
    counts = Counter()
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        try:
            counts += run_seed(seed, crosses_finality)
        except AssertionError as error:
            error.add_note(f"seed {seed}")
            raise
    operations = [
        "Append",
        "Compact",
        "Repair",
        "InvalidateSources",
        "ActivateConfig",
        "Reorg",
        "Finalize",
        "Prune",
    ]
    assert all(counts[name] > 20 for name in [*operations, "rejections", "combined"]), counts


@pytest.mark.parametrize(
    ("module", "rule"),
    [
        (records, "check_gate"),
        (records, "check_overlap"),
        (records, "check_branch"),
        (records, "check_replaced_range"),
        (records, "check_compacted_rows"),
        (records, "check_repaired_rows"),
        (sources, "check_invalidation"),
        (sources, "check_activation"),
        (sources, "check_prune"),
    ],
)
def test_simulation_detects_a_removed_precondition(monkeypatch, module, rule):
    monkeypatch.setattr(module, rule, lambda *_: None)
    with pytest.raises(AssertionError):
        for seed in range(500):
            with contextlib.suppress(KeyError):  # A crash in a later rule does not count as a detection.
                run_seed(seed, crosses_finality=rule == "check_branch")
