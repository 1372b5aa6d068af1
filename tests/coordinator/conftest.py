import pytest

from tests.coordinator.head_harness import use_virtual_time


@pytest.fixture
def virtual_time():
    with use_virtual_time():
        yield
