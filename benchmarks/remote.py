"""Time and verify the backfill of a cluster that is already running, on any machines.

    python benchmarks/remote.py watch  --api URL... --simulator URL [--start-time UNIX] [--csv FILE]
    python benchmarks/remote.py verify --api URL... --simulator URL... --to-block N [--shard 2/8]
    python benchmarks/remote.py lookups --api URL... --simulator URL [--count 200] [--threads 4]
    python benchmarks/remote.py repair --api URL --simulator URL

`watch` samples the watermark until an indexed query is answered at the head. `verify` compares digests
of block ranges with the ground truth; processes with the same --to-block and --ranges and the shards
0/N to N-1/N cover each block once. `lookups` times pools, wallets and transaction hashes when they are first
asked for (cold) and again (warm), and checks a sample. `repair` follows the segments that lack a copy
until there are none. All print their results last, as lines of JSON.
An API key is read from CHAINFILL_API_KEY.
"""

import argparse
import csv
import json
import os
import sys
import time
from operator import attrgetter
from pathlib import Path

from remote_lookups import measure_lookups

from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.http import request_json
from chainfill.testbed.simulator import SimulatorClient, list_simulated_chains
from chainfill.testbed.timeline import ChainTimeline, follow_backfill
from chainfill.testbed.verification import split_blocks, verify_ranges
from chainfill.testbed.waiting import wait_until

PRINT_INTERVAL_SECONDS = 10
CSV_FIELDS = ("seconds", "watermark", "event_count", "discovery_frontier")


def parse_shard(text):
    index, count = map(int, text.split("/"))
    if not 0 <= index < count:
        raise ValueError(text)
    return slice(index, None, count)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("command", choices=["watch", "verify", "lookups", "repair"])
    add("--api", nargs="+", required=True, metavar="URL")
    add("--simulator", nargs="+", required=True, metavar="URL", help="instances of one chain")
    add("--chain", nargs="+", help="default: all")
    add("--start-time", type=float, default=time.time(), help="watch, repair: the origin of the times")
    add("--interval", type=float, default=0.5, help="watch: seconds between samples")
    add("--timeout", type=float, default=86_400, help="watch, lookups: seconds to reach the head")
    add("--csv", type=Path, help="watch: write the samples to this file")
    add("--to-block", type=int, help="verify: default is the API's finalized block")
    add("--ranges", type=int, default=1024, help="verify: number of ranges, over all shards")
    add("--shard", type=parse_shard, default="0/1", metavar="INDEX/COUNT", help="verify")
    add("--threads", type=int, default=4, help="verify, lookups: requests in progress at once")
    add("--count", type=int, default=200, help="lookups: keys of each kind")
    options = parser.parse_args()
    if options.shard.step > 1 and options.to_block is None:
        parser.error("--shard needs --to-block, so that all shards split the same blocks")
    return options


def get_clients(options, chain):
    return [ApiClient(url, chain, os.environ.get("CHAINFILL_API_KEY")) for url in options.api]


def compute_steady_rate(timeline):
    """Between the first samples with 25% and with 85% of the events. None if they are the same."""
    first, last = (
        next(sample for sample in timeline.samples if sample.event_count >= share * timeline.event_count)
        for share in (0.25, 0.85)
    )
    return None if first is last else (last.event_count - first.event_count) / (last.seconds - first.seconds)


def watch_backfill(options, chains):
    timelines = [
        ChainTimeline(get_clients(options, chain), SimulatorClient(options.simulator[0], chain))
        for chain in chains
    ]
    next_print_time = 0

    def print_progress():
        nonlocal next_print_time
        if time.monotonic() >= next_print_time:
            next_print_time = time.monotonic() + PRINT_INTERVAL_SECONDS
            for chain, timeline in zip(chains, timelines, strict=True):
                print(chain, *timeline.samples[-1:], flush=True)

    try:
        follow_backfill(timelines, options.start_time, options.timeout, print_progress, options.interval)
    finally:
        if options.csv:
            with options.csv.open("w", newline="") as file:
                writer = csv.writer(file)
                writer.writerow(["chain", *CSV_FIELDS])
                for chain, timeline in zip(chains, timelines, strict=True):
                    writer.writerows([chain, *attrgetter(*CSV_FIELDS)(sample)] for sample in timeline.samples)
    for chain, timeline in zip(chains, timelines, strict=True):
        figures = {
            "chain": chain,
            "wall_seconds": timeline.finish_seconds,
            "event_count": timeline.event_count,
            "events_per_second": timeline.event_count / timeline.finish_seconds,
            "steady_events_per_second": compute_steady_rate(timeline),
            "first_commit_seconds": timeline.get_first_commit_seconds(),
            "tail_seconds": timeline.get_tail_seconds(),
            "watermark": timeline.status["watermark"],
        }
        print(json.dumps(figures))


def watch_repair(options, _chains):
    def is_repaired():
        cluster = request_json(f"{options.api[0]}/v1/cluster", headers=get_clients(options, "")[0].headers)
        if (count := cluster["under_replicated_segment_count"]) not in counts[-1:]:
            counts.append(count)
            seconds = round(time.time() - options.start_time, 1)
            print(json.dumps({"seconds": seconds, "under_replicated_segment_count": count}), flush=True)
        return any(counts) and not count

    counts = []
    wait_until(is_repaired, "full replication after a loss", options.timeout, options.interval)


def verify_chains(options, chains):
    for chain in chains:
        clients = get_clients(options, chain)
        simulators = [SimulatorClient(url, chain) for url in options.simulator]
        last_block = options.to_block
        if last_block is None:
            last_block = clients[0].get("events", to_block="finalized", limit=1)["to_block"]
        block_ranges = split_blocks(0, last_block, options.ranges)[options.shard]
        start_time = time.monotonic()
        event_count = verify_ranges(clients, simulators, block_ranges, options.threads)
        figures = {
            "chain": chain,
            "to_block": last_block,
            "range_count": len(block_ranges),
            "verified_event_count": event_count,
            "seconds": time.monotonic() - start_time,
        }
        print(json.dumps(figures))


def time_lookups(options, chains):
    for chain in chains:
        simulator = SimulatorClient(options.simulator[0], chain)
        for figures in measure_lookups(
            get_clients(options, chain), simulator, options.count, options.threads, options.timeout
        ):
            print(json.dumps(figures), flush=True)


def main():
    options = parse_options()
    chains = options.chain or [client.chain for client in list_simulated_chains(options.simulator[0])]
    try:
        commands = {
            "watch": watch_backfill,
            "verify": verify_chains,
            "lookups": time_lookups,
            "repair": watch_repair,
        }
        commands[options.command](options, chains)
    except ChainfillError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
