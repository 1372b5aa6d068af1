"""Fixtures shared by all test packages."""

import gc
import random
import shutil
from contextlib import closing
from pathlib import Path

import pytest

from chainfill.query import warm_up as query_warm_up
from chainfill.supervisor.plans import get_default_worker_count
from chainfill.worker import warm_up as worker_warm_up
from tests.harness.quick_tier import QuickTier
from tests.harness.testbed import Harness

REAL_DATA_DIRECTORY = Path(__file__).resolve().parents[2] / "shared" / "data"


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help="only tests without processes that are not slow")


def pytest_configure(config):
    config.addinivalue_line("markers", "slow: starts a process or takes seconds, so --quick leaves it out")
    if config.getoption("quick"):
        config.pluginmanager.register(QuickTier())


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """Collection creates millions of lasting objects. Each pass of the garbage collector would visit them."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.freeze()
        gc.enable()


@pytest.fixture(scope="session", autouse=True)
def preload_kernels():
    """As in a node's processes. Compiling on first use would block the event loop beyond its timeouts."""
    for step in worker_warm_up.WARM_UP_STEPS + query_warm_up.WARM_UP_STEPS:
        step()


@pytest.fixture(autouse=True)
def seed_random_samples(request):
    """Admission draws its samples from `random`. The campaigns and the scenarios' --seed vary them."""
    random.seed(request.node.name)


@pytest.fixture(scope="session")
def real_data_directory():
    """Recorded provider responses and third-party ABIs, which are not part of the repository."""
    if not REAL_DATA_DIRECTORY.is_dir():
        pytest.skip(f"{REAL_DATA_DIRECTORY} does not exist")
    return REAL_DATA_DIRECTORY


def provide_harness(request, tmp_path_factory):
    """The directory is large, so it is kept only after a failure."""
    previous_failure_count = request.session.testsfailed
    with closing(Harness(tmp_path_factory.mktemp("testbed"))) as harness:
        yield harness
    if request.session.testsfailed == previous_failure_count:
        shutil.rmtree(harness.directory)


@pytest.fixture
def testbed(request, tmp_path_factory):
    yield from provide_harness(request, tmp_path_factory)


@pytest.fixture(scope="module")
def module_testbed(request, tmp_path_factory):
    yield from provide_harness(request, tmp_path_factory)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    """Attach the logs of the test's processes to a failure."""
    report = yield
    if report.failed:
        for harness in getattr(item, "funcargs", {}).values():
            if isinstance(harness, Harness):
                report.sections.extend(harness.read_logs().items())
    return report


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    """xdist ignores the CPU affinity and quota, and one test's cluster keeps several cores busy."""
    return max(2, get_default_worker_count() // 2)


@pytest.fixture
def disable_hedging(monkeypatch):
    """For exact call counts: a pause of the test process for 0.1 s would repeat the pending requests."""
    monkeypatch.setattr("chainfill.runtime.hedging.Hedger._get_delay", lambda _: 60.0)
