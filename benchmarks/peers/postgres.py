"""A fresh PostgreSQL server for one run."""

import json
import subprocess
from collections import Counter

from installation import get_program_directory
from workload import SHAPES, build_checksum_query

from chainfill.testbed.processes import BackgroundProcess
from chainfill.testbed.waiting import wait_until

URL = "postgresql://postgres@127.0.0.1:5432/postgres"
"""The port is free, since the benchmark has its own network namespace."""
SETTINGS = {
    "shared_buffers": "4GB",
    "max_wal_size": "16GB",
    "checkpoint_timeout": "30min",
    "wal_level": "minimal",
    "max_wal_senders": "0",
    "maintenance_work_mem": "1GB",
    "max_parallel_workers_per_gather": "7",
    "unix_socket_directories": "",
}
# The benchmark is root in its user namespace, and PostgreSQL runs only as an ordinary user.
ORDINARY_USER_PREFIX = ["unshare", "--user", "--map-user=1000", "--map-group=1000"]


class Postgres:
    def __init__(self, directory, cores):
        self._programs = get_program_directory("postgres")
        data_directory = directory / "postgres"
        command = [self._programs / "initdb", "--username=postgres", "--auth=trust", "--no-locale"]
        subprocess.run(
            [*ORDINARY_USER_PREFIX, *command, "--encoding=UTF8", data_directory],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        command = [self._programs / "postgres", "-D", data_directory]
        command += [f"--{name}={value}" for name, value in SETTINGS.items()]
        self.process = BackgroundProcess(
            [*ORDINARY_USER_PREFIX, *command], directory / "postgres.log", cores=cores
        )

    def __enter__(self):
        wait_until(self._is_ready, "PostgreSQL to start")
        self._empty_bytes = self._query_size()
        return self

    def __exit__(self, *_):
        self.process.stop()

    def _is_ready(self):
        self.process.check_running()
        return subprocess.run([self._programs / "pg_isready", "--quiet", "--dbname", URL]).returncode == 0

    def _query_value(self, query):
        command = [self._programs / "psql", "--no-psqlrc", "--tuples-only", URL, "--command", query]
        return json.loads(subprocess.check_output(command))

    def _query_size(self):
        return self._query_value("SELECT pg_database_size('postgres')")

    def measure_stored_bytes(self):
        """Tables and indexes, without the write-ahead log."""
        return self._query_size() - self._empty_bytes

    def query_checksums(self):
        return {
            shape.name: Counter(self._query_value(build_checksum_query(shape))) for shape in SHAPES.values()
        }
