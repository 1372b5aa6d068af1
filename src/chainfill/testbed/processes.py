"""A background command with its descendants and its log file."""

import contextlib
import os
import subprocess
import sys
import threading
import time
from collections.abc import Mapping, Sequence
from functools import partial
from pathlib import Path

import psutil

from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.parent_exit import exit_with_parent

CHAINFILL_COMMAND = (sys.executable, "-m", "chainfill")


class ProcessExitedError(ChainfillError):
    """A background command ended before it was stopped."""


def is_running(process: psutil.Process) -> bool:
    try:
        return bool(process.is_running() and process.status() != psutil.STATUS_ZOMBIE)
    except psutil.NoSuchProcess:
        return False


class BackgroundProcess:
    def __init__(
        self,
        command: Sequence[str | Path],
        log_path: Path,
        environment: Mapping[str, str] | None = None,
        cores: Sequence[int] = (),
    ) -> None:
        """Start `command`. `environment` adds variables; `cores` pins it and its descendants."""
        self.log_path = log_path
        if cores:
            command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]
        log_path.parent.mkdir(parents=True, exist_ok=True)
        # Linux sends the parent-death signal when the starting thread ends, not its process.
        is_main_thread = threading.current_thread() is threading.main_thread()
        with log_path.open("ab") as log_file:
            # A session of its own keeps Ctrl-C from it, so that the owner decides the order of stopping.
            self._popen = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                env={**os.environ, **(environment or {})},
                start_new_session=True,
                preexec_fn=partial(exit_with_parent, os.getpid()) if is_main_thread else None,
            )
        self.pid = self._popen.pid
        self._root = psutil.Process(self.pid)
        self._known_processes = {self._root}

    def list_processes(self) -> list[psutil.Process]:
        """The command and its live descendants, including orphans that an earlier call saw."""
        with contextlib.suppress(psutil.NoSuchProcess):
            self._known_processes.update(self._root.children(recursive=True))
        self._known_processes = set(filter(is_running, self._known_processes))
        return list(self._known_processes)

    def read_log(self, line_count: int | None = None) -> str:
        lines = self.log_path.read_text(errors="replace").splitlines()
        return "\n".join(lines[-line_count:] if line_count else lines)

    def check_running(self) -> None:
        exit_code = self._popen.poll()
        if exit_code is not None:
            raise ProcessExitedError(
                f"process {self.pid} exited with code {exit_code}; end of its log:\n{self.read_log(30)}"
            )

    def wait(self, timeout: float) -> int:
        """Return the exit code."""
        return self._popen.wait(timeout)

    def stop(self, timeout: float = 30) -> int:
        """Send SIGTERM, then SIGKILL to what is left after `timeout`. Return the exit code."""
        self.list_processes()
        self._popen.terminate()
        try:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._popen.wait(timeout)
        finally:
            self.kill()
        return self._popen.wait()

    def kill(self) -> None:
        """Send SIGKILL to the command and all its descendants."""
        # Suspending first keeps a supervisor from restarting, and the others from reacting to, a death.
        with contextlib.suppress(psutil.NoSuchProcess):
            self._root.suspend()
        processes = self.list_processes()
        for action in (psutil.Process.suspend, psutil.Process.kill):
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    action(process)
        self._popen.wait()
        while any(map(is_running, processes)):
            time.sleep(0.01)
