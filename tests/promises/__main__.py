"""The promise checker's commands. docs/guarantees.md and docs/testing.md show how they combine."""

import asyncio
import gc
import json
import signal
import time
from pathlib import Path
from typing import Annotated

import typer

from tests.promises.configs import CONFIG_VARIANTS
from tests.promises.node import METADATA_NODE_COUNT, Node
from tests.promises.schedule import ScheduleClock, run_schedule

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)

SettingsOption = Annotated[str, typer.Option(help='JSON, such as {"provider.latency_ms": 600}.')]
EndpointOptions = Annotated[list[str] | None, typer.Option(help="As for `chainfill simulate`.")]
NodeOptions = Annotated[list[str] | None, typer.Option(help="Added to `chainfill node`. Repeatable.")]
RateOption = Annotated[float | None, typer.Option(help="Start the block check at once, at this call rate.")]
DerivedOption = Annotated[bool, typer.Option(help="Add transaction fields, calls and a view of senders.")]
ZonesOption = Annotated[bool, typer.Option(help="Divide the nodes among three zones, which fail whole.")]
WebSocketOption = Annotated[bool, typer.Option(help="Give each endpoint a websocket_url.")]
ProfileOptions = Annotated[list[str] | None, typer.Option(help="Another simulator profile, such as portal.")]
NodeCountOption = Annotated[int, typer.Option(min=3, help="All store segments; the first three run etcd.")]


@app.command("run")
def run_locally(
    directory: Path,
    seed: int = 1,
    fault_count: int = 60,
    isolate: bool = False,
    other_chains: Annotated[bool, typer.Option(help="Add six chains, so that leaders move by load.")] = True,
    endpoint: EndpointOptions = None,
    settings: SettingsOption = "{}",
    node_option: NodeOptions = None,
    node_count: NodeCountOption = 5,
    required_assurance: str | None = None,
    block_check_rate: RateOption = None,
    derived: DerivedOption = False,
    zones: ZonesOption = False,
    websocket: WebSocketOption = False,
    profile: ProfileOptions = None,
):
    """Start a simulator and the nodes, inject faults, record and check.

    --isolate adds partitions, slow links and full disks. It needs `unshare --net --mount` around the command.
    """
    from tests.promises.scenarios import run_random_faults

    asyncio.run(
        run_random_faults(
            directory.resolve(),
            seed,
            fault_count,
            json.loads(settings),
            has_derived_data=derived,
            is_isolated=isolate,
            has_other_chains=other_chains,
            endpoints=endpoint or (),
            node_options=node_option or (),
            node_count=node_count,
            required_assurance=required_assurance,
            block_check_rate=block_check_rate,
            zone_count=METADATA_NODE_COUNT if zones else 0,
            has_websocket=websocket,
            profiles=profile or (),
        )
    )
    check_directory(directory)


@app.command("operate")
def run_operations(
    directory: Path,
    seed: int = 1,
    operation_count: int = 30,
    only: Annotated[str, typer.Option(help="Part of an operation's name, such as restore.")] = "",
    endpoint: EndpointOptions = None,
    settings: SettingsOption = "{}",
    node_option: NodeOptions = None,
    node_count: NodeCountOption = 5,
    required_assurance: str | None = None,
    block_check_rate: RateOption = None,
    derived: DerivedOption = False,
    zones: ZonesOption = False,
    websocket: WebSocketOption = False,
    profile: ProfileOptions = None,
):
    """Like `run`, with repairs, restores, config changes, a rerouted provider and disk replacements."""
    from tests.promises.operations import run_random_operations

    asyncio.run(
        run_random_operations(
            directory.resolve(),
            seed,
            operation_count,
            only,
            json.loads(settings),
            has_derived_data=derived,
            endpoints=endpoint or (),
            node_options=node_option or (),
            node_count=node_count,
            required_assurance=required_assurance,
            block_check_rate=block_check_rate,
            zone_count=METADATA_NODE_COUNT if zones else 0,
            has_websocket=websocket,
            profiles=profile or (),
        )
    )
    check_directory(directory)


@app.command("record")
def record_remotely(
    directory: Path,
    simulator_url: str,
    api_urls: list[str],
    seed: int = 1,
    chain: str = "sim",
    action_interval: float = 3,
    burst_interval: Annotated[
        float, typer.Option(help="The --interval of `inject`, to start a switch just before each fault.")
    ] = 0,
    audit_crashes: Annotated[
        bool, typer.Option(help="Stop the provider whenever all nodes are down. Not with disk faults.")
    ] = False,
):
    """Record a running deployment and drive its reorgs until SIGINT or SIGTERM, then audit it."""
    start_time = time.monotonic()
    from tests.promises.recorder import Workload, record_history

    async def record_until_signal():
        stop = asyncio.Event()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, stop.set)
        workload = Workload(seed, action_interval=action_interval or None, has_sink=True, chain=chain)
        async with (
            record_history(directory, api_urls, simulator_url, workload) as recorder,
            asyncio.TaskGroup() as group,
        ):
            if audit_crashes:
                group.create_task(recorder.run_crash_audits(stop))
            bursts = burst_interval and group.create_task(
                recorder.chain.run_bursts(start_time, burst_interval)
            )
            await stop.wait()
            if bursts:
                bursts.cancel()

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
def inject_faults(
    state_directory: Path,
    index: int,
    seed: int = 1,
    interval: float = 4,
    seconds: float = 900,
    delay: float = 0,
    node_count: NodeCountOption = 5,
):
    """Inject the faults and config changes of node `index`. Start it on all nodes at once with one --seed.

    Started again after a power loss, it continues the schedule. `check` reads its output from files named
    faults*.jsonl in the history's directory.
    """
    path = state_directory / "schedule-start"
    if not path.exists():
        path.write_text(json.dumps(ScheduleClock(time.time() + delay, time.monotonic() + delay)))
    clock = ScheduleClock(*json.loads(path.read_text()))
    run_schedule(Node(state_directory.resolve()), index, node_count, seed, interval, clock, seconds)


app()
