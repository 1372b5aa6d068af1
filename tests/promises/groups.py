"""Limits how many of the checker's clusters run at the same time."""

import os

import pytest

MIN_PROCESSES_FOR_TWO_CLUSTERS = 8


def build_group_mark(name):
    """A small machine runs one cluster at a time. On a large one, a single group would end last."""
    process_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    return pytest.mark.xdist_group(name if process_count >= MIN_PROCESSES_FOR_TWO_CLUSTERS else "promises")
