"""Comparisons that arrive after reorgs, repairs, merges, prunes and failovers never vouch for other rows."""

import itertools
import random
from collections import Counter, defaultdict

import pytest

from chainfill.metastore.assurance import RECHECKED_MARK, Assurance
from chainfill.metastore.manifest import RecordKind, SetAssurance
from chainfill.metastore.operations import Assure, Compact
from chainfill.metastore.preconditions import assurance
from chainfill.model.assurance import AssuranceLevel
from tests.coordinator.operator_model import FINGERPRINTS, OperatedWorld
from tests.coordinator.test_simulation import merge_short_runs, run_steps  # noqa: F401

pytestmark = pytest.mark.slow

SEED_COUNT = 25


class VerifiedWorld(OperatedWorld):
    def __init__(self, seed):
        self.verifier_rng = random.Random(seed)
        self.comparisons = []
        self.assured_rows = {}
        super().__init__(seed)

    def run_random_step(self):
        super().run_random_step()
        draw = self.verifier_rng.random()
        if draw < 0.15:
            self.start_comparison()
        elif draw < 0.25 and self.comparisons:
            self.finish_comparison()

    def map_stored_rows(self):
        """By kind, level and block, for the saved blocks."""
        rows = defaultdict(list, {key: [] for key in self.list_covered_blocks()})
        for record in self.state.records.values():
            for log in self.read_rows(record):
                rows[record.kind, log.level + record.kind, log.block_number].append(log)
        return dict(rows)

    def list_assured_blocks(self):
        coverage = self.state.assurance.get_coverage(RECHECKED_MARK)
        return {
            (kind, level, number)
            for kind, (level, fingerprint) in itertools.product(RecordKind, enumerate(FINGERPRINTS))
            for first_block, last_block in coverage.get_blocks(kind, fingerprint)
            for number in range(first_block, last_block + 1)
        }

    def start_comparison(self):
        if self.state.tip is not None:
            first_block = self.verifier_rng.randint(0, self.state.tip.number)
            last_block = first_block + self.verifier_rng.randint(0, 8)
            kind = self.verifier_rng.choice(list(RecordKind))
            levels = range(kind, 3 if kind is RecordKind.CHILDREN else len(self.definition.sources))
            fingerprints = tuple(FINGERPRINTS[level] for level in levels)
            evidence = SetAssurance(fingerprints, first_block, last_block, AssuranceLevel.RECHECKED, (kind,))
            stored = self.map_stored_rows()
            keys = itertools.product([kind], levels, range(first_block, last_block + 1))
            rows = {key: stored.get(key) for key in keys}
            # Rarely, a defective task claims blocks that have no record.
            if None not in rows.values() or last_block > self.state.tip.number + 4:
                self.comparisons.append((Assure(evidence, self.state.sequence), rows))

    def finish_comparison(self):
        operation, rows = self.comparisons.pop(self.verifier_rng.randrange(len(self.comparisons)))
        if None in rows.values() and self.map_stored_rows().keys() >= rows.keys():
            return
        previous_rows, self.assured_rows = self.assured_rows, self.assured_rows | rows
        if self.try_operation(operation) is not None:
            self.assured_rows = previous_rows
            self.counts["rejected comparisons"] += 1

    def commit_entry(self, entry):
        assured = self.list_assured_blocks()
        super().commit_entry(entry)
        if all(isinstance(operation, Compact) for operation in entry.operations):
            assert self.list_assured_blocks() == assured
            self.counts["merges of assured blocks"] += bool(assured)
        self.counts["clearings"] += not assured <= self.list_assured_blocks()
        if assured := self.list_assured_blocks():
            stored = self.map_stored_rows()
            assert all(key in stored and stored[key] == self.assured_rows[key] for key in assured)

    def fail_over(self):
        assured = self.list_assured_blocks() if self.entries else set()
        super().fail_over()
        assert self.list_assured_blocks() == assured


def run_seeds():
    counts = Counter()
    for seed in range(SEED_COUNT):
        world = VerifiedWorld(seed)
        for step_count in 200, 300:
            run_steps(world, step_count, crosses_finality=False)
        counts += world.counts
    return counts


def test_assured_blocks_have_the_rows_that_were_compared():
    counts = run_seeds()
    names = ["Assure", "rejected comparisons", "merges of assured blocks", "clearings", "Repair"]
    assert all(counts[name] > 10 for name in names), counts


@pytest.mark.parametrize(
    ("owner", "name"),
    [
        (assurance, "check_assurance"),
        (Assurance, "has_changed_since"),
        (Assurance, "clear_changed_blocks"),
        (Assurance, "clear_unsaved_blocks"),
    ],
)
def test_simulation_detects_a_removed_rule(monkeypatch, owner, name):
    monkeypatch.setattr(owner, name, lambda *_: None)
    with pytest.raises(AssertionError):
        run_seeds()
