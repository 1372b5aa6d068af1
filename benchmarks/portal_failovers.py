"""Kill processes while a portal backfills, and compare the digest after the recheck.

In two of three runs the portal begins to omit, alter or add logs during the backfill, at a random rate.
With an honest portal, the events below the watermark must also be exact at every check on the way.

    python -m benchmarks.portal_failovers --runs 12 --jobs 3
"""

import argparse
import contextlib
import random
import secrets
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from http.client import HTTPException
from pathlib import Path

from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.http import HttpError, request_json
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.verification import split_blocks, verify_ranges

BLOCK_COUNT = 400_000
STEP_COUNT = 5


def draw_lie(generator):
    fault = {"action": generator.choice(["omit", "alter", "add", "add-child"])}
    fault["share"] = 1 if fault["action"] == "add-child" else 10 ** generator.uniform(-4, -1)
    return generator.choice([{"log_faults": [fault]}, {"log_faults": [fault]}, {"empty_share": 0.02}])


def verify_prefix(indexer, chain, last_block):
    return verify_ranges([indexer.api], [chain], split_blocks(0, last_block, 8), 1)


def run_steps(indexer, chain, generator, lie):
    steps, lie_step = [], generator.randrange(STEP_COUNT - 2)
    for index in range(STEP_COUNT):
        time.sleep(generator.uniform(1, 5))
        if lie and index == lie_step:
            request_json(f"{chain.url}/control/sim/provider", {"endpoint": 1}, lie)
        if not lie and (watermark := (indexer.api.get_status() or {}).get("watermark")):
            with contextlib.suppress(HttpError, HTTPException, ConnectionError):
                verify_prefix(indexer, chain, min(watermark, BLOCK_COUNT - 100))
        steps.append(step := generator.choice(["coordinator", "worker", "restart", "none", "none"]))
        if step == "restart":
            indexer.kill()
            if index == STEP_COUNT - 1:
                steps.append("without portal_url")
                indexer.config_path.write_text(indexer.config_path.read_text().replace("portal_url", "# "))
            indexer.start()
        elif step != "none":
            indexer.signal_processes(step)
    return steps


def run_once(seed):
    generator = random.Random(seed)
    lie, mode = draw_lie(generator) if seed % 3 else None, generator.choice(["run", "run", "cluster"])
    settings = {
        "chain.block_count": BLOCK_COUNT,
        "chain.event_count": 150_000,
        "chain.reorg_interval": 10,
        "provider.max_block_range": generator.choice([500, 5_000]),
        "provider.requests_per_second": 100,
        "portal.portal_chunk_blocks": 2_000,
        "portal.portal_early_end_share": 0.1,
        "portal.portal_bytes_per_second": 400_000,
    }
    description = f"seed {seed}, {mode}, {lie}"
    with (
        tempfile.TemporaryDirectory(prefix="chainfill-portal-") as directory,
        Simulator(Path(directory), "small,bursty,nested,portal", settings, seed=seed) as simulator,
        Indexer(simulator.config_path, Path(directory), mode, 2) as indexer,
    ):
        chain, last_block = simulator.chain, BLOCK_COUNT - 100
        try:
            description += f", {run_steps(indexer.start(), chain, generator, lie)}"
            status = indexer.wait_for_status(
                lambda status: min(status["rechecked_block"] or 0, status["watermark"] or 0) >= last_block,
                "the recheck",
                timeout=400,
            )
            event_count = verify_prefix(indexer, chain, last_block)
        except (ChainfillError, OSError, HTTPException) as error:
            print(f"FAILED {description}: {error}\n{indexer.process.read_log(40)}", flush=True)
            return False
    print(f"exact  {description}: {event_count} events; {status['portal_warning']}", flush=True)
    return True


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--runs", type=int, default=6)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**30), help="of the first run")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as executor:
        sys.exit(not all(list(executor.map(run_once, range(options.seed, options.seed + options.runs)))))


if __name__ == "__main__":
    main()
