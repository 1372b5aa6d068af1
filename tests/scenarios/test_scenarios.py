"""Runs the table. `python -m tests.scenarios --help` shows how to run and debug single rows."""

import json
import os
import subprocess
import sys
import zlib
from pathlib import Path

import pytest

from tests.scenarios.__main__ import FETCHED_SUFFIX
from tests.scenarios.scenario import WRONG_READS
from tests.scenarios.table import CASES

ROOT_DIRECTORY = Path(__file__).parents[2]
KNOWN_FAILURES = Path(__file__).with_name("known_failures.txt").read_text().split()
KNOWN_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="It is listed in known_failures.txt"
)
FETCHED_ROW_INTERVAL = 8


def select_cases():
    """To save time, the rows take turns at their variants, unless these have different expectations.

    The level "fetched" gets the rows that expect less of it, and a sample of the others.
    """
    for case, (row, variant) in CASES.items():
        sample, turn = divmod(zlib.crc32(row.name.encode()), len(row.variants))
        is_chosen = variant == row.variants[turn]
        if is_chosen or row.expected_without_root:
            yield pytest.param(case, marks=[KNOWN_FAILURE] * (case in KNOWN_FAILURES))
        expects_less = row.expected & WRONG_READS and not row.is_every_query_wrong
        if is_chosen and row.has_default_level and (expects_less or sample % FETCHED_ROW_INTERVAL == 0):
            yield pytest.param(case + FETCHED_SUFFIX, marks=[KNOWN_FAILURE] * (case in KNOWN_FAILURES))


@pytest.fixture(scope="session")
def runner():
    """The virtual clock needs a process of its own."""
    with subprocess.Popen(
        [sys.executable, "-m", "tests.scenarios", "--json", "-"],
        cwd=ROOT_DIRECTORY,
        env=os.environ | {"PYTHONHASHSEED": "0"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        yield process


@pytest.mark.slow
@pytest.mark.parametrize("case", list(select_cases()))
def test_scenario_has_an_expected_outcome(runner, case):
    print(case, file=runner.stdin, flush=True)
    result = json.loads(runner.stdout.readline())
    assert result["case"] == case
    assert result["is_expected"], f"{result['outcome']}: {result['details']}"


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/wrong-reads-at-the-head.md")
@pytest.mark.parametrize(
    "case",
    [
        "late_evidence/log_is_altered_while_the_other_endpoint_is_down/root",
        "head/block_is_indexed_after_later_ones_without_receipts/no_root",
    ],
)
def test_new_block_is_right_although_every_response_for_it_is_wrong(runner, case):
    print(case, file=runner.stdin, flush=True)
    assert not json.loads(runner.stdout.readline())["had_wrong_read"]
