"""Times lookups right after the backfill of a chain whose logs have no timestamps, and checks each one."""

import argparse
import random
import secrets
import statistics
import tempfile
import time
from pathlib import Path

from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator, enable_timestamp_rules

BLOCK_COUNT = 400_000
LOOKUP_COUNT = 8


def build_lookups(chain, block_number):
    event = chain.list_events(from_block=block_number, to_block=block_number + 1000)[0]
    return {
        "transaction": {"transaction_hash": event["transaction_hash"]},
        "address": {"address": event["address"], "from_block": block_number},
        "block range": {"from_block": block_number + 2000},
        "time range": {
            "from_time": event["block_timestamp"] - 9000,
            "to_time": event["block_timestamp"] - 8000,
        },
    }


def time_lookup(api, chain, parameters):
    """Return the seconds and the number of events, which is None for HTTP 503."""
    start_time = time.monotonic()
    page = api.get_if_available("events", to_block="finalized", **parameters)
    seconds = time.monotonic() - start_time
    for event in page["events"] if page else ():
        expected = chain.list_events(from_block=event["block_number"], to_block=event["block_number"])[0]
        assert event["block_timestamp"] == expected["block_timestamp"], event
    return seconds, page and len(page["events"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--schedule", choices=["fixed", "slot", "irregular"], default="irregular")
    parser.add_argument("--chain-id", type=int, default=43114, help="8453 and 1 have protocol rules")
    parser.add_argument("--rate", type=float, default=100, help="the provider's calls per second")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**31))
    options = parser.parse_args()
    settings = {"chain.block_count": BLOCK_COUNT, "chain.event_count": 400_000, "chain.density_ratio": 1}
    settings |= {"chain.chain_id": options.chain_id, "provider.requests_per_second": options.rate}
    profile = f"small,realistic-latency,timestamps-absent,{options.schedule}-timestamps"
    with (
        tempfile.TemporaryDirectory() as directory,
        Simulator(Path(directory), profile, settings, seed=options.seed) as simulator,
        Indexer(simulator.config_path, Path(directory), "run", 2) as indexer,
    ):
        blocks = random.Random(options.seed).sample(range(BLOCK_COUNT // 4, BLOCK_COUNT - 9000), LOOKUP_COUNT)
        lookups = [build_lookups(simulator.chain, block) for block in blocks]
        enable_timestamp_rules(simulator.config_path)
        indexer.start().wait_for_head(timeout=600)
        results = [
            {
                name: time_lookup(indexer.api, simulator.chain, parameters)
                for name, parameters in group.items()
            }
            for group in lookups
        ]
        print(f"{options}: frontier {indexer.api.get_status()['timestamp_frontier']} at the end")
    for name in results[0]:
        seconds, counts = zip(*(result[name] for result in results), strict=True)
        print(
            f"{name:<12} median {statistics.median(seconds):.2f} s, max {max(seconds):.2f} s, events {counts}"
        )


if __name__ == "__main__":
    main()
