"""Starts many followers of all commit logs at once beside an etcd that lacks CPU time.

    python -m benchmarks.etcd_overload [--follower-count 24] [--niceness 10]

Three members share the first core with a busy loop, at `niceness`. The next core writes the logs: half of
them four times a second, and the others every 2 s. Each follower is a client like that of an API process.
A replica is fresh if its last read began less than 2 s ago.
"""

import asyncio
import contextlib
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time

import msgspec
import numpy as np
import psutil
import typer
import uvloop

from chainfill.metastore.commit_log import CommitLog
from chainfill.metastore.connect import create_metadata_store, open_metadata_store
from chainfill.metastore.election import Leadership
from chainfill.metastore.manifest import SetStallReason
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.settings import EtcdLocation

BASE_PORT = 23790
MEMBER_COUNT = 3
LOCATION = EtcdLocation(tuple(f"http://127.0.0.1:{BASE_PORT + index}" for index in range(MEMBER_COUNT)))
PAYLOAD = msgspec.msgpack.encode([SetStallReason("x" * 3000)])
LEADERSHIP = Leadership(1, {})
FRESH_SECONDS = 2.0
REPORT_SECONDS = 5


def start_members(directory, stack):
    peer_urls = [f"http://127.0.0.1:{BASE_PORT + 10 + index}" for index in range(MEMBER_COUNT)]
    for index, (url, peer_url) in enumerate(zip(LOCATION.urls, peer_urls, strict=True)):
        options = {
            "name": index,
            "data-dir": f"{directory}/{index}",
            "listen-client-urls": url,
            "advertise-client-urls": url,
            "listen-peer-urls": peer_url,
            "initial-advertise-peer-urls": peer_url,
            "initial-cluster": ",".join(f"{name}={item}" for name, item in enumerate(peer_urls)),
            "pre-vote": "true",
            "heartbeat-interval": 50,
            "election-timeout": 500,
        }
        arguments = [f"--{name}={value}" for name, value in options.items()]
        process = stack.enter_context(subprocess.Popen(["etcd", *arguments], stderr=subprocess.DEVNULL))
        stack.callback(process.kill)
        yield psutil.Process(process.pid)


async def open_store():
    while True:
        with contextlib.suppress(MetadataUnavailableError):
            return await open_metadata_store(LOCATION)
        await asyncio.sleep(0.5)


async def follow_logs(follower_count, chain_count, fresh_count):
    replicas = []

    async def run_follower():
        store = await open_store()
        own = [ChainReplica(store, f"chain{index}") for index in range(chain_count)]
        replicas.extend(own)
        await asyncio.gather(*(replica.run() for replica in own))

    async with asyncio.TaskGroup() as group:
        for _ in range(follower_count):
            group.create_task(run_follower())
        while True:
            fresh_count.value = sum(replica.get_read_age() < FRESH_SECONDS for replica in replicas)
            await asyncio.sleep(0.25)


def run_followers(core, *arguments):
    sys.stderr = open(os.devnull, "w")  # noqa: SIM115
    os.sched_setaffinity(0, [core])
    uvloop.run(follow_logs(*arguments))


async def write_log(log, sequences, interval, latencies):
    for sequence in sequences:
        start_time = time.monotonic()
        await log.append(LEADERSHIP, sequence, PAYLOAD)
        latencies.append(time.monotonic() - start_time)
        await asyncio.sleep(start_time + interval - time.monotonic())


async def measure_load(members, cores, follower_count, chain_count, entry_count, niceness, seconds, stack):
    await (await open_store()).close()
    async with create_metadata_store(LOCATION) as store:
        logs = [CommitLog(store, f"chain{index}") for index in range(chain_count)]
        await asyncio.gather(*(write_log(log, range(1, entry_count + 1), 0, []) for log in logs))
        busy_loop = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
        stack.callback(busy_loop.kill)
        os.sched_setaffinity(busy_loop.pid, cores[:1])
        for thread in (thread for member in members for thread in member.threads()):
            os.sched_setaffinity(thread.id, cores[:1])
            os.setpriority(os.PRIO_PROCESS, thread.id, niceness)
        os.sched_setaffinity(0, cores[1:2])
        latencies, sequences = [], range(entry_count + 1, sys.maxsize)
        writers = [
            asyncio.create_task(write_log(log, sequences, 2 if index % 2 else 0.25, latencies))
            for index, log in enumerate(logs)
        ]
        context = multiprocessing.get_context("spawn")
        fresh_counts = [context.Value("i", 0, lock=False) for _ in cores[2:]]
        for core, fresh_count in zip(cores[2:], fresh_counts, strict=True):
            arguments = core, follower_count // len(fresh_counts), chain_count, fresh_count
            (process := context.Process(target=run_followers, args=arguments)).start()
            stack.callback(process.kill)
        print("seconds  fresh  commits/s  median s  max s  etcd cores  etcd MiB")
        for end_seconds in range(REPORT_SECONDS, seconds + 1, REPORT_SECONDS):
            latencies.clear()
            shares, cpu_seconds = [], -sum(sum(member.cpu_times()[:2]) for member in members)
            for _ in range(2 * REPORT_SECONDS):
                await asyncio.sleep(0.5)
                shares.append(sum(count.value for count in fresh_counts) / follower_count / chain_count)
            cpu_seconds += sum(sum(member.cpu_times()[:2]) for member in members)
            median, maximum = np.percentile(latencies or [np.inf], [50, 100], method="lower")
            print(
                f"{end_seconds:7} {np.mean(shares):6.0%} {len(latencies) / REPORT_SECONDS:10.0f}"
                f" {median:9.3f} {maximum:6.2f} {cpu_seconds / REPORT_SECONDS:11.2f}"
                f" {max(member.memory_info().rss for member in members) >> 20:9}",
                flush=True,
            )
        for writer in writers:
            writer.cancel()


def main(
    follower_count: int = 24,
    chain_count: int = 50,
    entry_count: int = 300,
    niceness: int = 10,
    seconds: int = 90,
):
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        members = list(start_members(directory, stack))
        uvloop.run(
            measure_load(members, cores, follower_count, chain_count, entry_count, niceness, seconds, stack)
        )


if __name__ == "__main__":
    typer.run(main)
