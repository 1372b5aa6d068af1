"""What the status says about whole deployments in virtual time. test_status_truth.py runs each case.

`python -m tests.end_to_end.status_cases` reads names of cases from stdin, and runs each in a fork.
"""

# ruff: noqa: E402
from tests.scenarios.virtual_time import install_clock

install_clock()

import asyncio
import gc
import json
import os
import re
import sys
import tempfile
import time
import traceback
from pathlib import Path
from unittest import mock

from benchmarks import virtual_processes
from chainfill.coordinator.derived.runner import TimelineRunner
from chainfill.coordinator.head.linker import Linker
from chainfill.coordinator.maintenance.scrubbing import Scrubber
from chainfill.storage import ObjectStoreError
from chainfill.testbed.http import open_response
from chainfill.worker.tasks.runner import TaskRunner
from chainfill.worker.tasks.verification.runner import VerificationRunner
from tests.harness.known_issues import check_expected
from tests.promises.derived import DERIVED_CONFIG, add_derived_config
from tests.scenarios.__main__ import seed_generators
from tests.scenarios.deployment import run_repair


class Deployment:
    def __init__(self, directory, profile="small", scale=0.1, edit_config=str, worker_count=1, **settings):
        """`settings` are the simulator's, with `__` for the dot."""
        settings = {key.replace("__", "."): value for key, value in settings.items()}
        simulator = virtual_processes.VirtualSimulator(directory, profile, settings, seed=1, scale=scale)
        self.original_config = simulator.config_path.read_text()
        simulator.config_path.write_text(edit_config(self.original_config))
        self.chain = simulator.chain
        self.indexer = virtual_processes.VirtualIndexer(
            simulator.config_path, directory, worker_count=worker_count
        )
        self.indexer.start()

    def read_statuses(self, max_seconds, is_last=lambda _: False):
        """Return one for each second."""
        statuses = []
        while len(statuses) < max_seconds and not (statuses and is_last(statuses[-1])):
            time.sleep(1)
            statuses.append(self.indexer.api.get_status())
        return statuses

    def wait_for_state(self, state, max_seconds):
        status = self.read_statuses(max_seconds, lambda item: item["state"] == state)[-1]
        assert status["state"] == state, status
        return status


def add_derived_tables(config):
    return add_derived_config(config).partition("[views.")[0]


def delay_method(owner, name):
    """Return an event, before which each call of the method waits."""
    method, is_released = getattr(owner, name), asyncio.Event()

    async def call_method(*arguments):
        await is_released.wait()
        return await method(*arguments)

    setattr(owner, name, call_method)
    return is_released


def check_hang(directory, owner, name, stage):
    is_released, deployment = delay_method(owner, name), Deployment(directory)
    assert stage in deployment.wait_for_state("stalled", 45)["stall_reason"]
    # New blocks are saved and finalized meanwhile.
    assert all(status["state"] == "stalled" for status in deployment.read_statuses(200))
    is_released.set()
    deployment.wait_for_state("live", 20)


def check_hanging_fetch_has_a_reason(directory):
    check_hang(directory, TaskRunner, "run", "waits for the workers' fetch")


def check_hanging_recheck_has_a_reason(directory):
    check_hang(directory, VerificationRunner, "run", "waits for the workers' recheck")


def check_hanging_follower_has_a_reason(directory):
    check_hang(directory, Linker, "fetch_block_headers", "waits for the leader's read of new blocks")


def check_hanging_repair_below_the_watermark_has_a_reason(directory):
    deployment = Deployment(directory, scale=0.01, chain__block_time=12)
    assert deployment.wait_for_state("live", 60)["finalized_block"] > 100
    is_released = delay_method(TaskRunner, "run")
    repair = asyncio.get_event_loop().create_task(run_repair(deployment.indexer.data_directory, 100, "sim"))

    statuses = deployment.read_statuses(120)

    assert not any(status["stall_reason"] for status in statuses[:55])
    assert "the repair of blocks 0 to 100 has made no progress" in statuses[-1]["stall_reason"]
    assert statuses[-1]["stall_reason"] in str(repair.exception())
    is_released.set()
    deployment.wait_for_state("live", 20)


def check_known_issue_eta_is_at_least_half_of_the_remaining_time_at_5_calls_a_second(directory):
    deployment = Deployment(directory, "demo", 0.03, provider__requests_per_second=5)

    statuses = deployment.read_statuses(3_600, lambda item: item["state"] == "live")

    assert statuses[-1]["state"] == "live", statuses[-1]
    # The index is the remaining time in seconds. The first fifth of the run is left out.
    etas = [status["estimated_seconds_left"] for status in reversed(statuses[len(statuses) // 5 :])]
    short_count = sum(eta is not None and eta < seconds / 2 for seconds, eta in enumerate(etas))
    stalled_count = sum(status["state"] == "stalled" for status in statuses)
    message = f"{short_count} ETAs are too short, and {stalled_count} statuses are stalled"
    check_expected(not (short_count or stalled_count), message)


def check_unreachable_segment_is_not_blamed_on_an_endpoint(directory):
    error = ObjectStoreError("segment", "no copy is reachable")
    with mock.patch.object(VerificationRunner, "_compare_blocks", side_effect=error):
        deployment = Deployment(directory)
        deployment.wait_for_state("stalled", 45)
        reasons = {status["stall_reason"] for status in deployment.read_statuses(120)}
    assert all("no copy is reachable" in reason and "rpc_urls" not in reason for reason in reasons), reasons
    deployment.wait_for_state("live", 40)


def check_watermark_that_falls_behind_has_a_reason(directory):
    deployment = Deployment(directory, chain__block_time=0.25, chain__finality_depth=1_900)
    deployment.wait_for_state("live", 60)
    deployment.chain.post("provider", requests_per_second=6)
    statuses = deployment.read_statuses(300)
    assert statuses[-1]["head_block"] - statuses[-1]["watermark"] > 200
    assert sum(bool(status["stall_reason"]) for status in statuses[100:]) > 180
    deployment.chain.post("provider", requests_per_second=None)
    deployment.wait_for_state("live", 200)


def check_failing_optional_tasks_do_not_restart_the_head(directory):
    run_timeline = TimelineRunner.run

    async def fail_calls(runner):
        if runner.spec.call:
            raise KeyError("planted")
        await run_timeline(runner)

    TimelineRunner.run, Scrubber.run = fail_calls, mock.AsyncMock(side_effect=KeyError("planted"))
    deployment = Deployment(directory, scale=0.01, edit_config=add_derived_tables)
    deployment.wait_for_state("live", 30)
    statuses = deployment.read_statuses(120)
    assert {status["state"] for status in statuses} == {"live"}
    assert "planted" in statuses[-1]["last_error"]
    assert statuses[-1]["transaction_frontier"] >= statuses[-1]["watermark"] - 2


def add_table(name):
    """Return a function that adds only that table of `DERIVED_CONFIG`."""
    table = next(item for item in DERIVED_CONFIG.split("\n\n") if f"[calls.{name}]" in item)
    return lambda config: f"{config}\n{table}\n"


def restart_after_outage(directory, outage_seconds, edit_config=str):
    """The outage ends with the start of a config that has a further source."""

    def remove_source(config):
        return add_table("first_balances")(
            re.sub(r"(?s)\[sources\.V3Pool\].*?(?=\n\[sources\.(?!V3Pool)|$)", "", config)
        )

    settings = {"chain__finality_depth": 2, "chain__block_time": 0.5, "provider__max_block_range": 10}
    settings |= {"chain__live_creation_interval": 2}
    deployment = Deployment(directory, scale=0.5, edit_config=remove_source, worker_count=3, **settings)
    status = deployment.read_statuses(300, lambda item: (item["call_frontier"] or 0) > 10_000)[-1]
    assert status["call_frontier"] > 10_000
    deployment.chain.post("provider", requests_per_second=30, state_blocks=128)
    deployment.indexer.kill()
    deployment.indexer.config_path.write_text(
        edit_config(add_table("first_balances")(deployment.original_config))
    )
    time.sleep(outage_seconds)
    deployment.indexer.start()
    return deployment


def check_active_config_catches_up_with_its_table_beside_the_backfill_of_an_apply(directory):
    statuses = restart_after_outage(directory, 30).read_statuses(80)[-40:]
    assert all(status["pending_config_version"] for status in statuses), statuses[-1]
    assert max(status["head_block"] - status["call_frontier"] for status in statuses) < 32, statuses[-1]


def check_active_config_catches_up_after_a_long_outage_beside_an_apply(directory):
    def limit_rate(config):
        return re.sub(r'("http://.*?")', r"{ url = \1, max_requests_per_second = 30 }", config)

    deployment = restart_after_outage(directory, 600, limit_rate)
    head_block = deployment.read_statuses(10)[-1]["head_block"]

    status = deployment.read_statuses(120, lambda item: item["watermark"] >= head_block)[-1]

    assert status["watermark"] >= head_block > 11_100 and status["pending_config_version"], status


def check_new_blocks_get_their_calls_above_blocks_whose_state_is_gone(directory):
    settings = {"chain__finality_depth": 300, "chain__block_time": 0.5, "provider__state_blocks": 64}
    deployment = Deployment(directory, scale=0.05, edit_config=add_table("pool_states"), **settings)
    first_block = deployment.wait_for_state("live", 30)["watermark"]

    last_block = deployment.read_statuses(100)[-1]["watermark"] - 8

    assert last_block - first_block > 128
    parameters = {"from_block": first_block, "to_block": last_block}
    with open_response(f"{deployment.indexer.api.chain_url}/calls/pool_states", parameters) as response:
        assert response.read()


def check_derived_data_of_new_blocks_leave_calls_for_the_recheck(directory):
    def edit_config(config):
        return add_derived_tables(config).replace("rpc_urls", 'required_assurance = "fetched"\nrpc_urls', 1)

    settings = {"chain__block_time": 0.25, "chain__live_events_per_block": 40}
    deployment = Deployment(directory, edit_config=edit_config, provider__requests_per_second=30, **settings)

    statuses = deployment.read_statuses(200)

    assert statuses[-1]["rechecked_block"] >= statuses[0]["head_block"], statuses[-1]
    assert "transaction_fields" in statuses[-1]["derived_warning"]
    assert any("rate limit is used up" in (status["derived_stall_reason"] or "") for status in statuses)


def start_table_under_rate_limit(directory, requests_per_second, learning_seconds):
    """Only the text of a refusal names the limit. The counters are reset after `learning_seconds`."""
    text = {"rate": {"status": 200, "code": -32_000, "message": "too many requests, slow down"}}
    settings = {"provider__dialect": "unknown", "provider__error_texts": text, "chain__block_time": 12}
    deployment = Deployment(directory, scale=1, edit_config=add_table("pool_states"), **settings)
    deployment.wait_for_state("live", 30)
    deployment.chain.post("provider", requests_per_second=requests_per_second)
    deployment.read_statuses(learning_seconds)
    deployment.chain.post("counters/reset")
    return deployment


def check_rate_limit_is_learned_from_the_text_of_refused_calls(directory):
    deployment = start_table_under_rate_limit(directory, 50, learning_seconds=20)

    statuses = deployment.read_statuses(60)

    counters = deployment.chain.get("counters")
    assert counters["refusals_by_reason"].get("rate", 0) < 0.15 * counters["calls"], counters
    assert statuses[0]["call_frontier"] < statuses[-1]["call_frontier"] < statuses[-1]["watermark"]
    assert not any(status["derived_stall_reason"] for status in statuses)


def check_known_issue_few_calls_are_refused_beside_a_table_at_2_calls_a_second(directory):
    deployment = start_table_under_rate_limit(directory, 2, learning_seconds=60)

    statuses = deployment.read_statuses(120)

    counters = deployment.chain.get("counters")
    assert counters["calls_by_method"]["eth_call"], counters
    assert statuses[-1]["call_frontier"] < statuses[-1]["watermark"]
    refused_count, call_count = counters["refusals_by_reason"].get("rate", 0), counters["calls"]
    check_expected(refused_count < 0.03 * call_count, f"{refused_count} of {call_count} calls are refused")


def check_watermark_is_at_the_head_within_15_seconds_after_a_low_rate_limit_has_ended(directory):
    deployment = Deployment(directory, scale=0.02, chain__block_time=2, chain__finality_depth=64)
    deployment.wait_for_state("live", 60)
    deployment.chain.post("provider", requests_per_second=2)
    assert any(status["state"] == "stalled" for status in deployment.read_statuses(100))

    deployment.chain.post("provider", requests_per_second=None)

    statuses = deployment.read_statuses(30)[15:]
    assert all(item["state"] == "live" and item["head_block"] - item["watermark"] < 2 for item in statuses)


def run_case(name):
    seed_generators(1)
    with tempfile.TemporaryDirectory() as directory:
        try:
            globals()[name](Path(directory))
        except Exception:
            return traceback.format_exc()
    return None


def main():
    virtual_processes.prepare_process(logs_calls=False)
    gc.freeze()
    for name in sys.stdin:
        if (pid := os.fork()) == 0:
            print(json.dumps(run_case(name.strip())), flush=True)
            os._exit(0)
        if exit_status := os.waitpid(pid, 0)[1]:
            print(json.dumps(f"the process has ended with status {exit_status}"), flush=True)


if __name__ == "__main__":
    main()
