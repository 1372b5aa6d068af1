"""Runs the readers and the chain driver against any deployment. It needs only URLs and injects no fault."""

import asyncio
import contextlib
import itertools
import math
import random
import time
from dataclasses import dataclass

import aiohttp
import msgspec

from tests.promises.chain_driver import ChainDriver, SimulatorControl
from tests.promises.client import RecordingClient, get_headers
from tests.promises.configs import VIEW_REQUEST
from tests.promises.consumers import create_consumers
from tests.promises.derived import CALL_REQUESTS, VIEW_KEYS
from tests.promises.history import Audit, HistoryWriter
from tests.promises.log_watchers import create_log_watchers
from tests.promises.promises import Promise
from tests.promises.readers import Readers
from tests.promises.sink import SinkConsumer
from tests.promises.truth import TRUTH_FILE_NAME, download_truth

KEY_PROBE_INTERVAL_SECONDS = 0.2


@dataclass(frozen=True)
class Workload:
    seed: int
    pause_seconds: float = 0.05
    """Mean time between two pages of one reader."""
    action_interval: float | None = 3
    """Mean seconds between reorgs and outages. None leaves them to the caller."""
    recovery_timeout: float = 120
    export_timeout: float | None = None
    """Replaces `recovery_timeout` in the audits of exports, for a run in which one is expected to fail."""
    has_final_audit: bool = True
    has_sink: bool = False
    has_log_watchers: bool = False
    awaits_recheck: bool = False
    """Whether the final audit demands `rechecked_block`, which takes at least the recheck's start delay."""
    chain: str = "sim"
    has_derived_data: bool = False
    """Whether the config has what `add_derived_config` adds."""


def create_long_workload(seed, has_derived_data):
    return Workload(
        seed, has_sink=True, has_log_watchers=True, awaits_recheck=True, has_derived_data=has_derived_data
    )


class Recorder:
    def __init__(self, http, history, api_urls, simulator_url, workload, api_key):
        self.history = history
        self.client = RecordingClient(http, api_urls, workload.chain, history, api_key)
        control = SimulatorControl(http, simulator_url, workload.chain)
        self.chain = ChainDriver(control, history, random.Random(workload.seed))
        self._servers = range(len(api_urls))
        self._generator = random.Random(f"{workload.seed} consumers")
        self.recovery_timeout = workload.recovery_timeout
        self._export_timeout = workload.export_timeout or workload.recovery_timeout
        self.has_derived_data = workload.has_derived_data
        self.consumers = []
        self.log_watchers = []
        self.sink = None
        self.has_failed_audit = False
        """Whether one has failed after which later audits may only time out."""

    def record_audit(self, promise, failure):
        self.has_failed_audit |= bool(failure) and promise is not Promise.CONTINUES
        self.history.append(Audit(promise.name, time.time(), failure))

    async def wait_until(self, predicate, timeout=None):
        """Whether `predicate` was satisfied within `timeout`."""
        deadline = time.monotonic() + (timeout or self.recovery_timeout)
        while not predicate():
            if time.monotonic() > deadline:
                return False
            await asyncio.sleep(0.05)
        return True

    async def wait_for_status(self, predicate, timeout=None):
        """Whether the last status of every server satisfied `predicate` within `timeout`."""
        statuses = self.client.statuses
        return await self.wait_until(
            lambda: all(server in statuses and predicate(statuses[server]) for server in self._servers),
            timeout,
        )

    @contextlib.asynccontextmanager
    async def run_consumers(self):
        """Add consumers that start at block 0 and run until the body ends."""
        consumers = create_consumers(self.client, self._generator)
        self.consumers += consumers
        tasks = [asyncio.create_task(consumer.run()) for consumer in consumers]
        try:
            yield
        finally:
            self.consumers = [consumer for consumer in self.consumers if consumer not in consumers]
            for task in tasks:
                task.cancel()
            for result in await asyncio.gather(*tasks, return_exceptions=True):
                if isinstance(result, Exception):
                    raise result

    async def wait_for_consumers(self, added_block_count=2):
        """Wait until each consumer and each server has a block that the provider did not have before."""
        await self.chain.take_sample()
        start_time = time.time()
        targets = {
            "watermark": self.chain.highest_head_block + added_block_count,
            "finalized": self.chain.highest_finalized_block + added_block_count,
        }

        def list_lagging_consumers():
            return [
                f"{consumer} at block {consumer.complete_block}"
                for consumer in self.consumers
                if consumer.complete_block < targets[consumer.request["to_block"]]
                or consumer.confirmation_time < start_time
            ]

        await self.wait_for_status(lambda status: (status["watermark"] or 0) >= targets["watermark"])
        has_caught_up = await self.wait_until(lambda: not list_lagging_consumers())
        failure = None if has_caught_up else f"{list_lagging_consumers()} did not reach {targets}"
        self.record_audit(Promise.RECOVERS, failure)
        return has_caught_up

    async def audit_copies(self, operation, is_reduced=None, added_block_count=2):
        """Record each consumer's copy. `is_reduced` tells whether the initial config must be active."""
        await self.chain.take_sample()
        target_block = self.chain.highest_head_block + added_block_count
        if not await self.wait_for_consumers(added_block_count):
            return
        version = self.client.statuses[0]["config_version"]
        if is_reduced not in (None, version == self.client.initial_config.version):
            self.record_audit(Promise.CONFIG, f"config {version} after {operation}, with {is_reduced=}")
        for consumer in self.consumers:
            self.history.append(consumer.create_copy(operation, version))
        if self.has_derived_data:
            await self.audit_derived_tables()
        if self.log_watchers:
            await self._audit_log_watchers(operation, version)
        if self.sink:
            failure = await self.sink.audit_copy(operation, target_block, version, self.recovery_timeout)
            self.record_audit(Promise.RECOVERS, failure)

    async def audit_derived_tables(self):
        """Demand all rows of each view and each table of calls from each server, at its watermark."""
        requests = [("sql view", {"table": table} | VIEW_REQUEST) for table in VIEW_KEYS]
        requests += [("calls", {"table": table} | events) for table, events in CALL_REQUESTS.items()]
        deadline = time.monotonic() + self.recovery_timeout
        for server, (interface, request) in itertools.product(self._servers, requests):
            request = request | {"to_block": "watermark"}
            while not (exchange := await self.client.run_sql(server, interface, request)).is_answered:
                if time.monotonic() > deadline:
                    self.record_audit(
                        Promise.RECOVERS, f"server {server} refuses {request}: {exchange.response}"
                    )
                    return
                await asyncio.sleep(0.2)
        self.record_audit(Promise.RECOVERS, None)

    async def _audit_log_watchers(self, operation, version):
        """A watcher is told no watermark, so it has caught up once it holds the chain's last matching log."""
        request, target_block = self.log_watchers[0].request, math.inf
        deadline = time.monotonic() + self.recovery_timeout
        while time.monotonic() < deadline:
            events = await self.chain.control.get("/events", from_block=self.chain.head_block - 500)
            last_block = max(
                event["block_number"]
                for event in events["events"]
                if event["address"] in request["address"] and event["event"] == request["event"]
            )
            # A reorg can remove that log.
            target_block = min(target_block, last_block)
            if not (lagging := [str(item) for item in self.log_watchers if item.last_block < target_block]):
                for watcher in self.log_watchers:
                    self.history.append(watcher.create_copy(operation, version))
                return
            await asyncio.sleep(0.5)
        self.record_audit(Promise.RECOVERS, f"{lagging} did not reach block {target_block}")

    async def audit_recheck(self):
        block = max(status["finalized_block"] or 0 for status in self.client.statuses.values())
        has_ended = await self.wait_for_status(lambda status: (status["rechecked_block"] or 0) >= block)
        failure = f"expected rechecked_block {block}, but the statuses are {self.client.statuses}"
        self.record_audit(Promise.ASSURED, None if has_ended else failure)

    def audit_rollbacks(self, operation, first_changed_block, unchanged_sources=()):
        """Check the rollbacks since the previous call."""
        for consumer in self.consumers:
            needless = consumer.pop_needless_rollbacks(first_changed_block, unchanged_sources)
            failure = f"{consumer} got {needless} from {operation}, which changed block {first_changed_block}"
            self.record_audit(Promise.CONTINUES, failure if needless else None)

    async def run_revoked_key_probe(self, server, revoked_key):
        while not await self.client.is_key_served(server, revoked_key):
            await asyncio.sleep(KEY_PROBE_INTERVAL_SECONDS)
        self.record_audit(Promise.AUTHORIZED, f"server {server} has served the revoked key")

    async def read_initial_config(self):
        for server in itertools.cycle(self._servers):
            if self.client.initial_config:
                return
            await self.client.read_sources(server)
            await asyncio.sleep(0.05)

    async def audit_export(self, promise, to_block, servers=None):
        """Demand everything through `to_block` from each of `servers`, by default all."""
        for server in servers or self._servers:
            deadline, failure = time.monotonic() + self._export_timeout, None
            while True:
                export = await self.client.export_events(
                    "audit", server, {"from_block": 0, "to_block": to_block}
                )
                if export.is_answered and not export.response["aborted"]:
                    break
                if time.monotonic() > deadline:
                    failure = f"server {server} did not export blocks 0 to {to_block}: {export.response}"
                    break
                await asyncio.sleep(0.5)
            self.record_audit(promise, failure)
            if failure:
                return

    async def run_crash_audits(self, stop):
        """Whenever all servers are down, demand the finalized blocks without the provider, until `stop`.

        `Promise.FINALITY` checks that they include what was reported as finalized before the crash.
        """
        client = self.client
        while not stop.is_set():
            await asyncio.sleep(0.02)
            has_saved = any(status["finalized_block"] for status in client.statuses.values())
            if has_saved and client.unreachable_servers.issuperset(self._servers):
                async with self.chain.hold_outage("http"):
                    await self.audit_export(Promise.DURABLE, "finalized")

    async def settle_chain(self):
        """End the outages, stop the chain, and demand that every server reaches its head."""
        await self.chain.set_outage("none")
        await self.chain.control.post("/provider", stalls=[], requests_per_second=None)
        # A branch that is not the longest looks like a lagging node until it grows.
        await self.chain.control.post("/actions", action="mine", blocks=20)
        head = await self.chain.control.post("/actions", action="pause")
        child_count = (await self.chain.control.get("/truth"))["child_count"]
        expected = {"watermark_hash": head["head_hash"], "child_count": child_count, "state": "live"}
        has_recovered = await self.wait_for_status(
            lambda status: expected.items() <= status.items() and status["event_count"] is not None
        )
        failure = (
            None if has_recovered else f"expected {expected}, but the statuses are {self.client.statuses}"
        )
        self.record_audit(Promise.RECOVERS, failure)
        return head["head_block"] if has_recovered else None


@contextlib.asynccontextmanager
async def record_history(directory, api_urls, simulator_url, workload, api_key=None, revoked_key=None):
    """Record while the body runs, then audit the final state and save the ground truth."""
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0), headers=get_headers(api_key)
    ) as http:
        with contextlib.closing(HistoryWriter(directory)) as history, contextlib.ExitStack() as cleanups:
            recorder = Recorder(http, history, api_urls, simulator_url, workload, api_key)
            if workload.has_sink:
                generator = random.Random(f"{workload.seed} sink")
                recorder.sink = SinkConsumer(
                    directory / "sink", history, api_urls, api_key, workload.chain, generator
                )
                cleanups.callback(recorder.sink.close)
            await recorder.chain.take_sample()
            readers = Readers(recorder.client, recorder.chain, workload.pause_seconds)
            async with asyncio.TaskGroup() as group, recorder.run_consumers():
                tasks = [group.create_task(recorder.chain.run_sampler())]
                tasks.append(group.create_task(recorder.read_initial_config()))
                if sink := recorder.sink:
                    tasks += map(
                        group.create_task, (sink.run_supervisor(), sink.run_faults(), sink.run_reader())
                    )
                derived_clients = readers.list_derived_clients() if workload.has_derived_data else []
                for server in range(len(api_urls)):
                    for run_reader in readers.list_probes() + readers.list_clients() + derived_clients:
                        generator = random.Random(f"{workload.seed} {server} {run_reader.__name__}")
                        tasks.append(group.create_task(run_reader(server, generator)))
                    if revoked_key:
                        tasks.append(group.create_task(recorder.run_revoked_key_probe(server, revoked_key)))
                if workload.has_log_watchers:
                    recorder.log_watchers = await create_log_watchers(recorder.client, recorder.chain.control)
                    tasks += [group.create_task(watcher.run()) for watcher in recorder.log_watchers]
                interval = workload.action_interval
                actions = interval and group.create_task(recorder.chain.run_actions(interval))
                yield recorder
                if actions:
                    actions.cancel()
                head_block = await recorder.settle_chain() if workload.has_final_audit else None
                await recorder.chain.control.post("/actions", action="pause")
                if not recorder.has_failed_audit and head_block is not None:
                    await recorder.audit_copies("the run", added_block_count=0)
                    if workload.awaits_recheck:
                        await recorder.audit_recheck()
                for task in tasks:
                    task.cancel()
            if head_block is not None:
                await recorder.audit_export(Promise.RECOVERS, head_block)
            await recorder.chain.take_sample()
        truth = await download_truth(
            recorder.chain.control, recorder.client.watermark_hashes, workload.has_derived_data
        )
        (directory / TRUTH_FILE_NAME).write_bytes(msgspec.msgpack.encode(truth))
