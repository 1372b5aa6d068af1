"""One timed and verified backfill for each indexer."""

import json
import shutil
import time
import tomllib
import urllib.error
import urllib.request
from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
import postgres
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from installation import PEER_DIRECTORY, SOURCE_DIRECTORY, get_node_environment
from usage import UsageMonitor
from workload import SHAPES, Workload, compute_checksum

from chainfill.simulator.catalog import EVENTS
from chainfill.testbed.indexer import Indexer
from chainfill.testbed.processes import BackgroundProcess, ProcessExitedError
from chainfill.testbed.simulator import Simulator, add_chain_setting
from chainfill.testbed.timeline import ChainTimeline, follow_backfill
from chainfill.testbed.verification import verify_blocks
from chainfill.testbed.waiting import wait_until

PONDER_PORT = 42069
ENVIO_DEFAULT_RANGE = 10_000


@dataclass
class Run:
    workload: Workload
    simulator: Simulator
    directory: Path
    cores: list[int]
    timeout: float

    @property
    def rpc_url(self):
        return self.simulator.chain.get_status()["rpc_urls"][0]

    @property
    def factory_address(self):
        config = tomllib.loads(self.simulator.config_path.read_text())
        return config["sources"]["V2Factory"]["chains"]["sim"]["addresses"][0]

    def start_clock(self):
        self.simulator.chain.post("counters/reset")
        return time.time()

    def start_process(self, command, environment=None):
        return BackgroundProcess(command, self.directory / "indexer.log", environment, self.cores)

    def wait_for_success(self, process):
        try:
            if exit_code := process.wait(self.timeout):
                raise ProcessExitedError(f"exit code {exit_code}; end of the log:\n{process.read_log(30)}")
        finally:
            process.kill()


@dataclass
class Result:
    usage: UsageMonitor
    counters: dict
    stored_bytes: int
    verdict: str


def measure_directory_bytes(directory):
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def run_chainfill(run, assurance=None):
    chain = run.simulator.chain
    if assurance:
        add_chain_setting(run.simulator.config_path, "required_assurance", assurance)
    with Indexer(run.simulator.config_path, run.directory, "run", cores=run.cores) as indexer:
        timeline = ChainTimeline(indexer.get_clients(), chain)
        start_time = run.start_clock()
        indexer.start(wait=False)
        with UsageMonitor(start_time, indexer.process) as usage:
            follow_backfill([timeline], start_time, run.timeout, indexer.process.check_running)
        counters = chain.get("counters")
        verify_blocks(timeline.clients, chain, run.workload.last_block, 6)
        return Result(usage, counters, measure_directory_bytes(indexer.data_directory / "objects"), "exact")


def create_node_project(run, name):
    """Return the command prefix that runs the peer in a copy of its project, and its environment."""
    project_directory = shutil.copytree(SOURCE_DIRECTORY / name, run.directory / name)
    modules_directory = project_directory / "node_modules"
    modules_directory.symlink_to(PEER_DIRECTORY / name / "node_modules")
    environment = get_node_environment() | {
        "RPC_URL": run.rpc_url,
        "FACTORY_ADDRESS": run.factory_address,
        "LAST_BLOCK": str(run.workload.last_block),
    }
    # The peers treat blocks near the head as live ones, and Ponder reports readiness before it has them.
    run.simulator.chain.run_action("mine", blocks=1000)
    return ["env", f"--chdir={project_directory}", modules_directory / ".bin" / name], environment


def run_envio(run):
    command, environment = create_node_project(run, "envio")
    environment |= {
        "ENVIO_HASURA": "false",
        "ENVIO_TUI": "false",
        "MAX_BLOCK_RANGE": str(run.workload.provider.max_block_range or ENVIO_DEFAULT_RANGE),
        "ENVIO_PG_HOST": "127.0.0.1",
        "ENVIO_PG_PORT": "5432",
        "ENVIO_PG_DATABASE": "postgres",
    }
    run.wait_for_success(run.start_process([*command, "codegen"], environment))
    with postgres.Postgres(run.directory, run.cores) as database:
        start_time = run.start_clock()
        process = run.start_process([*command, "start"], environment)
        with UsageMonitor(start_time, process, database.process) as usage:
            run.wait_for_success(process)
        return collect_database_result(run, usage, database)


def run_ponder(run):
    command, environment = create_node_project(run, "ponder")
    command += ["start", "--schema=public", "--hostname=127.0.0.1", f"--port={PONDER_PORT}"]
    with postgres.Postgres(run.directory, run.cores) as database:
        start_time = run.start_clock()
        process = run.start_process(command, environment | {"DATABASE_URL": postgres.URL})
        try:
            with UsageMonitor(start_time, process, database.process) as usage:
                wait_until(lambda: is_ponder_ready(process), "Ponder's /ready", run.timeout, 0.25)
        finally:
            process.stop()
        return collect_database_result(run, usage, database)


def is_ponder_ready(process):
    process.check_running()
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{PONDER_PORT}/ready"):
            return True
    except urllib.error.URLError:
        return False


def collect_database_result(run, usage, database):
    counters = run.simulator.chain.get("counters")
    verdict = run.workload.compare_checksums(database.query_checksums())
    return Result(usage, counters, database.measure_stored_bytes(), verdict)


def plan_cryo_jobs(run, output_directory):
    """cryo sends one request for each topic, and cannot split a refused range.

    So each job gets the widest range that the provider never refuses, which a user would have to find by
    trial. Under a rate limit, one job for all logs is used if it needs fewer calls, and the rate is given.
    """
    workload, rate = run.workload, run.workload.provider.requests_per_second
    sizes = {f"0x{shape.topic.hex()}": workload.find_widest_range([index]) for index, shape in SHAPES.items()}
    calls_per_block = sum(1 / size for size in sizes.values())
    if rate and (unfiltered_size := workload.find_widest_range(range(len(EVENTS)))) * calls_per_block > 1:
        sizes, calls_per_block = {None: unfiltered_size}, 1 / unfiltered_size
    if rate:
        print(f"cryo needs {round(calls_per_block * workload.last_block)} calls", flush=True)
    return [
        {
            "rpc": run.rpc_url,
            "blocks": [f"0:{workload.last_block + 1}"],
            "inner_request_size": size,
            "chunk_size": 64 * size,
            "max_concurrent_chunks": 8,
            "max_concurrent_requests": 32,
            "compression": ["lz4"],
            "output_dir": str(output_directory / (topic or "all")),
            "verbose": False,
        }
        | ({"topic0": [topic]} if topic else {})
        | ({"requests_per_second": max(1, int(rate / size / calls_per_block))} if rate else {})
        for topic, size in sizes.items()
    ]


def run_cryo(run):
    output_directory = run.directory / "cryo"
    jobs = plan_cryo_jobs(run, output_directory)
    command = [PEER_DIRECTORY / "cryo/bin/python", SOURCE_DIRECTORY / "freeze_logs.py", json.dumps(jobs)]
    start_time = run.start_clock()
    process = run.start_process(command)
    with UsageMonitor(start_time, process) as usage:
        run.wait_for_success(process)
    counters = run.simulator.chain.get("counters")
    verdict = run.workload.compare_checksums(compute_cryo_checksums(run, output_directory))
    return Result(usage, counters, measure_directory_bytes(output_directory), verdict)


def convert_to_byte_rows(column, width):
    values = column.combine_chunks().cast(pa.binary(width))
    return np.frombuffer(values.buffers()[1], np.uint8, len(values) * width).reshape(-1, width)


def compute_cryo_checksums(run, output_directory):
    """cryo does not follow factories, so its false positives are removed here, after the timing."""
    first_blocks = {
        child["address"]: child["creation_block"] for child in run.simulator.chain.list_children()
    }
    first_blocks[run.factory_address] = 0
    addresses = pa.array([bytes.fromhex(address[2:]) for address in first_blocks], pa.large_binary())
    creation_blocks = pa.array(first_blocks.values())
    checksums = defaultdict(Counter)
    for shape in SHAPES.values():
        directories = output_directory / f"0x{shape.topic.hex()}", output_directory / "all"
        for path in (path for directory in directories for path in directory.glob("*.parquet")):
            table = pq.read_table(path)
            table = table.filter(pc.equal(table["topic0"], pa.scalar(shape.topic, pa.large_binary())))
            indexes = pc.index_in(table["address"], addresses)
            table = table.filter(pc.greater_equal(table["block_number"], creation_blocks.take(indexes)))
            if not len(table):
                continue
            columns = [
                convert_to_byte_rows(table[f"topic{index + 1}"], 32)
                for index in range(len(shape.topic_parameters))
            ]
            columns.append(convert_to_byte_rows(table["data"], 32 * len(shape.data_parameters)))
            checksum = compute_checksum(
                shape,
                table["block_number"].to_numpy(),
                table["log_index"].to_numpy(),
                convert_to_byte_rows(table["address"], 20),
                np.hstack(columns).reshape(len(table), -1, 32),
            )
            checksums[shape.name].update(checksum)
    return checksums


RUNNERS = {
    "chainfill": run_chainfill,
    "fetched": partial(run_chainfill, assurance="fetched"),
    "cryo": run_cryo,
    "envio": run_envio,
    "ponder": run_ponder,
}
