"""The promise checker's commands. docs/guarantees.md shows how they combine."""

import asyncio
import gc
import json
import random
import signal
import time
import urllib.request
from pathlib import Path
from typing import Annotated

import typer

from tests.promises.configs import CONFIG_VARIANTS
from tests.promises.node import NODE_FAULTS, Node

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@app.command("run")
def run_locally(
    directory: Path, seed: int = 1, fault_count: int = 60, isolate: bool = False, rate_limit: float = 30
):
    """Start a simulator and three nodes, inject faults, record and check.

    --isolate adds partitions and full disks. It needs `unshare --net --mount` around the command.
    """
    from tests.promises.scenarios import run_random_faults

    asyncio.run(run_random_faults(directory.resolve(), seed, fault_count, isolate, rate_limit))
    check_directory(directory)


@app.command("record")
def record_remotely(
    directory: Path, simulator_url: str, api_urls: list[str], seed: int = 1, action_interval: float = 3
):
    """Record a running deployment and drive its reorgs until SIGINT or SIGTERM, then audit it."""
    from tests.promises.recorder import Workload, record_history

    async def record_until_signal():
        stop = asyncio.Event()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, stop.set)
        workload = Workload(seed, action_interval=action_interval or None)
        async with record_history(directory, api_urls, simulator_url, workload):
            await stop.wait()

    asyncio.run(record_until_signal())


@app.command("check")
def check_directory(directory: Path, example_count: int = 5):
    """Check a recorded history. Exits with 1 on a violation."""
    from tests.promises.checks import check_history

    gc.disable()  # It would walk the millions of rows of the ground truth again and again.
    report = check_history(directory)
    print(report.format(example_count))
    raise typer.Exit(1 if report.violations else 0)


@app.command("create-node")
def create_node(
    state_directory: Path,
    disk_directory: Path,
    name: str,
    api_url: str,
    command: list[str],
    changes_config: bool = False,
):
    """Save a `chainfill node` command, without --name and --data-dir, for the commands below.

    With --changes-config the node starts without some sources, and the run must end with `apply full`.
    """
    Node.create(state_directory.resolve(), disk_directory.resolve(), name, api_url, command, changes_config)


@app.command("apply")
def apply_config(
    state_directory: Path,
    variant: Annotated[str, typer.Argument(help=", ".join(CONFIG_VARIANTS))],
    seed: int = 1,
):
    """Apply a variant of the config through this machine's node. Exits with 1 unless it is confirmed."""
    raise typer.Exit(0 if Node(state_directory.resolve()).apply_config(variant, seed) else 1)


@app.command("start-node")
def start_node(state_directory: Path):
    """Start the node in the background, unless it is running."""
    Node(state_directory.resolve()).start()


@app.command("inject")
def inject_fault(
    state_directory: Path,
    kind: Annotated[str, typer.Argument(help=", ".join(NODE_FAULTS))],
    role: Annotated[str | None, typer.Option(help="A role, or `node`. Drawn from --seed by default.")] = None,
    seconds: float = 3,
    seed: int = 1,
    if_leader: bool = False,
):
    """Inject one fault into this machine's node, end it, and print it as JSON."""
    node = Node(state_directory.resolve())
    if not node.list_processes():
        raise SystemExit(f"{node.name} is not running")
    if if_leader:
        with urllib.request.urlopen(f"{node.api_url}/v1/cluster", timeout=2) as response:
            if json.load(response)["leader"] != node.name:
                return
    role = role or random.Random(seed).choice(NODE_FAULTS[kind]) or "node"
    start = time.time()
    if node.inject_fault(kind, None if role == "node" else role, seconds, seed):
        fault = {"kind": kind, "role": role, "node": node.name, "leader": if_leader, "seed": seed}
        print(json.dumps(fault | {"start": start, "end": time.time()}))


app()
