"""Measure the leader's CPU time for planning and saving the recheck of a backfill, with SIMULATED workers.

The planner and the commit log's fold run in virtual time, with no network and no store. Fetch tasks commit
their records out of order, and each worker's recheck tasks share its speed.

    python benchmarks/recheck_planning.py --workers 300 --records 10000
"""

import argparse
import itertools
import random
import secrets
import time
from collections import Counter, deque
from pathlib import Path

from chainfill.coordinator.maintenance.verification.planner import VerificationLoad, VerificationPlanner
from chainfill.coordinator.maintenance.verification.warnings import build_warning, explain_stall
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    AddRecord,
    BlockId,
    ManifestEntry,
    ProposeDefinition,
    RecordKind,
    RowCount,
    SetBase,
)
from chainfill.metastore.preconditions import build_entry
from chainfill.model.config import parse_config
from chainfill.protocol import VerificationReport
from chainfill.rpc.endpoints.permits import EndpointLimits, EndpointStatus

TICK_SECONDS = 0.05
RECORD_BLOCKS, RECORD_ROWS = 4_000, 200_000
FETCHED_ROWS_PER_SECOND, RECHECKED_ROWS_PER_SECOND = 400_000, 1_000_000
"""Of one worker."""
FETCH_TASKS_PER_WORKER, RECORDS_PER_FETCH_TASK = 4, 4
CONFIG = '[chains.test]\nchain_id = 1\nrpc_urls = ["http://127.0.0.1"]\n' + "".join(
    f"""[sources.Factory{index}]
events = ["Created{index}(address child)"]
chains.test.addresses = ["0x{index + 1:040x}"]
[sources.Child{index}]
events = ["Ping{index}()"]
factories = [{{ source = "Factory{index}", event = "Created{index}", parameter = "child" }}]
"""
    for index in range(3)
)


class Simulation:
    def __init__(self, options):
        self.chain = chain = parse_config(CONFIG, Path()).chains["test"]
        self.state, self.now = ChainState(), 0.0
        self.seconds, self.counts = Counter(), Counter()
        self.last_block = options.records * RECORD_BLOCKS - 1
        self._worker_count, self._generator = options.workers, random.Random(options.seed)
        self._fingerprints = tuple(source.fingerprint for source in chain.definition.sources)
        children = ManifestEntry("", RecordKind.CHILDREN, 0, self.last_block, b"", self._fingerprints)
        base = SetBase(BlockId(self.last_block, bytes(32)))
        self.state.apply(1, [ProposeDefinition(chain.definition), base, AddRecord(children)])
        indexes, step = range(options.records), RECORDS_PER_FETCH_TASK
        self._waiting_fetches = deque(deque(indexes[start : start + step]) for start in indexes[::step])
        self.fetches = []
        self._progress = {}
        """By task id, the next block and the time of the last report."""
        ids = map(str, itertools.count())
        self.planner = VerificationPlanner(self.state, chain.endpoints, lambda *_: [0], ids.__next__)

    def measure_call(self, name, function, *arguments):
        start_time = time.process_time()
        result = function(*arguments)
        self.seconds[name] += time.process_time() - start_time
        self.counts[name] += result is not None or name != "lease"
        return result

    def run_tick(self):
        self.now += TICK_SECONDS
        self._advance_fetches()
        self.measure_call("poll", self._poll_planner)
        while self.measure_call("lease", self.planner.lease_task):
            pass
        for lease, report in self._advance_rechecks():
            self.measure_call("report", self._save_report, lease, report)
        tick = round(self.now / TICK_SECONDS)
        if tick % max(1, len(self.planner.leases) // 125) == 0:
            self.measure_call("promotion", lambda: self._commit_operations(self.planner.decide_promotions()))
        if tick % 10 == 0:
            for function in build_warning, explain_stall:
                self.measure_call("status", function, self.state, self.planner, self.chain.endpoints)

    def _advance_fetches(self):
        while self._waiting_fetches and len(self.fetches) < FETCH_TASKS_PER_WORKER * self._worker_count:
            self.fetches.append(self._waiting_fetches.popleft())
        task_count = max(1, len(self.fetches) / self._worker_count)
        share = FETCHED_ROWS_PER_SECOND * TICK_SECONDS / RECORD_ROWS / task_count
        indexes = [task.popleft() for task in self.fetches if self._generator.random() < share]
        self.fetches = list(filter(None, self.fetches))
        records = []
        for index in indexes:
            blocks = index * RECORD_BLOCKS, (index + 1) * RECORD_BLOCKS - 1
            counts = (RowCount(blocks[1], 1, RECORD_ROWS),)
            records.append(
                ManifestEntry(
                    str(index), RecordKind.EVENTS, *blocks, b"", self._fingerprints, row_counts=counts
                )
            )
        self.state.apply(self.state.sequence + 1, list(map(AddRecord, records)))

    def _poll_planner(self):
        status = EndpointStatus("", True, None, 1e6, 0, 0, 0, 0, self.last_block, EndpointLimits())
        load = VerificationLoad(bool(self.fetches), True, self._worker_count, [status])
        self.planner.observe_load(load, self.now)
        assert not self.planner.find_obsolete_tasks()

    def _advance_rechecks(self):
        leases = list(self.planner.leases.values())
        rows = RECHECKED_ROWS_PER_SECOND * TICK_SECONDS / max(1, len(leases) / self._worker_count)
        for lease in leases:
            task = lease.task
            next_block, report_time = self._progress.get(task.id, (task.first_block, self.now))
            next_block = min(task.last_block + 1, next_block + int(rows * RECORD_BLOCKS / RECORD_ROWS))
            if next_block > task.last_block or self.now - report_time >= getattr(task, "report_seconds", 1):
                report_time = self.now
                yield (
                    lease,
                    VerificationReport("", task.id, compared_blocks=(lease.next_block, next_block - 1)),
                )
            self._progress[task.id] = next_block, report_time

    def _save_report(self, lease, report):
        self._commit_operations(self.planner.decide_operations(lease, report))
        self.planner.record_report(lease, report)
        if lease.next_block > lease.task.last_block:
            self.planner.release_task(lease.task.id)

    def _commit_operations(self, operations):
        self.state.apply(self.state.sequence + 1, build_entry(self.state, operations).mutations)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--workers", type=int, default=300)
    parser.add_argument("--records", type=int, default=10_000)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**30), help="default: a fresh one")
    simulation, fetch_seconds = Simulation(parser.parse_args()), 0.0
    while simulation.state.get_watermark(simulation.chain.definition) != simulation.last_block:
        simulation.run_tick()
        fetch_seconds = simulation.now if simulation.fetches else fetch_seconds
    print(f"virtual seconds: {fetch_seconds:.1f} to the last record, {simulation.now:.1f} to the watermark")
    for name, seconds in simulation.seconds.items():
        count = simulation.counts[name]
        print(f"{name:<10}{count:>7} x {1e6 * seconds / count:>7.0f} us = {seconds:.2f} CPU s")
    print(f"total: {simulation.seconds.total():.2f} CPU s")


if __name__ == "__main__":
    main()
