"""Cut one of three zones off for good in mid-backfill, and time the commits and reads of the other two.

Each zone has two nodes, one of them an etcd member. The lost zone has the chain's leader and that of etcd.
All that was saved before the cut is read while the provider fails, and the final digest must be exact.

    unshare --net --mount python -m benchmarks.zone_loss DIRECTORY
"""

import asyncio
import contextlib
import itertools
import random
import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import typer

from chainfill.metastore.backends.etcd.client import EtcdClient
from chainfill.metastore.backends.etcd.messages import MoveLeaderRequest, StatusRequest
from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.http import HttpError, request_json
from chainfill.testbed.verification import compare_range, split_blocks, verify_ranges
from chainfill.testbed.waiting import wait_until
from tests.promises.deployment import START_TIMEOUT_SECONDS, Deployment
from tests.promises.schedule import get_chain_leader

ZONE_COUNT = 3
NODE_COUNT = 6
BLOCK_COUNT = 400_000
SETTINGS = {
    "chain.block_count": BLOCK_COUNT,
    "chain.event_count": 2_000_000,
    "chain.density_ratio": 1,
    "provider.max_results": 1_000,
}
LIMITS = {
    "rate": {"provider.requests_per_second": 30},
    "latency": {"provider.latency_ms": 200, "provider.max_results": 60},
}
"""What makes the backfill last. While a rate limit is used up, records are committed up to 20 s apart."""
CUT_BLOCK = BLOCK_COUNT // 5
PROBE_SECONDS = 25
PROBE_BLOCK_COUNT = 20


async def move_etcd_leader(location, name):
    client = EtcdClient(location)
    statuses = {url: await client.call(url, StatusRequest(), 5) for url in location.urls}
    member_id = next(
        item.header.member_id for url, item in statuses.items() if location.node_names[url] == name
    )
    for url, status in statuses.items():
        if status.header.member_id == status.leader_id != member_id:
            await client.call(url, MoveLeaderRequest(member_id), 5)
    await client.close()


def time_commits(client, stop):
    """Return the times at which the saved events have grown."""
    times, saved_count = [], 0
    while not stop.wait(0.1):
        if (status := client.get_status()) and status["saved_event_count"] > saved_count:
            times.append(time.monotonic())
            saved_count = status["saved_event_count"]
    return times


def time_reads(client, chain, last_block, stop):
    """Return the times of the answers, all of which must be right, and the number of refusals."""
    times, refusal_count = [], 0
    while not stop.wait(0.1):
        first_block = random.randrange(last_block - PROBE_BLOCK_COUNT)
        try:
            assert compare_range(client, chain, (first_block, first_block + PROBE_BLOCK_COUNT)).is_exact
            times.append(time.monotonic())
        except HttpError:
            refusal_count += 1
    return times, refusal_count


def get_longest_gap(times, start_time, end_time):
    bounds = [start_time, *(item for item in times if start_time < item < end_time), end_time]
    return max(later - earlier for earlier, later in itertools.pairwise(bounds))


def run_benchmark(
    directory: Path, limit: Literal["rate", "latency"] = "rate", seed: int = secrets.randbelow(1 << 30)
) -> None:
    directory.mkdir(parents=True)
    with contextlib.ExitStack() as cleanups:
        deployment = Deployment(
            cleanups,
            directory,
            seed,
            SETTINGS | LIMITS[limit],
            is_isolated=True,
            node_count=NODE_COUNT,
            zone_count=ZONE_COUNT,
        )
        chain, clients = deployment.simulator.chain, [ApiClient(url, "sim") for url in deployment.api_urls]

        def get_watermark():
            return min((client.get_status() or {}).get("watermark") or 0 for client in clients)

        wait_until(lambda: get_watermark() >= CUT_BLOCK, f"watermark {CUT_BLOCK}", START_TIMEOUT_SECONDS)
        leader = get_chain_leader(request_json(f"{clients[0].url}/v1/cluster"))
        lost = range(int(leader.removeprefix("n")) % ZONE_COUNT, NODE_COUNT, ZONE_COUNT)
        survivors = [index for index in deployment.indexes if index not in lost]
        asyncio.run(move_etcd_leader(deployment.nodes[0].read_metadata_location(), f"n{lost[0]}"))
        clients, stop = [clients[index] for index in survivors], threading.Event()
        links = [*itertools.product(lost, survivors), *itertools.product(survivors, lost)]
        with ThreadPoolExecutor(2 * len(clients)) as executor:
            commits = [executor.submit(time_commits, client, stop) for client in clients]
            reads = [executor.submit(time_reads, client, chain, CUT_BLOCK, stop) for client in clients]
            time.sleep(2)
            saved_block, cut_time = get_watermark(), time.monotonic()
            cleanups.enter_context(deployment.machines.drop_packets(links))
            time.sleep(PROBE_SECONDS)
            interval = cut_time, time.monotonic()
            stop.set()
        assert get_watermark() < BLOCK_COUNT, "the backfill has ended during the probes"
        chain.post("provider", outage="http")
        saved_count = verify_ranges(clients, [chain], split_blocks(0, saved_block, 8))
        chain.post("provider", outage="none", requests_per_second=None, latency_ms=0, max_results=10_000)
        deployment.api_urls = [client.url for client in clients]
        assert (failure := deployment.compare_chain(chain)) is None, failure
    read_times, refusal_counts = zip(*(future.result() for future in reads), strict=True)
    commit_gap = max(get_longest_gap(future.result(), *interval) for future in commits)
    read_gap = max(get_longest_gap(times, *interval) for times in read_times)
    print(f"seed {seed}: lost nodes {list(lost)}; {saved_count} saved events and the final digest are exact")
    print(
        f"longest time without a commit: {commit_gap:.1f} s; without a read on one server: {read_gap:.1f} s"
    )
    times = (item - cut_time for item in commits[0].result())
    print("commits, in seconds after the cut:", *(f"{seconds:.1f}" for seconds in times))
    print(f"reads: {sum(map(len, read_times))} answered, {sum(refusal_counts)} refused")


if __name__ == "__main__":
    typer.run(run_benchmark)
