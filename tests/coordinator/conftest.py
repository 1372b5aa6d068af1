import time

import pytest

from tests.coordinator.head_harness import VirtualLoop, close_loops, use_virtual_time


@pytest.fixture
def virtual_time():
    with use_virtual_time():
        yield


@pytest.fixture
def virtual_loop(monkeypatch):
    """`time.monotonic` follows its clock."""
    loop = VirtualLoop()
    loop._write_to_self = lambda: None  # No other thread wakes it.
    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", loop.time)
        yield loop
        close_loops()
