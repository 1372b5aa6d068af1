"""Measures how long the loss of one of three nodes affects clients, and checks every answer of the run.

    python -m benchmarks.recovery DIRECTORY [--measure interruption|return|refetch]
    unshare --net --mount python -m benchmarks.recovery DIRECTORY --isolate    # adds partitions

The promise checker's probes ask each server every 0.1 s and blocks come every 0.25 s, so a gap of about
0.5 s in the watermark, or 0.1 s in the head reads, is no interruption at all.
"""

import asyncio
import itertools
import statistics
import time
from collections import defaultdict
from pathlib import Path
from typing import Literal

import aiohttp
import psutil
import typer

from benchmarks.recovery_probes import add_ground_truth, record_probes
from tests.promises.chain_driver import SimulatorControl
from tests.promises.checks import check_history
from tests.promises.history import Exchange, Fault, read_history
from tests.promises.node import METADATA_NODE_COUNT, apply_to_processes, draw_nodes, list_node_faults
from tests.promises.recorder import Workload
from tests.promises.scenarios import Scenario, start_scenario

FAULT_SECONDS = 7
ALL_NODES = range(METADATA_NODE_COUNT)
REJOIN_SECONDS = 6
LIVE_SETTINGS = {"chain.event_count": 400_000, "provider.max_results": 10_000}
REFETCH_FAULTS = (
    ("none", "all"),
    ("kill", "leader"),
    ("pause", "leader"),
    ("kill", "other"),
    ("kill", "all"),
)


def get_longest_gap(times: list[float], start: float, end: float) -> float:
    """The longest interval between consecutive `times` that overlaps `start` to `end`."""
    pairs = itertools.pairwise([*times, float("inf")])
    return max(after - max(before, start) for before, after in pairs if after > start and before < end)


def print_interruptions(directory: Path, labels: list[str]) -> None:
    faults, advances, head_reads, finalized_reads = [], defaultdict(list), defaultdict(list), []
    watermarks: dict[int, int] = {}
    for entry in read_history(directory):
        if isinstance(entry, Fault):
            faults.append(entry)
        elif not isinstance(entry, Exchange):
            continue
        elif entry.reader == "finalized probe":
            finalized_reads.append(entry)
        elif entry.reader == "head probe" and entry.is_answered:
            head_reads[entry.server].append(entry.received)
        elif entry.reader == "status" and entry.response.get("watermark") not in (
            None,
            watermarks.get(entry.server),
        ):
            watermarks[entry.server] = entry.response["watermark"]
            advances[entry.server].append(entry.received)
    results = defaultdict(list)
    for label, fault in zip(labels, faults, strict=True):
        survivors = [server for server in ALL_NODES if server not in fault.nodes]
        start, end = fault.start, fault.end + REJOIN_SECONDS
        reads = [read for read in finalized_reads if read.server in survivors and start <= read.sent <= end]
        results[label].append(
            (
                max(get_longest_gap(advances[server], start, end) for server in survivors),
                max(get_longest_gap(head_reads[server], start, end) for server in survivors),
                max(read.received - read.sent for read in reads),
                sum(not read.is_answered for read in reads),
                len(reads),
            )
        )
    print("fault: count, seconds without a new watermark and without a head read (median, worst),")
    print("slowest finalized read, failed finalized reads; on the surviving servers")
    for label, rows in sorted(results.items()):
        watermark, head, latency, failures, counts = zip(*rows, strict=True)
        print(
            f"{label:20} {len(rows):3}  {statistics.median(watermark):5.2f} {max(watermark):5.2f}  "
            f"{statistics.median(head):5.2f} {max(head):5.2f}  "
            f"{max(latency):5.2f}  {sum(failures)} of {sum(counts)}"
        )


async def lose_node(scenario: Scenario, kind: str, index: int) -> None:
    if kind == "partition":
        await scenario.partition_node("both", index, FAULT_SECONDS)
    else:
        await scenario.inject_fault(kind, None, [index], FAULT_SECONDS)


def count_stored_bytes(directory: Path, index: int) -> int:
    blocks = directory.glob(f"n{index}/disk/data/storage/segments/*/*/*.parquet")
    return sum(path.stat().st_size for path in blocks)


async def rebuild_node(scenario: Scenario, directory: Path, index: int) -> None:
    expected_bytes = count_stored_bytes(directory, index)
    await scenario.inject_fault("empty-disk", None, [index])
    start = time.monotonic()
    await scenario.wait_for_head()
    serving_seconds = time.monotonic() - start
    while count_stored_bytes(directory, index) < expected_bytes and time.monotonic() - start < 300:
        await asyncio.sleep(0.2)
    print(
        f"empty node: at the head after {serving_seconds:.1f} s, {count_stored_bytes(directory, index):,} "
        f"of its {expected_bytes:,} bytes of segments after {time.monotonic() - start:.1f} s"
    )


async def lose_nodes(scenario: Scenario, directory: Path, round_count: int) -> list[str]:
    """Return a label for each fault."""
    labels = []
    kinds = ["kill", "pause", *(["partition"] if scenario.deployment.machines else [])]
    for _, kind, target in itertools.product(range(round_count), kinds, ("leader", "other")):
        await asyncio.sleep(REJOIN_SECONDS)
        leader = await scenario.find_leader()
        others = [index for index in ALL_NODES if index != leader]
        await lose_node(scenario, kind, leader if target == "leader" else scenario.generator.choice(others))
        labels.append(f"{kind} {target}")
        await scenario.wait_for_head()
    for index in ALL_NODES:
        await asyncio.sleep(REJOIN_SECONDS)
        await rebuild_node(scenario, directory, index)
        labels.append("empty disk")
    await asyncio.sleep(REJOIN_SECONDS + 1)
    return labels


async def measure_interruptions(directory: Path, workload: Workload, round_count: int, isolate: bool) -> None:
    readers_directory, probes_directory = directory / "readers", directory / "probes"
    async with start_scenario(readers_directory, workload, LIVE_SETTINGS, is_isolated=isolate) as scenario:
        await scenario.wait_for_head()
        async with record_probes(probes_directory, scenario.recorder):
            labels = await lose_nodes(scenario, readers_directory, round_count)
    add_ground_truth(probes_directory, readers_directory)
    print_interruptions(probes_directory, labels)


async def measure_returns(directory: Path, workload: Workload, isolate: bool) -> None:
    print("fault: seconds from its end until all servers have a new block")
    async with start_scenario(directory, workload, LIVE_SETTINGS, is_isolated=isolate) as scenario:
        await scenario.wait_for_head()
        for kind, role, target in list_node_faults():
            if kind == "full-disk" and not isolate:
                continue
            indexes = (
                [await scenario.find_leader()]
                if target == "leader"
                else draw_nodes(scenario.generator, role, target, len(ALL_NODES))
            )
            await scenario.inject_fault(kind, role, indexes, FAULT_SECONDS)
            start = time.monotonic()
            await scenario.wait_for_head()
            print(f"{kind} {role or 'node'}, {target}: {time.monotonic() - start:.1f}", flush=True)
            await asyncio.sleep(REJOIN_SECONDS / 2)


async def find_served_blocks(control: SimulatorControl, first_block: int, last_block: int) -> dict[int, int]:
    """Return the number of distinct events served since the last reset, by block."""
    served = await control.get("/served", from_block=first_block, to_block=last_block)
    if not served["events_served"]:
        return {}
    if first_block == last_block:
        return {first_block: count_distinct_events(served)}
    middle = (first_block + last_block) // 2
    lower_half = await find_served_blocks(control, first_block, middle)
    return lower_half | await find_served_blocks(control, middle + 1, last_block)


def count_distinct_events(served: dict[str, int]) -> int:
    return served["events_served"] - served["events_served_again"]


async def measure_refetch(directory: Path, workload: Workload, kind: str, target: str) -> None:
    """Count the events that are served both before and after a fault, and those of them that were saved.

    Consecutive requests overlap by a block, so a run without a fault has a few of each too.
    """
    settings = {
        "chain.event_count": 600_000,
        "provider.max_results": 2_000,
        "provider.requests_per_second": 20,
    }
    async with start_scenario(directory, workload, settings) as scenario:
        control, last_block = scenario.chain.control, scenario.chain.finalized_block
        assert await scenario.recorder.wait_for_status(lambda status: status["saved_event_count"] > 150_000)
        leader = await scenario.find_leader()
        indexes = {"leader": [leader], "other": [(leader + 1) % len(ALL_NODES)], "all": ALL_NODES}[target]
        nodes = [scenario.deployment.nodes[index] for index in indexes if kind != "none"]
        processes = [process for node in nodes for process in node.list_processes()]
        async with aiohttp.ClientSession() as http:
            response = await http.get(f"{scenario.deployment.api_urls[leader]}/v1/chains/sim/activity")
            saved_ranges = [
                (first, min(last, last_block))
                for first, last in (await response.json())["saved_ranges"]
                if first <= last_block
            ]
        # `inject_fault` may take a second to find the processes, and they must not save more meanwhile.
        apply_to_processes(psutil.Process.suspend, processes)
        before = await control.post(f"/served/reset?to_block={last_block}")
        if nodes:
            await scenario.inject_fault(kind, None, indexes, FAULT_SECONDS)
        await scenario.wait_for_head()
        after = await control.get("/served", to_block=last_block)
        refetches = {
            saved_range: await find_served_blocks(control, *saved_range) for saved_range in saved_ranges
        }
        total_count, *saved_counts = [
            (await control.get("/truth", from_block=first, to_block=last))["event_count"]
            for first, last in [(0, last_block), *saved_ranges]
        ]
    before_count, saved_count = count_distinct_events(before), sum(saved_counts)
    print(
        f"backfill, {kind} {target}: {saved_count:,} events saved in {len(saved_ranges)} ranges and "
        f"{before_count - saved_count:,} in flight; "
        f"{before_count + count_distinct_events(after) - total_count:,} fetched again; "
        f"{before['events_served_again'] + after['events_served_again']:,} repeated apart from the fault; "
        f"events fetched again by saved range and block: {refetches}"
    )


def run_benchmark(
    directory: Path,
    measure: Literal["interruption", "return", "refetch"] = "interruption",
    seed: int = 1,
    round_count: int = 5,
    isolate: bool = False,
) -> None:
    """`return` times the recovery from every kind of fault. `refetch` counts the logs fetched twice."""
    directory, workload = directory.resolve(), Workload(seed, action_interval=None)
    if measure == "interruption":
        asyncio.run(measure_interruptions(directory, workload, round_count, isolate))
    elif measure == "return":
        asyncio.run(measure_returns(directory / "readers", workload, isolate))
    else:
        for kind, target in REFETCH_FAULTS:
            asyncio.run(measure_refetch(directory / f"{kind}-{target}", workload, kind, target))
    for path in sorted(directory.iterdir()):
        report = check_history(path)
        print(
            report.format()
            if report.violations
            else f"{path.name}: {report.answer_counts.total()} right answers"
        )


if __name__ == "__main__":
    typer.run(run_benchmark)
