"""Runs the table. `python -m tests.scenarios --help` shows how to run and debug single rows."""

import json
import os
import subprocess
import sys
import zlib
from pathlib import Path

import pytest

from tests.harness.known_issues import check_expected, mark_known_issue
from tests.scenarios.__main__ import FETCHED_SUFFIX
from tests.scenarios.scenario import WRONG_READS
from tests.scenarios.table import CASES

ROOT_DIRECTORY = Path(__file__).parents[2]
KNOWN_FAILURES = Path(__file__).with_name("known_failures.txt").read_text().split()
KNOWN_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="It is listed in known_failures.txt"
)
WRONG_READ = mark_known_issue("Every endpoint that answers is wrong alike")
FETCHED_ROW_INTERVAL = 8


def select_cases():
    """To save time, the rows take turns at their variants, unless these have different expectations.

    The level "fetched" gets the rows that expect less of it, and a sample of the others.
    """
    for case, (row, variant) in CASES.items():
        sample, turn = divmod(zlib.crc32(row.name.encode()), len(row.variants))
        is_chosen = variant == row.variants[turn]
        if is_chosen or row.expected_without_root or 0 < len(row.exact_variants) < len(row.variants):
            marks = [KNOWN_FAILURE] if case in KNOWN_FAILURES else [WRONG_READ] * row.has_wrong_read(variant)
            yield pytest.param(case, marks=marks)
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
    if not case.endswith(FETCHED_SUFFIX) and CASES[case][0].has_wrong_read(CASES[case][1]):
        check_expected(not result["had_wrong_read"], result["details"])
