"""Run `chainfill run` against random combinations of provider faults, and compare every digest.

A seed determines the chain, the dialect, the endpoints, and the faults that start or end during the backfill
and at the head. A fault of all backends ends after 2 s, and the others stay. A run is `slow` if it
reaches the head only once they are all lifted.

    python benchmarks/provider_faults.py --runs 100 --jobs 4
"""

import argparse
import json
import random
import secrets
import shutil
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path

from chainfill.runtime.errors import ChainfillError
from chainfill.simulator.profiles import DIALECT_PROFILES, FAULT_PROFILES
from chainfill.testbed.http import request_json
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.verification import GroundTruthMismatchError, split_blocks, verify_ranges
from chainfill.testbed.waiting import WaitTimeoutError

BLOCK_COUNT = 60_000
SHARES = (0.02, 0.1, 0.3, 0.5, 1)
HEAD_FAULT_SECONDS = 2
EXCLUDED_PROFILES = ("dropped-logs", "stuck-fork", "quota", "pruned", "pruned-silent", "rate-limit")
"""No client can detect the first. The next four only stall, and the last only makes a run longer."""
SHARE_FIELDS = ("lag_share", "empty_share", "head_empty_share", "pruned_share")
"""With a share of 1, the indexer may have to wait."""


@dataclass
class Change:
    call_count: int | None
    """The change follows this many calls of the backfill. None applies it at the head."""
    endpoint_index: int
    settings: dict


@dataclass
class Scenario:
    profile: str
    settings: dict
    endpoint_count: int
    changes: list[Change]


def draw_silent_fault(generator):
    share = generator.choice(SHARES)
    lag = {
        "lag_share": share,
        "lag_blocks": generator.choice(
            [3, 300, generator.randrange(BLOCK_COUNT), generator.randrange(BLOCK_COUNT)]
        ),
        "beyond_head": generator.choice(["clamp", "empty"]),
        "split_batches": generator.random() < 0.7,
    }
    pruning = {
        "pruned_share": share,
        "pruned_before": generator.randrange(BLOCK_COUNT),
        "pruned_answer": generator.choice(["partial", "empty", "error"]),
    }
    block_hash = {
        "block_hash_filter": generator.choice(["ignored", "error"]),
        "block_hash_filter_share": share,
    }
    cap = {"hidden_result_cap": generator.choice([100, 256, 1_000, generator.randrange(200, 2_000)])}
    return generator.choice(
        [lag, lag, pruning, block_hash, cap, {"empty_share": share}, {"head_empty_share": share}]
    )


def draw_scenario(seed):
    generator = random.Random(seed)
    modifiers = ["default", "nested", "log-index-per-transaction", "log-index-underflow"]
    settings = {
        "chain.block_count": BLOCK_COUNT,
        "chain.event_count": generator.choice([100, 500, 3_000, 100_000]),
        "chain.child_count": generator.choice([5, 30, 30, 1_500]),
        "chain.noise_share": generator.choice([0, 0.2, 0.9]),
        "chain.decoy_share": generator.choice([0, 0.2, 0.8]),
        "chain.live_events_per_block": generator.choice([0.3, 3, 30]),
        "chain.block_time": 0.2,
        "chain.reorg_interval": generator.choice([0, 3]),
        "provider.requests_per_second": None,
    }
    if max_range := generator.choice([None, 500, 2_000]):
        settings["provider.max_block_range"] = max_range
    names = [name for name in FAULT_PROFILES if name not in (*EXCLUDED_PROFILES, *modifiers)]
    endpoint_count = generator.choice([1, 1, 1, 2])
    call_counts = sorted(generator.randrange(limit) for limit in generator.sample([1, 100, 300, 500], k=2))
    changes = []
    for call_count in [*call_counts, None, None]:
        faults = FAULT_PROFILES[generator.choice(names)]["provider"] | draw_silent_fault(generator)
        changes.append(Change(call_count, generator.randrange(endpoint_count), faults))
    profile = f"{generator.choice(modifiers)},{generator.choice(list(DIALECT_PROFILES))}"
    return Scenario(profile, settings, endpoint_count, changes)


def change_provider(chain, endpoint_index, settings):
    return request_json(f"{chain.url}/control/sim/provider", {"endpoint": endpoint_index}, settings)


def apply_changes(indexer, chain, changes, timeout):
    def is_due(change, status):
        is_live = status["state"] == "live"
        return is_live or (
            change.call_count is not None and chain.get("counters")["calls"] >= change.call_count
        )

    for change in changes:
        if change.call_count != 0:
            indexer.wait_for_status(partial(is_due, change), f"the start of {change}", timeout)
        change_provider(chain, change.endpoint_index, change.settings)
        lifted = {field: 0 for field in SHARE_FIELDS if change.settings.get(field) == 1}
        if lifted or change.call_count is None:
            time.sleep(HEAD_FAULT_SECONDS)
        if lifted:
            change_provider(chain, change.endpoint_index, lifted)


def run_faults(indexer, chain, scenario, timeout):
    initial_settings = change_provider(chain, 0, {"outage": "none"})
    try:
        apply_changes(indexer.start(wait=False), chain, scenario.changes, timeout)
        indexer.wait_for_paused_head(chain, timeout)
    except WaitTimeoutError as error:
        print(f"slow: {error}\n  {json.dumps(asdict(scenario))}", flush=True)
        change_provider(chain, None, initial_settings)
        return "slow"
    return "exact"


def run_scenario(seed, timeout, output_directory):
    """Return the outcome, the number of events and the number of injected faults."""
    scenario = draw_scenario(seed)
    arguments = ["--endpoint=default"] * scenario.endpoint_count
    with (
        tempfile.TemporaryDirectory(prefix="chainfill-faults-") as name,
        Simulator(
            Path(name), scenario.profile, scenario.settings, seed=seed, arguments=arguments
        ) as simulator,
        Indexer(simulator.config_path, Path(name), worker_count=1) as indexer,
    ):
        chain = simulator.chain
        try:
            outcome = run_faults(indexer, chain, scenario, timeout)
            watermark = indexer.wait_for_paused_head(chain, timeout)["watermark"]
            event_count = verify_ranges([indexer.api], [chain], split_blocks(0, watermark, 30), 1)
        except ChainfillError as error:
            outcome = "wrong" if isinstance(error, GroundTruthMismatchError) else "unfinished"
            print(f"seed {seed} {outcome}: {error}\n  {json.dumps(asdict(scenario))}", flush=True)
            if output_directory is not None:
                shutil.copytree(
                    name,
                    output_directory / str(seed),
                    dirs_exist_ok=True,
                    ignore=shutil.ignore_patterns("data"),
                )
            return outcome, 0, 0
        return outcome, event_count, chain.get("counters")["faults_injected"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--runs", type=int, default=20)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**30), help="of the first run")
    parser.add_argument("--timeout", type=float, default=180, help="seconds for each phase of a run")
    parser.add_argument("--output-directory", type=Path, help="keep the logs of the runs that fail")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.runs)
    print(f"seeds {seeds[0]} to {seeds[-1]}", flush=True)
    run = partial(run_scenario, timeout=options.timeout, output_directory=options.output_directory)
    with ProcessPoolExecutor(options.jobs) as executor:
        outcomes, event_counts, fault_counts = zip(*executor.map(run, seeds), strict=True)
    print(f"{dict(Counter(outcomes))}: {sum(event_counts)} events, {sum(fault_counts)} injected faults")
    sys.exit(set(outcomes) != {"exact"})


if __name__ == "__main__":
    main()
