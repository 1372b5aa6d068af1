"""Calls Garage's admin API through its command line, which authenticates with the RPC secret.

The HTTP form of that API stays off. It would be one more port, and it runs Argon2 on every request.
"""

import asyncio
import contextlib
import os
import subprocess
from functools import partial
from pathlib import Path

import msgspec

from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.parent_exit import exit_with_parent
from chainfill.supervisor.processes import get_server_environment

CALL_TIMEOUT_SECONDS = 10.0


class GarageError(ChainfillError):
    """Garage failed an admin call."""


class GarageAdmin:
    def __init__(self, program: Path, config_path: Path, node_locator: str) -> None:
        """`node_locator` is `<node id>@<RPC address>`."""
        self._command = (str(program), "--config", str(config_path), "--rpc-host", node_locator, "json-api")

    async def call(self, endpoint: str, request: object) -> None:
        process = await asyncio.create_subprocess_exec(
            *(*self._command, endpoint, "-"),
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            env=get_server_environment({"TOKIO_WORKER_THREADS": "1", "RUST_LOG": "off"}),
            # The command never exits if its server dies during the call.
            preexec_fn=partial(exit_with_parent, os.getpid()),
        )
        try:
            async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
                _, error_output = await process.communicate(msgspec.json.encode(request))
        except TimeoutError as error:
            raise GarageError(f"{endpoint}: no reply in {CALL_TIMEOUT_SECONDS:g} s") from error
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()
        if process.returncode != 0:
            raise GarageError(f"{endpoint}: {' '.join(error_output.decode(errors='replace').split())}")
