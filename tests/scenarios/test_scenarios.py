"""Runs the table. `python -m tests.scenarios --help` shows how to run and debug single rows."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.scenarios.table import CASES

ROOT_DIRECTORY = Path(__file__).parents[2]
KNOWN_FAILURES = Path(__file__).with_name("known_failures.txt").read_text().split()
KNOWN_FAILURE = pytest.mark.xfail(reason="It is listed in known_failures.txt", run=False)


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


@pytest.mark.parametrize(
    "case", [pytest.param(case, marks=[KNOWN_FAILURE] * (case in KNOWN_FAILURES)) for case in CASES]
)
def test_scenario_has_an_expected_outcome(runner, case):
    print(case, file=runner.stdin, flush=True)
    result = json.loads(runner.stdout.readline())
    assert result["case"] == case
    assert result["is_expected"], f"{result['outcome']}: {result['details']}"
