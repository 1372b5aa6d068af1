"""Runs `chainfill sink postgres`, and reads its tables as a user would."""

import psycopg
from psycopg.rows import dict_row
from psycopg.sql import SQL, Identifier

from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess
from chainfill.testbed.waiting import wait_until


class PostgresCopy:
    def __init__(self, server, directory):
        self.server = server
        self.sinks = []
        self._log_path = directory / "sink.log"

    def start_sink(self, api_url, *arguments):
        command = [*CHAINFILL_COMMAND, "sink", "postgres", self.server.url, "--url", api_url, *arguments]
        self.sinks.append(BackgroundProcess(command, self._log_path))
        return self.sinks[-1]

    def kill_sinks(self):
        while self.sinks:
            self.sinks.pop().kill()

    def run_query(self, query, *parameters):
        with psycopg.connect(self.server.url, row_factory=dict_row) as connection:
            result = connection.execute(query, parameters or None)
            return result.fetchall() if result.description else None

    def read_snapshot(self, chain, first_block=0):
        """Return the chain's row, and by name each table's watermark and rows, from one transaction."""
        with psycopg.connect(self.server.url, row_factory=dict_row) as connection:
            connection.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
            status = connection.execute("SELECT * FROM chainfill.chains WHERE chain = %s", [chain]).fetchone()
            query = SQL("SELECT * FROM {} WHERE block_number >= {} ORDER BY 1, transaction_index, log_index")
            return status, {
                table["table_name"]: (
                    table["watermark"],
                    connection.execute(
                        query.format(Identifier(chain, table["table_name"]), first_block)
                    ).fetchall(),
                )
                for table in connection.execute("SELECT * FROM chainfill.tables WHERE chain = %s", [chain])
            }

    def wait_for_status(self, status):
        """Wait until the copy has the config and the watermark of the API's `status`, in a later step."""
        update_times = set()

        def is_current():
            for sink in self.sinks:
                sink.check_running()
            if not self.run_query("SELECT 1 WHERE to_regclass('chainfill.chains') IS NOT NULL"):
                return False
            for row in self.run_query("SELECT * FROM chainfill.chains WHERE chain = %s", status["chain"]):
                if all(row[key] == status[key] for key in ("watermark", "config_version")):
                    update_times.add(row["updated_at"])
            # The first two may come from requests that began before `status`.
            return len(update_times) > 2

        wait_until(is_current, f"watermark {status['watermark']} in the copy", timeout=120)
