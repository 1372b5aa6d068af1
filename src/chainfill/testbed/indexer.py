"""`chainfill run` or `chainfill cluster` as a background command."""

import contextlib
import json
import os
import signal
import sqlite3
import tomllib
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Literal, Self

import psutil

from chainfill.testbed.api_client import ApiClient, Json
from chainfill.testbed.ports import PortRange
from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess
from chainfill.testbed.simulator import SimulatorClient
from chainfill.testbed.waiting import WaitTimeoutError, wait_until

Mode = Literal["run", "cluster"]

CLUSTER_NODE_COUNT = 3
START_TIMEOUT_SECONDS = 300
"""Includes the first installation of etcd."""


class Indexer:
    """Can be stopped or killed and started again on the same ports and data directory."""

    def __init__(
        self,
        config_path: Path,
        directory: Path,
        mode: Mode = "run",
        worker_count: int | None = None,
        *,
        port: int | None = None,
        environment: Mapping[str, str] | None = None,
        cores: Sequence[int] = (),
        arguments: Sequence[str] = (),
        executable: Path | None = None,
    ) -> None:
        """`executable` is the `chainfill` command of another installation."""
        self._command = CHAINFILL_COMMAND if executable is None else (str(executable),)
        self.config_path = config_path
        self.data_directory = directory / "data"
        self.log_path = directory / "indexer.log"
        self.environment = dict(environment or {})
        self._cores = cores
        self._ports = PortRange()
        self.port = port or self._ports.first_port
        node_count = CLUSTER_NODE_COUNT if mode == "cluster" else 1
        self.api_urls = [f"http://127.0.0.1:{self.port + index}" for index in range(node_count)]
        self.arguments = [mode, str(config_path), "--data-dir", str(self.data_directory)]
        self.arguments += ["--port", str(self.port), *arguments]
        if worker_count is not None:
            self.arguments += ["--workers", str(worker_count)]
        self._process: BackgroundProcess | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def process(self) -> BackgroundProcess:
        assert self._process is not None, "the indexer has not been started"
        return self._process

    @property
    def api(self) -> ApiClient:
        """The first chain of the config on the first node."""
        return self.get_clients()[0]

    def get_clients(self, chain: str | None = None) -> list[ApiClient]:
        """One client for each node. `chain` defaults to the first in the config."""
        chain = chain or next(iter(tomllib.loads(self.config_path.read_text())["chains"]))
        return [ApiClient(url, chain) for url in self.api_urls]

    def start(self, wait: bool = True) -> Self:
        """Start the command and, with `wait`, return once the first API server reports a status."""
        command = [*self._command, *self.arguments]
        self._process = BackgroundProcess(command, self.log_path, self.environment, self._cores)
        if wait:
            self.wait_for_status(bool, "the first status", START_TIMEOUT_SECONDS)
        return self

    def stop(self) -> int:
        return self.process.stop()

    def kill(self) -> None:
        self.process.kill()

    def close(self) -> None:
        if self._process is not None:
            self._process.stop()
        self._ports.release()

    def list_processes(self, role: str | None = None, node: str | None = None) -> list[Json]:
        """The entries of processes.json."""
        entries: list[Json] = json.loads((self.data_directory / "processes.json").read_text())
        return [entry for entry in entries if role in (None, entry["role"]) and node in (None, entry["node"])]

    def signal_processes(
        self, role: str | None = None, node: str | None = None, signal_number: int = signal.SIGKILL
    ) -> list[int]:
        """Signal the matching processes and return their ids. The supervisor restarts those that die."""
        descendant_ids = {process.pid for process in self.process.list_processes()}
        process_ids = [e["pid"] for e in self.list_processes(role, node) if e["pid"] in descendant_ids]
        for process_id in process_ids:
            if signal_number == signal.SIGSTOP:
                self._pause_process(psutil.Process(process_id))
            else:
                os.kill(process_id, signal_number)
        return process_ids

    def _pause_process(self, process: psutil.Process) -> None:
        """Stop it outside an SQLite transaction, whose lock would block every other writer."""
        with contextlib.ExitStack() as stack:
            for path in self.data_directory.glob("metadata/metadata.sqlite"):
                connection = stack.enter_context(contextlib.closing(sqlite3.connect(path, timeout=60)))
                connection.execute("BEGIN IMMEDIATE")
            process.suspend()
            wait_until(lambda: process.status() == psutil.STATUS_STOPPED, f"process {process.pid} to stop")

    def wait_for_status(
        self,
        predicate: Callable[[Json], object],
        description: str,
        timeout: float = 120,
        chain: str | None = None,
        node_index: int = 0,
    ) -> Json:
        """Return the first status that satisfies `predicate`. Fails at once if the command exits."""
        client = self.get_clients(chain)[node_index]

        def get_matching_status() -> Json | None:
            self.process.check_running()
            status = client.get_status()
            return status if status and predicate(status) else None

        try:
            return wait_until(get_matching_status, description, timeout)
        except WaitTimeoutError:
            raise WaitTimeoutError(
                f"timeout of {timeout} s waiting for {description}; status: {client.get_status()}"
            ) from None

    def wait_for_watermark(self, block_number: int, timeout: float = 120, chain: str | None = None) -> Json:
        return self.wait_for_status(
            lambda status: status["watermark"] is not None and status["watermark"] >= block_number,
            f"watermark {block_number}",
            timeout,
            chain,
        )

    def wait_for_head(self, timeout: float = 120, chain: str | None = None) -> Json:
        """Wait for the state `live` or `complete`."""
        return self.wait_for_status(
            lambda status: status["state"] in ("live", "complete"), "the end of the backfill", timeout, chain
        )

    def wait_for_paused_head(self, chain: SimulatorClient, timeout: float = 120) -> Json:
        """Stop the production of blocks, and return the status once every API server is at the head."""
        head_hash = chain.run_action("pause")["head_hash"]
        for node_index in range(len(self.api_urls)):
            status = self.wait_for_status(
                lambda status: status["watermark_hash"] == head_hash,
                f"watermark_hash {head_hash} on node {node_index}",
                timeout,
                chain.chain,
                node_index,
            )
        return status
