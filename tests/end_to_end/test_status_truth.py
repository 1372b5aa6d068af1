"""Runs the cases of status_cases.py, whose virtual clock needs a process of its own."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.harness.known_issues import check_expected, mark_known_issue

KNOWN_ISSUE = mark_known_issue("docs/known-issues.md")
CASES = re.findall(
    r"^def (check_\w+)\(directory\)", Path(__file__).with_name("status_cases.py").read_text(), re.M
)


@pytest.fixture(scope="module")
def runner():
    with subprocess.Popen(
        [sys.executable, "-m", "tests.end_to_end.status_cases"],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": "0"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        yield process


@pytest.mark.slow
@pytest.mark.parametrize(
    "case", [pytest.param(case, marks=[KNOWN_ISSUE] * ("known_issue" in case)) for case in CASES]
)
def test_status_is_true(runner, case):
    print(case, file=runner.stdin, flush=True)
    failure = json.loads(runner.stdout.readline())
    check_expected("KnownIssueError" not in (failure or ""), failure)
    assert failure is None, failure
