"""Opens the store, the backup, the cursors and the PostgreSQL copy that an earlier commit has written."""

import contextlib
import json
import shutil
import subprocess
from collections import Counter

import psycopg
from psycopg.sql import SQL, Identifier

from chainfill.testbed.http import open_response
from chainfill.testbed.postgres import PostgresServer
from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess
from chainfill.testbed.timeline import strip_finalized_label
from chainfill.testbed.verification import verify_ranges
from chainfill.testbed.waiting import wait_until
from tests.harness.copies import PollingCopy
from tests.harness.ground_truth import assert_matches_ground_truth, require_equal
from tests.harness.testbed import Harness

SETTINGS = {
    "chain.block_count": 10_000,
    "chain.event_count": 20_000,
    "chain.block_time": 0,
    "chain.finality_depth": 16,
    "chain.live_events_per_block": 5,
}
TIMEOUT_SECONDS = 180


def run_command(command, *arguments):
    result = subprocess.run([*command, *arguments], capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
    return result.stdout


def extend_chain(indexer, chain):
    """Index a reorg and further blocks. Return the status."""
    indexer.wait_for_paused_head(chain)
    chain.run_action("reorg", depth=5)
    chain.run_action("mine", blocks=3)
    assert_matches_ground_truth(indexer, chain)
    return indexer.api.get_status()


class StreamCopy:
    """Resumes `/stream` with `Last-Event-ID`."""

    def __init__(self, api):
        self.rows, self.rollbacks, self._api, self._headers = [], [], api, {}

    def update_rows(self, head_block):
        url, message = f"{self._api.chain_url}/stream", {}
        with open_response(url, {"from_block": 0}, headers=self._headers) as response:
            for line in response:
                if line.strip():
                    name, _, message[name] = line.decode().strip().partition(": ")
                elif data := json.loads(message.pop("data", "null")):
                    self._headers = {"Last-Event-ID": message["id"]}
                    if message["event"] == "rollback":
                        self.rollbacks.append(ancestor_block := data["ancestor_block"])
                        self.rows = [row for row in self.rows if row["block_number"] <= ancestor_block]
                    self.rows += map(strip_finalized_label, data.get("events", ()))
                    if data.get("to_block") == head_block:
                        return


class DatabaseCopy:
    def __init__(self, harness, api_url):
        self._harness, self._api_url = harness, api_url
        self._server = PostgresServer(harness.directory)
        harness.call_on_exit(self._server.close)

    def _read_watermark(self):
        with contextlib.suppress(psycopg.errors.UndefinedTable), psycopg.connect(self._server.url) as client:
            return client.execute("SELECT min(watermark) FROM chainfill.chains").fetchone()[0]
        return None

    def update_rows(self, command, chain):
        """Run the sink of `command` to the head. Return the id of the transaction that wrote each row."""
        arguments = ["sink", "postgres", self._server.url, f"--url={self._api_url}"]
        sink = BackgroundProcess([*command, *arguments], self._harness.directory / "sink.log")
        self._harness.call_on_exit(sink.kill)
        head_block = chain.get_status()["head_block"]
        wait_until(
            lambda: sink.check_running() or self._read_watermark() == head_block, "the sink", TIMEOUT_SECONDS
        )
        sink.stop()
        query = SQL("SELECT xmin::text, block_number, log_index, block_hash, address FROM {}")
        with psycopg.connect(self._server.url) as client:
            names = [name for (name,) in client.execute("SELECT table_name FROM chainfill.tables")]
            rows = [row for name in names for row in client.execute(query.format(Identifier("sim", name)))]
        fields = ("block_number", "log_index", "block_hash", "address")
        expected = Counter(tuple(event[field] for field in fields) for event in chain.list_events())
        require_equal("rows in PostgreSQL", Counter(row[1:] for row in rows), expected)
        return {row[1:]: row[0] for row in rows}


def verify_saved_blocks(indexer, chain, finalized_block):
    """The provider is down, so the events can only come from the store."""
    chain.post("provider", outage="http")
    indexer.start()
    for index in range(len(indexer.api_urls)):
        indexer.wait_for_status(bool, f"the status of node {index}", node_index=index)
    verify_ranges(indexer.get_clients(), [chain], [(0, finalized_block)] * len(indexer.api_urls))
    chain.post("provider", outage="none")


def check_store(directory, executable, seed, mode):
    """Return a summary, or raise the first difference from the ground truth."""
    with contextlib.closing(Harness(directory)) as harness:
        simulator = harness.start_simulator("small,nested", SETTINGS, seed=seed)
        chain, old_command = simulator.chain, [str(executable)]
        commands = run_command(old_command, "--help")
        old = harness.start_indexer(simulator.config_path, mode, executable=executable)
        status = extend_chain(old, chain)
        head_block, finalized_block = status["watermark"], status["finalized_block"]
        poller, children, stream = PollingCopy(old.api), PollingCopy(old.api, "children"), StreamCopy(old.api)
        stream.update_rows(head_block)
        first_page = old.api.get("events", to_block="finalized", limit=100)
        if database := " sink " in commands and DatabaseCopy(harness, old.api_urls[0]):
            transaction_ids = database.update_rows(old_command, chain)
        backup = [directory / "metadata.backup"]
        if "--segments" in run_command(old_command, "backup", "--help"):
            backup += ["--segments", directory / "segments"]
        run_command(old_command, "backup", *backup, "--data-dir", old.data_directory)
        assert old.stop() == 0

        restored = harness.create_indexer(simulator.config_path, name="restored")
        (objects_directory := restored.data_directory / "objects").mkdir(parents=True)
        if mode == "run" and "--segments" not in backup:
            shutil.copytree(old.data_directory / "objects", objects_directory, dirs_exist_ok=True)

        new = harness.create_indexer(simulator.config_path, mode, port=old.port)
        verify_saved_blocks(new, chain, finalized_block)
        page = new.api.get("events", to_block="finalized", limit=100, cursor=first_page["next_cursor"])
        events = list(map(strip_finalized_label, first_page["events"] + page["events"]))
        require_equal("two pages", events, chain.list_events()[:200])
        # The earlier release's sink gets the first reorg, and this release's the second.
        for command in (old_command, CHAINFILL_COMMAND):
            head_block = extend_chain(new, chain)["watermark"]
            if database:
                current_ids = database.update_rows(command, chain)
                reloaded = [key for key, value in transaction_ids.items() if current_ids.get(key) != value]
                assert all(key[0] > finalized_block for key in reloaded), "finalized rows were loaded again"
        stream.update_rows(head_block)
        for copy in (poller, children):
            copy.assert_exact()
        for name, copy in {"poll_cursor": poller, "stream": stream}.items():
            require_equal(name, copy.rows, chain.list_events())
            assert min(copy.rollbacks) >= finalized_block, f"{name} was rolled back to {copy.rollbacks}"
        assert new.stop() == 0

        # A cluster of the first commit has its segments in Garage, and its backup cannot copy them.
        if has_segments := mode == "run" or "--segments" in backup:
            run_command(CHAINFILL_COMMAND, "restore", *backup, "--data-dir", restored.data_directory)
            verify_saved_blocks(restored, chain, finalized_block)
            assert_matches_ground_truth(restored, chain)
        parts = ["store", "cursors", "stream", has_segments and "backup", database and "PostgreSQL copy"]
        return f"exact, with {len(poller.rows)} events: {', '.join(filter(None, parts))}"
