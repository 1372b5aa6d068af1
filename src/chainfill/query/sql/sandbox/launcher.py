"""Starts the parent of the confined processes as a new program, which inherits no memory."""

import os
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

import msgspec

from chainfill.query.sql.messages import Limits

CLEANUP_INTERVAL_SECONDS = 2.0
SANDBOX_MODULE = "chainfill.query.confined"
_INHERITED_VARIABLES = (
    *("PYTHONPATH", "PYTHONHOME", "PYTHONUSERBASE", "PYTHONPYCACHEPREFIX", "PYTHONDONTWRITEBYTECODE"),
    *("HOME", "LD_LIBRARY_PATH", "MALLOC_MMAP_THRESHOLD_", "MALLOC_TRIM_THRESHOLD_", "MALLOC_ARENA_MAX"),
)


class Pool(msgspec.Struct):
    listener: int
    """A file descriptor."""
    size: int


class SandboxOptions(msgspec.Struct):
    limits: Limits
    fragments: Pool
    engines: Pool | None = None
    exports: Pool | None = None
    views: Pool | None = None
    spill_directory: str = ""

    @property
    def listeners(self) -> list[int]:
        return [pool.listener for pool in (self.fragments, self.engines, self.exports, self.views) if pool]


def start_sandbox(options: SandboxOptions) -> None:
    """Hand the listeners over. If either process ends the other does, so that a client restarts both."""
    environment = {name: os.environ[name] for name in _INHERITED_VARIABLES if name in os.environ}
    # The output is relayed, since this process's own may be a terminal or a file that can be read.
    process = subprocess.Popen(
        [sys.executable, "-P", "-m", SANDBOX_MODULE, msgspec.json.encode(options)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        pass_fds=options.listeners,
        env=environment | {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1", "TZ": "UTC"},
    )
    for listener in options.listeners:
        os.close(listener)

    def relay_output() -> None:
        assert process.stdout is not None
        try:
            while output := os.read(process.stdout.fileno(), 1 << 16):
                os.write(sys.stderr.fileno(), output)
        finally:
            os._exit(1)

    threading.Thread(target=relay_output, daemon=True).start()
    if options.exports is not None:
        threading.Thread(
            target=_delete_spill_files, args=[Path(options.spill_directory)], daemon=True
        ).start()


def _delete_spill_files(spill_directory: Path) -> None:
    """An engine that is ended during its query leaves its files."""
    while True:
        for directory in spill_directory.glob("*"):
            if not Path("/proc", directory.name).exists():
                shutil.rmtree(directory, ignore_errors=True)
        time.sleep(CLEANUP_INTERVAL_SECONDS)
