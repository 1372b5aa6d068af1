"""The steps of `chainfill demo`."""

import asyncio
import contextlib
import json
import logging
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlencode

from rich.console import Console

from chainfill.cli.progress import show_progress
from chainfill.cli.run import DEFAULT_PORT
from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.ports import is_range_free
from chainfill.testbed.simulator import Simulator, SimulatorClient
from chainfill.testbed.timeline import ChainTimeline
from chainfill.testbed.verification import GroundTruthMismatchError, split_blocks, verify_ranges

REORG_DEPTH = 64
VIEW_TIMEOUT_SECONDS = 120
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
VIEW_SQL = """\
SELECT address AS pool, block_timestamp::DATE AS day, count(*) AS swap_count, sum(abs(amount0)) AS volume
FROM V3Pool_Swap GROUP BY ALL"""

console = Console(highlight=False, markup=False, soft_wrap=True)


def run_steps(
    exit_when_done: bool, port: int | None, workers: int | None, seed: int | None, scale: float
) -> None:
    runner = asyncio.Runner()
    runner.get_loop()  # Now, since a loop whose construction is interrupted prints a traceback.
    # The simulator and the cluster are in sessions of their own, and are stopped by the `with` below.
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, _interrupt_steps)
    logging.basicConfig(level=logging.INFO, format="%(message)s", stream=sys.stdout)  # Progress, in a pipe.
    seed = secrets.randbelow(2**31) if seed is None else seed
    port = port or (DEFAULT_PORT if is_range_free(DEFAULT_PORT) else None)

    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="chainfill-demo-")))
        _print_heading(f"1. Simulated chain (seed {seed})")
        console.print("The first start compiles kernels and installs etcd.")
        with _compile_kernels():
            simulator = stack.enter_context(
                Simulator(directory, "demo", seed=seed, scale=scale, node_count=2)
            )
        chain = simulator.chain
        with simulator.config_path.open("a") as file:
            file.write(f'\n[views.pool_days]\nsql = """\n{VIEW_SQL}"""\n')
        truth = chain.get("truth")
        console.print(
            f"{truth['to_block']:,} blocks with {truth['event_count']:,} matching events from "
            f"{truth['child_count']:,} pools, served at {simulator.url}"
        )

        _print_heading("2. Backfill into a replicated cluster")
        indexer = stack.enter_context(
            Indexer(simulator.config_path, directory, "cluster", workers, port=port)
        )
        with runner:
            _show_backfill(runner, indexer, chain)

        _print_heading("3. Comparison with the ground truth")
        head_block = indexer.wait_for_paused_head(chain)["watermark"]
        event_count = verify_ranges(indexer.get_clients(), [chain], split_blocks(0, head_block, 24))
        console.print(
            f"Exact: all {event_count:,} events, read back through three API servers, match in order."
        )

        _print_heading(f"4. Reorg of {REORG_DEPTH} blocks")
        _show_reorg(indexer, chain)

        _print_heading("5. Queries")
        pool = _show_queries(indexer.api)

        _print_heading("6. A maintained view")
        _show_view(indexer.api, chain, pool)
        chain.run_action("resume")  # Until now, no reorg could come between a read and its ground truth.

        if not exit_when_done:
            _print_heading("Following the head")
            console.print(f"Dashboard: {indexer.api.url}/\nConfig, data and logs: {directory}\nCtrl-C stops.")
            with contextlib.suppress(KeyboardInterrupt):
                while True:
                    indexer.process.check_running()
                    time.sleep(1)
        console.print("\nStopping the cluster and deleting its data.")


def _interrupt_steps(*_: object) -> None:
    """Ignore further signals, such as the copy that `make` forwards, which would interrupt the cleanup."""
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, signal.SIG_IGN)
    raise KeyboardInterrupt


@contextlib.contextmanager
def _compile_kernels() -> Iterator[None]:
    """Compile the indexer's kernels while the simulator compiles its own."""
    # An error recurs in the cluster, which reports it.
    command = [sys.executable, "-P", "-m", "chainfill.supervisor.kernel_loading"]
    process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    try:
        yield
        process.wait()
    finally:
        process.kill()


def _print_heading(text: str) -> None:
    console.print(f"\n{text}", style="bold")


def _show_backfill(runner: asyncio.Runner, indexer: Indexer, chain: SimulatorClient) -> None:
    timeline = ChainTimeline(indexer.get_clients(), chain)
    start_time = time.time()
    indexer.start()
    role_counts = Counter(process["role"] for process in indexer.list_processes())
    console.print("Processes: " + ", ".join(f"{count} {role}" for role, count in role_counts.items()))
    console.print(f"Dashboard: {indexer.api.url}/")

    async def follow_progress() -> None:
        progress = asyncio.create_task(show_progress(indexer.api.url))
        try:
            while timeline.finish_seconds is None:
                await asyncio.sleep(0.2)
                indexer.process.check_running()
                await asyncio.to_thread(timeline.poll, start_time)
        finally:
            progress.cancel()  # Also keeps asyncio from logging a `KeyboardInterrupt` that ended the task.

    runner.run(follow_progress())
    seconds = time.time() - start_time
    console.print(
        f"At the head after {seconds:.1f} s: {timeline.event_count:,} events, "
        f"{timeline.event_count / seconds:,.0f} a second, start-up included."
    )


def _show_reorg(indexer: Indexer, chain: SimulatorClient) -> None:
    # New blocks, so that the reorg reaches no finalized one and has new pools to remove.
    ancestor_block = chain.run_action("mine", blocks=REORG_DEPTH)["head_block"] - REORG_DEPTH
    indexer.wait_for_paused_head(chain)
    client = indexer.api
    addresses = [child["address"] for child in client.list_children(from_block=ancestor_block + 1)]
    console.print(
        f"Before: {len(addresses)} pools created after block {ancestor_block:,}, with "
        f"{len(client.list_events(address=addresses, from_block=ancestor_block))} unfinalized events."
    )

    start_time = time.monotonic()
    chain.run_action("reorg", depth=REORG_DEPTH, creations="drop")
    status = indexer.wait_for_paused_head(chain)
    seconds = time.monotonic() - start_time
    if remaining_events := client.list_events(address=addresses, from_block=ancestor_block):
        raise GroundTruthMismatchError(f"{len(remaining_events)} events of removed pools survived the reorg")
    verify_ranges(indexer.get_clients(), [chain], [(max(0, ancestor_block - 1000), status["watermark"])])
    console.print(
        f"After {seconds:.2f} s: every API server is on the new branch. "
        "The pools and their events are gone, and the new blocks match the ground truth."
    )


def _show_queries(client: ApiClient) -> str:
    """Return the pool of the latest swap."""

    def show_query(title: str, resource: str, **parameters: object) -> list[dict[str, str]]:
        start_time = time.monotonic()
        items: list[dict[str, str]] = client.get(resource, **parameters)[resource]
        milliseconds = 1000 * (time.monotonic() - start_time)
        console.print(f"\n{title}: {len(items)} in {milliseconds:.0f} ms")
        console.print(f"curl '{client.chain_url}/{resource}?{urlencode(parameters)}'", style="cyan")
        return items

    (swap,) = show_query("The latest swap", "events", source="V3Pool", event="Swap", order="desc", limit=1)
    console.print(json.dumps(swap, indent=2))
    show_query("The events of its transaction", "events", transaction_hash=swap["transaction_hash"])
    show_query("The first events of its pool", "events", address=swap["address"], limit=100)
    show_query("The creation of that pool", "children", address=swap["address"])
    return swap["address"]


def _show_view(client: ApiClient, chain: SimulatorClient, pool: str) -> None:
    console.print(f"[views.pool_days] in the config:\n{VIEW_SQL}\n")
    history = client.get("views/pool_days", pool=pool, limit=10_000, timeout=VIEW_TIMEOUT_SECONDS)
    days = chain.get("swaps", address=pool, to_block=history["to_block"])["totals"]
    totals = [(row["swap_count"], row["volume"]) for row in history["rows"]]
    if totals != [(day["count"], day["volume"]) for day in days]:
        raise GroundTruthMismatchError(f"pool_days has the totals {totals} for {pool}")
    parameters, start_time = {"pool": pool, "order": "desc", "limit": 3}, time.monotonic()
    rows = client.get("views/pool_days", **parameters)["rows"]
    console.print(f"That pool's latest days: {len(rows)} in {1000 * (time.monotonic() - start_time):.0f} ms")
    console.print(f"curl '{client.chain_url}/views/pool_days?{urlencode(parameters)}'", style="cyan")
    console.print("\n".join(map(json.dumps, rows)))
    swap_count = sum(day["count"] for day in days)
    console.print(f"Exact: its {swap_count:,} swaps in {len(days):,} days match the ground truth.")
