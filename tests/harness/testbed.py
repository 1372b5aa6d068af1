"""Starts the processes of one test and ends all of them afterwards."""

from contextlib import ExitStack
from pathlib import Path

from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator
from tests.harness.scripted_chain import ScriptedChain

LOG_LINE_COUNT = 150
PLANTED_BUGS_DIRECTORY = Path(__file__).with_name("planted_bugs")


class Harness:
    """The value of the `testbed` and `module_testbed` fixtures."""

    def __init__(self, directory):
        self.directory = directory
        self._cleanups = ExitStack()

    def close(self):
        self._cleanups.close()

    def call_on_exit(self, function):
        self._cleanups.callback(function)

    def write_config(self, text):
        path = self.directory / "chainfill.toml"
        path.write_text(text)
        return path

    def start_simulator(self, profile="small", settings=None, *, name="", **options):
        """`name` is a subdirectory, for a test with several simulators."""
        return self._cleanups.enter_context(Simulator(self.directory / name, profile, settings, **options))

    def start_scripted_chain(self, **options):
        chain = ScriptedChain(**options)
        self.call_on_exit(chain.close)
        return chain

    def create_indexer(self, config_path, mode="run", worker_count=1, *, name="", **options):
        """An indexer that is not started yet. `name` is a subdirectory, for a separate data directory."""
        indexer = Indexer(config_path, self.directory / name, mode, worker_count, **options)
        return self._cleanups.enter_context(indexer)

    def start_indexer(self, config_path, mode="run", worker_count=1, **options):
        return self.create_indexer(config_path, mode, worker_count, **options).start()

    def start_cluster(self, config_path, planted_bug=None, worker_count=2):
        """`planted_bug` names a function of planted_bugs/sitecustomize.py."""
        marker_path = self.directory / "bug-is-planted"
        environment = planted_bug and {
            "PYTHONPATH": str(PLANTED_BUGS_DIRECTORY),
            "CHAINFILL_PLANTED_BUG": planted_bug,
            "CHAINFILL_PLANTED_BUG_MARKER": str(marker_path),
        }
        indexer = self.start_indexer(config_path, "cluster", worker_count, environment=environment)
        assert marker_path.exists() == bool(planted_bug), f"cannot plant {planted_bug}"
        return indexer

    def read_logs(self):
        """The last lines of each log file, by relative path."""
        return {
            str(path.relative_to(self.directory)): "\n".join(
                path.read_text(errors="replace").splitlines()[-LOG_LINE_COUNT:]
            )
            for path in sorted(self.directory.rglob("*.log"))
        }
