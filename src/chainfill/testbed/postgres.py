"""A PostgreSQL server with a fresh data directory."""

import asyncio
import os
import shutil
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Self

from chainfill.supervisor.binaries import install_package
from chainfill.testbed.ports import PortRange
from chainfill.testbed.processes import BackgroundProcess
from chainfill.testbed.waiting import wait_until

PACKAGE_SPEC = "postgresql >=17"
BULK_LOAD_SETTINGS = {"shared_buffers": "4GB", "max_wal_size": "16GB", "checkpoint_timeout": "30min"}


class PostgresServer:
    """Serves once constructed. Can be killed, and started again on the same port and data directory."""

    def __init__(
        self, directory: Path, settings: Mapping[str, str] | None = None, cores: Sequence[int] = ()
    ) -> None:
        initdb = shutil.which("initdb")
        self.program_directory = (
            Path(initdb).resolve().parent if initdb else asyncio.run(install_package(PACKAGE_SPEC))
        )
        self._directory, self._cores, self._ports = directory, cores, PortRange()
        port = str(self._ports.first_port)
        self._settings = {"port": port, "unix_socket_directories": "", **(settings or {})}
        self.url = f"postgresql://postgres@127.0.0.1:{self._settings['port']}/postgres"
        options = ["--username=postgres", "--auth=trust", "--no-locale", "--encoding=UTF8", "--no-sync"]
        subprocess.run(self._build_command("initdb", options), check=True, stdout=subprocess.DEVNULL)
        self.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _build_command(self, program: str, options: Sequence[str]) -> list[str]:
        # PostgreSQL refuses to run as root.
        prefix = ["unshare", "--user", "--map-user=1000", "--map-group=1000"] if os.geteuid() == 0 else []
        return [
            *prefix,
            str(self.program_directory / program),
            "-D",
            str(self._directory / "postgres"),
            *options,
        ]

    def start(self) -> None:
        command = self._build_command(
            "postgres", [f"--{name}={value}" for name, value in self._settings.items()]
        )
        self.process = BackgroundProcess(command, self._directory / "postgres.log", cores=self._cores)
        wait_until(self._is_ready, "PostgreSQL to start")

    def _is_ready(self) -> bool:
        self.process.check_running()
        return not subprocess.run(
            [self.program_directory / "pg_isready", "-q", "--dbname", self.url]
        ).returncode

    def close(self) -> None:
        """SIGTERM would wait for all clients, and SIGKILL would leave shared memory behind."""
        subprocess.run(self._build_command("pg_ctl", ["stop", "--mode=immediate"]), capture_output=True)
        self.process.kill()
        self._ports.release()
