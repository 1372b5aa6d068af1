"""Account for every call and every idle second of a row of provider_floor.py, in virtual time.

The deployment and the simulator run on one event loop, as in tests/scenarios, so the figures exclude CPU
time and the start of the processes. Each call is attributed to the function that has caused it.

    python -m benchmarks.floor_accounting --rows blocks-2000 results-1000 --runs 2 --jobs 4
"""

# ruff: noqa: E402
import argparse
import asyncio
import contextvars
import gc
import json
import logging
import multiprocessing
import secrets
import sys
import tempfile
import time
from collections import Counter
from itertools import product
from pathlib import Path

from tests.scenarios.virtual_time import install_clock, run_in_background, run_in_virtual_time

install_clock()
sys.path.insert(0, str(Path(__file__).parent))

import aiohttp
import numpy as np
from aiohttp.test_utils import TestServer
from backfill import parse_options as parse_backfill_options
from provider_floor import ROW_GROUPS, ROWS

from chainfill.ingest.sources.get_logs.filter_stream import FilterStream
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.request_context import RequestContext
from chainfill.simulator import cluster
from chainfill.simulator.chain import Chain
from chainfill.simulator.control import build_control_routes, format_cluster_config
from chainfill.simulator.profiles import resolve_profiles
from chainfill.testbed.ports import PortRange
from tests.scenarios import deployment
from tests.scenarios.__main__ import seed_generators, wait_for_processes

POLL_SECONDS = 0.1
EDGE_SECONDS = 10
"""Of the ramp and of the tail."""
CATEGORIES = {
    "count_check": "repetitions for late caps",
    "fetch_sample": "sentinel samples",
    "_read_suspects": "admission: abrupt stops",
    "_read_random_sample": "admission: random samples",
    "admit_endpoint": "admission: history",
    "shapes": "admission: shapes",
    "log_index": "admission: log index",
    "admission/": "admission: other",
    "_read_blocks": "whole blocks",
    "record_checks/": "headers of records",
    "progress/": "progress samples",
    "coordinator/head/": "head",
}
"""The first key that occurs in the stack of a call decides."""

_creator_stack = contextvars.ContextVar("creator_stack", default=())
_batch = contextvars.ContextVar("batch", default=None)


def list_frames():
    frame, names = sys._getframe(1), []
    while frame is not None:
        _, separator, path = frame.f_code.co_filename.rpartition("/chainfill/")
        if separator:
            names.append(f"{path.removesuffix('.py')}:{frame.f_code.co_name}")
        frame = frame.f_back
    return tuple(dict.fromkeys([*names, *_creator_stack.get()]))


def create_task(loop, coroutine, context=None, **options):
    """The task inherits the stack of its creator."""
    context = context or contextvars.copy_context()
    context.run(_creator_stack.set, list_frames())
    return asyncio.Task(coroutine, loop=loop, context=context, **options)


def classify_call(stack, purpose, index, result):
    if result.failure is not None and result.failure.outcome is Outcome.RATE_LIMITED:
        return "refused for the rate"
    text = " ".join(stack)
    if category := next((name for key, name in CATEGORIES.items() if key in text), None):
        return category
    if (batch := _batch.get()) is None or "filter_stream:_send_batch" not in text or purpose == "discovery":
        return purpose
    if index >= len(batch.queries):
        return "checks of gaps"
    if not batch.is_forward:
        return "second reads and bridges"
    return "forward queries" if result.failure is None else "refused for their size"


def record_calls(records):
    post_calls, send_batch = RequestContext._post_calls, FilterStream._send_batch

    async def post_recorded_calls(context, calls, timeout):
        stack, start_time = list_frames(), time.monotonic()
        entries = [
            {"time": start_time, "category": "cancelled", "method": call.method, "stack": stack[:14]}
            | {"params": describe_parameters(call), "stream": id(_stream.get())}
            for call in calls
        ]
        records.extend(entries)
        results = await post_calls(context, calls, timeout)
        for index, (entry, result) in enumerate(zip(entries, results, strict=True)):
            entry["category"] = classify_call(stack, context.permit.purpose.name.lower(), index, result)
            entry["log_count"] = None if result.logs is None else len(result.logs)
            entry["seconds"] = time.monotonic() - start_time
            if result.logs:
                entry["log_blocks"] = result.logs.block_number[[0, -1]].tolist()
        return results

    async def send_recorded_batch(stream, context, batch, is_fallback):
        _batch.set(batch)
        _stream.set(stream)
        streams.add(stream)  # So that no id is reused.
        return await send_batch(stream, context, batch, is_fallback)

    _stream, streams = contextvars.ContextVar("stream", default=None), set()
    RequestContext._post_calls, FilterStream._send_batch = post_recorded_calls, send_recorded_batch


def describe_parameters(call):
    if call.method != "eth_getLogs" or "fromBlock" not in (query := call.params[0]):
        return str(call.params[:1])[:80]
    topics, addresses = (query.get("topics") or [None])[0], query.get("address")
    blocks = int(query["fromBlock"], 16), int(query["toBlock"], 16)
    return [*blocks, len(topics) if isinstance(topics, list) else int(bool(topics)), bool(addresses)]


async def run_backfill(arguments, seed, options, directory):
    """Return the floor's calls, and the times of the start and the end."""
    asyncio.get_running_loop().set_task_factory(create_task)
    settings = resolve_profiles(arguments.profile, arguments.scale, arguments.set, arguments.endpoint)
    runtimes = cluster._create_runtimes([Chain(seed, settings[0])], settings, 1, time.time())
    application = cluster._build_application(runtimes, build_control_routes(seed, runtimes, np.zeros(1)))
    async with TestServer(application) as server, aiohttp.ClientSession() as session:

        async def request_json(url, method="GET", **request_options):
            async with session.request(method, url, **request_options) as response:
                return await response.json()

        ports = PortRange()
        url, port = str(server.make_url("")), ports.first_port
        control_url = f"{url}/control/sim"
        head_block = (await request_json(control_url))["head_block"]
        floor_calls = (await request_json(f"{control_url}/floor", params={"to_block": head_block}))["calls"]
        rate = floor_calls / options.floor_seconds
        await request_json(f"{control_url}/provider", "POST", json={"requests_per_second": rate})
        (config_path := directory / "chainfill.toml").write_text(format_cluster_config(url, runtimes))
        start_time, status = time.monotonic(), {}
        run = deployment.run_deployment(config_path, directory / "data", port, options.workers)
        async with run_in_background(run):
            while (status.get("watermark") or 0) < head_block:
                await asyncio.sleep(POLL_SECONDS)
                assert time.monotonic() - start_time < 10 * options.floor_seconds, status
                try:
                    status = await request_json(f"http://127.0.0.1:{port}/v1/chains/sim")
                except aiohttp.ClientError:
                    continue
            end_time = time.monotonic()
            truth = await request_json(f"{control_url}/truth", params={"to_block": status["watermark"]})
            assert status["event_count"] == truth["event_count"], (status, truth)
    return floor_calls, start_time, end_time


def measure_idle_seconds(times, rate, duration):
    """Return the seconds in which the provider had no backlog of calls, by phase."""
    idle_seconds, paid_time = Counter(), 0.0
    for call_time in [*times, duration]:
        phase = (
            "ramp"
            if call_time < EDGE_SECONDS
            else "middle"
            if call_time < duration - EDGE_SECONDS
            else "tail"
        )
        idle_seconds[phase] += max(0.0, call_time - paid_time)
        paid_time = max(paid_time, call_time) + 1 / rate
    return idle_seconds


def account_row(row, seed, options, output_path):
    seed_generators(seed)
    record_calls(records := [])
    with tempfile.TemporaryDirectory(prefix="chainfill-accounting-") as directory:
        backfill = run_backfill(parse_backfill_options(ROWS[row]), seed, options, Path(directory))
        floor_calls, start_time, end_time = run_in_virtual_time(backfill)
    records = [item | {"time": item["time"] - start_time} for item in records if item["time"] <= end_time]
    if options.trace_directory:
        (options.trace_directory / f"{row}-{seed}.json").write_text(json.dumps(records))
    shares = {name: count / floor_calls for name, count in Counter(r["category"] for r in records).items()}
    times = [item["time"] for item in records if item["category"] != "refused for the rate"]
    idle = measure_idle_seconds(times, floor_calls / options.floor_seconds, end_time - start_time)
    shares |= {f"idle: {phase}": seconds / options.floor_seconds for phase, seconds in idle.items()}
    shares["time over the floor"] = (end_time - start_time) / options.floor_seconds
    output_path.write_text(json.dumps(shares))


def run_in_forks(runs, options):
    """The standard pools wait on the clock and in threads, which virtual time has replaced."""
    with tempfile.TemporaryDirectory() as directory:
        paths, processes = [Path(directory, str(index)) for index in range(len(runs))], {}
        for run, path in zip(runs, paths, strict=True):
            process = multiprocessing.get_context("fork").Process(
                target=account_row, args=(*run, options, path)
            )
            process.start()
            processes[process.sentinel] = str(run), process
            list(wait_for_processes(processes, options.jobs - 1))
        list(wait_for_processes(processes, 0))
        return [json.loads(path.read_text()) if path.exists() else {} for path in paths]


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--rows", nargs="+", choices=[*ROW_GROUPS, *ROWS], default=["targets"], metavar="ROW")
    add("--runs", type=int, default=1, help="seeds for each row")
    add("--seed", type=int, default=secrets.randbelow(2**30), help="of the first run; default: a fresh one")
    add("--jobs", type=int, default=1, help="parallel runs")
    add("--workers", type=int, default=3)
    add("--floor-seconds", type=float, default=80)
    add("--trace-directory", type=Path, help="write each run's calls to a JSON file here")
    add("--log", action="store_true", help="write the indexer's log to stderr")
    return parser.parse_args()


def main():
    options = parse_options()
    rows = [row for name in options.rows for row in ROW_GROUPS.get(name, [name])]
    runs = list(product(rows, range(options.seed, options.seed + options.runs)))
    deployment.prepare_process(recheck_delay=45)
    gc.freeze()
    logging.basicConfig(format="%(asctime)s %(name)s: %(message)s", datefmt="%M:%S")
    logging.getLogger().setLevel(logging.INFO if options.log else logging.CRITICAL)
    results = run_in_forks(runs, options)
    print(f"{'':<28}", *(f"{row[-15:]:>15}" for row, _ in runs))
    print(f"{'seed':<28}", *(f"{seed:>15}" for _, seed in runs))
    for name in sorted({name for result in results for name in result}):
        print(f"{name:<28}", *(f"{result.get(name, 0):>15.3f}" for result in results))


if __name__ == "__main__":
    main()
