"""Strict expected failures that a broken set-up cannot satisfy."""

import pytest


class KnownIssueError(AssertionError):
    """The behaviour that docs/known-issues.md describes has occurred."""


def mark_known_issue(reason):
    """The test must fail in `check_expected`. Any other failure, and a pass, fail the suite."""
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def check_expected(condition, message):
    if not condition:
        raise KnownIssueError(message)
