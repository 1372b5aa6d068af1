"""Run `chainfill run` against random combinations of provider faults, and compare every digest.

A seed determines the chain, the dialect, the endpoints, the persistent faults, and the sudden faults that
start during the backfill and at the head. A sudden fault of all backends ends after 2 s, and the others stay.

    right            reached the head under its faults, with an exact digest
    rightly_stalled  no route could give the data, the status had a stall_reason, the saved prefix was exact,
                     and so was the whole chain once the faults were removed
    wrongly_stalled  any other run that did not reach the head
    wrong_read       as one of those, but an earlier read differed from the truth
    rightly_repaired the same with `--rare`, while every endpoint omitted those logs from every range query
    wrong_digest     served events that differ from the truth, or labeled an unfinalized block as finalized
    over_budget      with `--honest`, admission took more than 50 calls, 256 headers and 3% of all calls
    failed           a process exited, or the API refused a range below the watermark

    python benchmarks/provider_faults.py --runs 500 --jobs 20
    python benchmarks/provider_faults.py --runs 1 --seed 12345 --output-directory logs
"""

import argparse
import json
import secrets
import shutil
import statistics
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, dataclass
from functools import partial
from http.client import HTTPException
from pathlib import Path

import tomlkit
from fault_kinds import FAULT_KINDS
from fault_scenarios import draw_honest_scenario, draw_rare_scenario, draw_scenario, draw_verified_scenario
from head_scenarios import draw_head_scenario
from portal_scenarios import draw_portal_scenario
from read_checker import ReadChecker

from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.http import HttpError, request_json
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.verification import GroundTruthMismatchError, split_blocks, verify_ranges
from chainfill.testbed.warm_up import compile_kernels

HEAD_FAULT_SECONDS = 2
POLL_SECONDS = 0.1
EXPECTED_STALL_SECONDS = 8
"""How long a run that may stall is observed with a `stall_reason` and no progress."""
TIMEOUTS_PER_PHASE = 5
"""A phase that progresses, but takes this many times `--timeout`, counts as stalled."""
SHARE_FIELDS = ("lag_share", "empty_share", "head_empty_share", "pruned_share")
"""With a share of 1, the indexer may have to wait."""
PROGRESS_FIELDS = ("watermark", "discovery_frontier", "saved_event_count", "checked_block")
ACCEPTED_OUTCOMES = {"right", "rightly_stalled", "rightly_repaired"}


class StallError(ChainfillError):
    """The indexer made no progress within the timeout."""


@dataclass
class Result:
    seed: int
    kinds: list[str]
    outcome: str
    detail: str
    event_count: int
    call_count: int
    fault_count: int
    seconds: float
    admission_call_count: int
    read_count: int


class CampaignRun:
    def __init__(self, scenario, indexer, chain, timeout):
        self._scenario, self._indexer, self._chain, self._timeout = scenario, indexer, chain, timeout
        self._api = indexer.api
        self._status = {}
        self.reads = ReadChecker(self._api, chain, scenario.compares_indexes)
        self.event_count = self.admission_call_count = 0

    def _change_provider(self, endpoint_index, settings):
        return request_json(f"{self._chain.url}/control/sim/provider", {"endpoint": endpoint_index}, settings)

    def _poll_status(self):
        self._indexer.process.check_running()
        if status := self._api.get_status():
            self._status = status
            self.reads.check_status(status)
        if self._scenario.needs_block_check and self._status:
            endpoints = (self._api.get_if_available("activity") or {}).get("endpoints", ())
            self._status["checked_block"] = min((item["checked_block"] or 0 for item in endpoints), default=0)
        labeled_block = self._status.get("finalized_block") or 0
        if labeled_block > (finalized_block := self._chain.get_status()["finalized_block"]):
            # Numbers without a block may lie between the two.
            blocks = self._chain.get("blocks", from_block=finalized_block + 1)["blocks"]
            if (
                not blocks
                or labeled_block >= blocks[0]["number"] > self._chain.get_status()["finalized_block"]
            ):
                raise GroundTruthMismatchError(
                    f"finalized_block is {labeled_block}, expected at most {finalized_block}"
                )

    def _wait_until(self, condition, may_stall):
        """Raises `StallError`. Progress is a new maximum, so repeating a rollback is none."""
        start_time = progress_time = time.monotonic()
        maximums = dict.fromkeys(PROGRESS_FIELDS, -1)
        while not condition():
            time.sleep(POLL_SECONDS)
            self._poll_status()
            now = time.monotonic()
            for name in maximums.keys() & self._status.keys():
                if (self._status[name] or 0) > maximums[name]:
                    maximums[name], progress_time = self._status[name] or 0, now
            is_expected = may_stall and self._status.get("stall_reason")
            timeout = EXPECTED_STALL_SECONDS if is_expected else self._timeout
            if now - progress_time > timeout or now - start_time > TIMEOUTS_PER_PHASE * self._timeout:
                fields = {
                    name: self._status.get(name) for name in ("state", *PROGRESS_FIELDS, "stall_reason")
                }
                raise StallError(
                    f"no progress for {now - progress_time:.0f} s of {now - start_time:.0f} s: {fields}"
                )

    def _is_due(self, call_count):
        if call_count == 0 or self._status.get("state") == "live":
            return True
        if (self._status.get("watermark") or 0) > self._scenario.settings["chain.block_count"]:
            return True
        return call_count is not None and self._chain.get("counters")["calls"] >= call_count

    def _apply_changes(self):
        for change in self._scenario.changes:
            self._wait_until(partial(self._is_due, change.call_count), self._scenario.may_stall)
            self._change_provider(change.endpoint_index, change.settings)
            removed = {name: 0 for name in SHARE_FIELDS if change.settings.get(name) == 1}
            if removed or change.call_count is None:
                time.sleep(HEAD_FAULT_SECONDS)
            if removed:
                self._change_provider(change.endpoint_index, removed)

    def _apply_head_steps(self):
        for step in self._scenario.head_steps:
            if step.interruption == "downtime":
                self._indexer.kill()
            elif step.interruption == "failover":
                self._indexer.signal_processes("coordinator")
            self._change_provider(step.endpoint_index, step.settings)
            if step.block_count:
                self._chain.run_action("mine", blocks=step.block_count)
            self._chain.run_action("resume")
            if step.interruption == "downtime":
                self._indexer.start()
            time.sleep(step.seconds)
            self._poll_status()

    def _wait_for_confirmation(self):
        """Nothing tells a paused chain from a stopped node's fork, so the chain grows until that has lost."""
        number = self._chain.get_status()["head_block"]
        query = {"from_block": number, "to_block": number, "limit": 1, "timeout": 0}
        self._wait_until(lambda: self._api.get_if_available("events", **query), self._scenario.may_stall)

    def _verify_events(self, last_block):
        block_ranges, indexes = split_blocks(0, last_block, 30), self._scenario.compares_indexes
        self.event_count = verify_ranges([self._api], [self._chain], block_ranges, 1, indexes=indexes)

    def _verify_at_head(self, may_stall):
        head_hash = self._chain.run_action("pause")["head_hash"]
        if self._scenario.needs_block_check:
            last_block = self._chain.get_status()["finalized_block"] - 100
            self._wait_until(lambda: self._status.get("checked_block", 0) >= last_block, may_stall)
        self._wait_until(lambda: self._status.get("watermark_hash") == head_hash, may_stall)
        self._verify_events(self._status["watermark"])

    def _verify_stalled_prefix(self, last_block):
        try:
            self._verify_events(last_block)
        except (HttpError, HTTPException, ConnectionError):
            # An export above this block needs headers, which no endpoint may serve until the fault ends.
            frontier = self._status.get("timestamp_frontier")
            if "other_network" not in self._scenario.kinds or (frontier or -1) >= last_block:
                raise
            if frontier is not None:
                self._verify_events(frontier)

    def _classify_stall(self, stall, healthy_settings):
        is_right = self._scenario.may_stall and self._status.get("stall_reason")
        last_blocks = [self._status.get("watermark"), self._status.get("finalized_block")]
        if None not in last_blocks:
            self._verify_stalled_prefix(min(last_blocks))
        self._change_provider(None, healthy_settings)
        self._chain.run_action("mine", blocks=3)
        try:
            self._verify_at_head(may_stall=False)
        except StallError as error:
            return "wrongly_stalled", f"{stall}; without the provider's faults, {error}"
        return (
            "rightly_stalled" if is_right else "wrongly_stalled",
            f"{stall}; exact without the provider's faults",
        )

    def _edit_config(self):
        scenario, path = self._scenario, self._indexer.config_path
        text = path.read_text()
        if scenario.start_block:
            text = text.replace("{ addresses", f"{{ start_block = {scenario.start_block}, addresses")
        config = tomlkit.parse(text)
        chain = config["chains"]["sim"]
        if scenario.required_assurance:
            chain["required_assurance"] = scenario.required_assurance
        for index, url in enumerate(chain["rpc_urls"]):
            options = {
                "url": url,
                "block_check_calls_per_second": scenario.block_check_rate,
                "history_start_block": scenario.history_start_blocks.get(index),
            }
            chain["rpc_urls"][index] = {key: value for key, value in options.items() if value is not None}
        path.write_text(tomlkit.dumps(config))

    def execute(self):
        """Return the outcome and its description."""
        healthy_settings = self._change_provider(0, {})
        for change in self._scenario.initial_changes:
            self._change_provider(change.endpoint_index, change.settings)
        self._edit_config()
        self._indexer.start(wait=False)
        try:
            self._apply_changes()
            if all(change.call_count is not None for change in self._scenario.changes):
                self._wait_until(partial(self._is_due, None), self._scenario.may_stall)
                time.sleep(HEAD_FAULT_SECONDS)
            self._apply_head_steps()
            if any(step.settings.get("stuck_fork") is not None for step in self._scenario.head_steps):
                self._wait_for_confirmation()
            self._verify_at_head(self._scenario.may_stall)
        except StallError as stall:
            return self._classify_stall(stall, healthy_settings)
        is_budgeted = self._scenario.is_honest and "portal" not in self._scenario.profile
        for endpoint in self._api.get("activity")["endpoints"]:
            self.admission_call_count = max(self.admission_call_count, count := endpoint["audit_call_count"])
            if is_budgeted and count > 50 + 256 + 0.03 * endpoint["call_count"]:
                return "over_budget", f"admission took {count} of {endpoint['call_count']} calls"
        return "right", ""


def run_scenario(seed, scenario, options, simulator_type=Simulator, indexer_type=Indexer):
    arguments = ["--endpoint=default"] * scenario.endpoint_count
    start_time = time.monotonic()
    with (
        tempfile.TemporaryDirectory(prefix="chainfill-faults-") as name,
        simulator_type(
            Path(name), scenario.profile, scenario.settings, seed=seed, arguments=arguments
        ) as simulator,
        indexer_type(
            simulator.config_path, Path(name), worker_count=1, executable=options.executable
        ) as indexer,
    ):
        run = CampaignRun(scenario, indexer, simulator.chain, options.timeout)
        try:
            outcome, detail = run.execute()
        except GroundTruthMismatchError as error:
            outcome, detail = "wrong_digest", str(error)
        except (ChainfillError, OSError, HTTPException) as error:
            outcome, detail = "failed", repr(error)
        if run.reads.first_wrong_read and outcome not in ("wrong_digest", "failed"):
            detail = f"{run.reads.first_wrong_read}; then {outcome} {detail}"
            is_excused = scenario.is_every_query_wrong and outcome in ACCEPTED_OUTCOMES
            outcome = "rightly_repaired" if is_excused else "wrong_read"
        indexer.kill()
        counters = simulator.chain.get("counters")
        if options.output_directory is not None and (outcome not in ACCEPTED_OUTCOMES or options.runs == 1):
            report = asdict(scenario) | {"outcome": outcome, "detail": detail, "counters": counters}
            Path(name, "scenario.json").write_text(json.dumps(report))
            ignore = shutil.ignore_patterns("data")
            shutil.copytree(name, options.output_directory / str(seed), dirs_exist_ok=True, ignore=ignore)
    counts = (run.event_count, counters["calls"], counters["faults_injected"])
    result = Result(
        seed,
        scenario.kinds,
        outcome,
        detail,
        *counts,
        time.monotonic() - start_time,
        run.admission_call_count,
        run.reads.read_count,
    )
    if outcome not in ACCEPTED_OUTCOMES or options.runs == 1:
        heading = f"seed {seed} {outcome} ({'+'.join(scenario.kinds)}, {result.call_count} calls)"
        print(f"{heading}: {detail}\n  {json.dumps(asdict(scenario))}", flush=True)
    return result


def print_summary(results):
    results_by_kind = defaultdict(list)
    for result in results:
        for kind in result.kinds:
            results_by_kind[kind].append(result)
    for kind, items in [*sorted(results_by_kind.items()), ("all", results)]:
        outcomes = Counter(item.outcome for item in items)
        costliest = max(items, key=lambda item: item.call_count)
        counts = ", ".join(f"{count} {outcome}" for outcome, count in sorted(outcomes.items()))
        print(f"{kind:<18} {counts}; at most {costliest.call_count} calls (seed {costliest.seed})")
    print(
        f"{sum(item.event_count for item in results)} events, "
        f"{sum(item.read_count for item in results)} checked reads, "
        f"{sum(item.fault_count for item in results)} injected faults, "
        f"a median of {statistics.median(item.admission_call_count for item in results):.0f} "
        "admission calls, "
        f"{sum(item.seconds for item in results) / len(results):.0f} s a run"
    )


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--runs", type=int, default=20)
    add("--jobs", type=int, default=2, help="parallel runs")
    add("--seed", type=int, default=secrets.randbelow(2**30), help="of the first run; default: a fresh one")
    add(
        "--kinds",
        nargs="*",
        choices=FAULT_KINDS,
        default=list(FAULT_KINDS),
        metavar="KIND",
        help=f"persistent faults; without a value, only sudden ones. Default: {', '.join(FAULT_KINDS)}",
    )
    add("--honest", action="store_true", help="inject no faults, and check the cost of admission")
    add("--rare", action="store_true", help="inject faults of few blocks, and wait for the block check")
    add("--head", action="store_true", help="inject forks and late logs across failovers and downtimes")
    add("--portal", action="store_true", help="add a portal with faults of its own")
    add("--verified", action="store_true", help="inject rare omissions and damage under required_assurance")
    add("--fetched", action="store_true", help='set required_assurance = "fetched"')
    add("--no-root", action="store_true", help="simulate chains without a usable receiptsRoot")
    add("--block-check-rate", type=float, help="start the block check at once, at this many calls a second")
    add("--sudden-share", type=float, default=0.5, help="share of the runs that also have sudden faults")
    add("--timeout", type=float, default=40, help="seconds without progress that count as a stall")
    add("--executable", type=Path, help="the `chainfill` command to test; default: that of this checkout")
    add("--output-directory", type=Path, help="keep the logs of the runs that fail")
    return parser.parse_args()


def draw_scenarios(options):
    """Return them by seed."""
    seeds = range(options.seed, options.seed + options.runs)
    print(f"seeds {seeds[0]} to {seeds[-1]}", flush=True)
    scenarios = [draw_scenario(seed, options.kinds, options.sudden_share) for seed in seeds]
    if options.honest:
        scenarios = list(map(draw_honest_scenario, seeds))
    if options.rare:
        scenarios = list(map(draw_rare_scenario, seeds))
    if options.head:
        scenarios = list(map(draw_head_scenario, seeds))
    if options.portal:
        scenarios = [draw_portal_scenario(seed, options.kinds, options.sudden_share) for seed in seeds]
    if options.verified:
        scenarios = list(map(draw_verified_scenario, seeds))
    for scenario in scenarios if options.no_root else ():
        scenario.settings["chain.receipts_root"] = "synthetic"
    for scenario in scenarios if options.fetched else ():
        scenario.required_assurance = "fetched"
    for scenario in scenarios if options.block_check_rate else ():
        scenario.block_check_rate = options.block_check_rate
    return dict(zip(seeds, scenarios, strict=True))


def finish_campaign(results):
    print_summary(results)
    sys.exit(any(result.outcome not in ACCEPTED_OUTCOMES for result in results))


def main():
    options = parse_options()
    scenarios = draw_scenarios(options)
    compile_kernels("run", options.executable)
    with ProcessPoolExecutor(options.jobs) as executor:
        results = list(executor.map(partial(run_scenario, options=options), scenarios, scenarios.values()))
    finish_campaign(results)


if __name__ == "__main__":
    main()
