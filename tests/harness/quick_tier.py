"""`pytest --quick` runs the tests that start no process and are not marked `slow`.

A test with a fixture of `PROCESS_FIXTURES` needs no mark. Any other that starts a process fails in such a
run, and one that takes over `MAX_SECONDS` is named at its end.
"""

import sys

import pytest

PROCESS_FIXTURES = frozenset({"testbed", "module_testbed"})
PROCESS_EVENTS = frozenset({"subprocess.Popen", "os.fork", "os.posix_spawn", "os.spawn", "os.system"})
MAX_SECONDS = 5.0


class QuickTier:
    def __init__(self):
        self._process_events = []
        self._long_reports = []
        sys.addaudithook(self._record_event)

    def _record_event(self, event, arguments):
        if event in PROCESS_EVENTS:
            self._process_events.append(f"{event}{arguments[:2]}")

    def pytest_collection_modifyitems(self, config, items):
        slow_items = dict.fromkeys(filter(is_slow, items))
        items[:] = [item for item in items if item not in slow_items]
        config.hook.pytest_deselected(items=list(slow_items))

    def pytest_runtest_logstart(self):
        self._process_events.clear()

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_call(self):
        result = yield
        if self._process_events:
            pytest.fail(f"This test needs @pytest.mark.slow: {self._process_events[0]}", pytrace=False)
        return result

    def pytest_runtest_logreport(self, report):
        if report.when == "call" and report.duration > MAX_SECONDS:
            self._long_reports.append(report)

    def pytest_terminal_summary(self, terminalreporter):
        for report in self._long_reports:
            message = f"{report.nodeid} took {report.duration:.0f} s. Shorten it, or mark it `slow`."
            terminalreporter.write_line(message, yellow=True)


def is_slow(item):
    return bool(item.get_closest_marker("slow")) or not PROCESS_FIXTURES.isdisjoint(item.fixturenames)
