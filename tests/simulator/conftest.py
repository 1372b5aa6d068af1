import pytest

from tests.simulator.support import start_simulator


@pytest.fixture(scope="module")
def module_simulator():
    sizes = ["--set=chain.block_count=3000", "--set=chain.event_count=30000", "--set=chain.child_count=200"]
    with start_simulator("--profile=nested", "--nodes=3", *sizes) as simulator:
        yield simulator


@pytest.fixture
def simulator(module_simulator):
    """The module's simulator, with default provider settings and zeroed counters."""
    defaults = module_simulator.set_provider()
    module_simulator.control("/counters/reset", {})
    yield module_simulator
    module_simulator.set_provider(**defaults)
