import shutil

import pytest


@pytest.fixture
def directory(testbed):
    """The harness attaches the logs to a failure and keeps the history."""
    yield testbed.directory
    for path in testbed.directory.glob("*/disk"):
        shutil.rmtree(path)
