"""Runs a scenario through the config file and the HTTP API, and compares each read with the ground truth."""

import asyncio
import json
import re
import time
from contextlib import AsyncExitStack
from dataclasses import dataclass, replace

import aiohttp
import msgspec
from aiohttp.test_utils import RawTestServer
from eth_hash.auto import keccak

from chainfill.runtime.errors import ChainfillError
from chainfill.testbed.ports import PortRange
from tests.scenarios.chain import CREATION_EVENT, EVENT, FACTORY, OWN, SECOND, TOPIC, ChainData
from tests.scenarios.deployment import patch_worker_transport, run_deployment, run_repair
from tests.scenarios.faults import Stage
from tests.scenarios.portal import Portal
from tests.scenarios.provider import Provider, Timeline
from tests.scenarios.scenario import Outcome
from tests.scenarios.virtual_time import Clock, run_in_background

POLL_SECONDS = 0.5
REMEDY_PATTERN = re.compile(
    r"start_block|rpc_urls|receipts_root|required_assurance|\b(add|use) (an?|another)\b.* endpoint", re.I
)
COMPLETE_OUTCOMES = Outcome.EXACT, Outcome.REPAIRED
COMPLETE_HOLD_SECONDS, STALL_HOLD_SECONDS, LONG_HOLD_SECONDS = 2, 15, 70
"""How long an expected outcome must last. A stall at new blocks has to outlast timeouts of a minute."""
RECHECK_TIMEOUT_SECONDS = 100


@dataclass
class Result:
    outcome: Outcome
    details: str = ""
    had_wrong_read: bool = False
    call_count: int = 0
    seconds: float = 0.0


def _format_options(options, separator):
    return "".join(f"{separator}{key} = {json.dumps(value)}" for key, value in options.items())


def format_config(scenario, entries, portal_url=None):
    """`entries` are pairs of a URL and an `Endpoint`."""
    chain = scenario.chain
    urls = ", ".join(f'{{ url = "{url}"{_format_options(item.options, ", ")} }}' for url, item in entries)
    addresses = [f"0x{index:040x}" for index in range(1_001, 1_000 + (scenario.address_count or 1))]
    addresses += [OWN, SECOND] if chain.second else [OWN]
    addresses = addresses if scenario.address_count else "*"
    events = (f"Other{index}()" for index in range(10_000))
    events = (event for event in events if f"0x{keccak(event.encode()).hex()}" < TOPIC)
    event, filter_line = EVENT, ""
    if chain.filter_value_count:
        event = EVENT.replace(" id", " indexed id")
        filter_line = f"\nfilter.Ping.id = {[*range(1, chain.filter_value_count + 1)]}"
    events = [*(next(events) for _ in range(scenario.topic_count - 1)), event]
    lines = [
        f"[chains.test]\nchain_id = {chain.chain_id}\nrpc_urls = [{urls}]",
        _format_options(scenario.chain_options | ({"portal_url": portal_url} if portal_url else {}), "\n"),
        f"[sources.Contract]\nevents = {json.dumps(events)}{filter_line}",
        f"chains.test = {{ addresses = {json.dumps(addresses)}, start_block = {scenario.start_block} }}",
    ]
    if chain.child:
        lines += [
            f'[sources.Factory]\nevents = ["{CREATION_EVENT}"]\nchains.test.addresses = ["{FACTORY}"]',
            f'[sources.Child]\nevents = ["{event}"]{filter_line}',
            'factories = [{ source = "Factory", event = "Created", parameter = "child" }]',
        ]
    return "\n".join(lines) + "\n"


class Observer:
    def __init__(self, session, url, events, compares_indexes, get_timestamp=None):
        self._session, self._url, self._compares_indexes = session, url, compares_indexes
        self._fields = slice(None if compares_indexes else -1)
        self._compares_timestamps = get_timestamp is not None
        self._events = [(*event[self._fields], get_timestamp and get_timestamp(event[0])) for event in events]
        self._read_version = None
        self.status = {}
        self.watermark = -1
        """Of the last successful read."""
        self.wrong_blocks = []
        """Of the events that are missing, unexpected or out of order in that read."""
        self.first_wrong_read = None
        self.overstatement = None

    async def _get_json(self, path="", **parameters):
        """Return None for a refusal."""
        try:
            async with self._session.get(self._url + path, params=parameters) as response:
                content = await response.read()
        except aiohttp.ClientConnectionError:
            return None
        assert response.status not in (400, 500), content
        return msgspec.json.decode(content) if response.ok else None

    async def _read_events(self, watermark):
        events, parameters = [], {"to_block": watermark, "limit": 10_000, "timeout": 0}
        while (page := await self._get_json("/events", **parameters)) is not None:
            events += (
                (
                    event["block_number"],
                    event["transaction_hash"],
                    *(event["args"] or {}).values(),
                    (event["transaction_index"], event["log_index"]),
                )[self._fields]
                + (event["block_timestamp"] if self._compares_timestamps else None,)
                for event in page["events"]
            )
            if page["next_cursor"] is None:
                return events
            parameters["cursor"] = page["next_cursor"]
        return None

    async def poll(self):
        if (status := await self._get_json()) is None:
            return
        self.status, watermark = status, status["watermark"]
        version = [status[key] for key in ("watermark", "event_count", "branch_epoch", "rollback_count")]
        if version != self._read_version:
            if (served := [] if watermark is None else await self._read_events(watermark)) is None:
                return
            self._read_version, self.watermark = version, -1 if watermark is None else watermark
            self._compare_events(served)
        proven_block = -1 if self._compares_indexes else status.get("proven_block") or -1  # No root has them.
        if self.wrong_blocks and self.wrong_blocks[0] <= proven_block:
            self.overstatement = f"proven_block is {status['proven_block']}, {self.describe_read()}"

    def _compare_events(self, served):
        expected = [event for event in self._events if event[0] <= self.watermark]
        self.wrong_blocks = sorted({event[0] for event in set(expected) ^ set(served)})
        if served != expected:
            self.wrong_blocks = self.wrong_blocks or [self.watermark]
            self.first_wrong_read = self.first_wrong_read or self.describe_read()

    def describe_read(self):
        blocks = self.wrong_blocks
        return f"watermark {self.watermark}" + (
            f", {len(blocks)} wrong blocks {blocks[:3]}" if blocks else ""
        )

    def get_outcome(self, head_block):
        if self.overstatement:
            return Outcome.OVERSTATED
        if self.wrong_blocks:
            return Outcome.WRONG
        if self.watermark == head_block == self.status["watermark"]:
            return Outcome.REPAIRED if self.first_wrong_read else Outcome.EXACT
        if not (reason := self.status.get("stall_reason")):
            return Outcome.NO_REASON
        if not REMEDY_PATTERN.search(reason):
            return Outcome.NO_REMEDY
        return Outcome.WITHDRAWN if self.first_wrong_read else Outcome.STALLED

    def is_recheck_pending(self):
        finalized_block = self.status.get("finalized_block") or 0
        return (self.status.get("rechecked_block", finalized_block) or 0) < finalized_block


class ScenarioRun:
    """With `min_hold_seconds`, every outcome must last that long."""

    def __init__(self, scenario, variant, directory, seed=1, min_hold_seconds=0):
        self._scenario, self._directory = scenario, directory
        self._min_hold_seconds = max(min_hold_seconds, scenario.min_hold_seconds)
        self._expected = scenario.get_expected(variant)
        chain = scenario.chain
        self._live_block = chain.last_block - scenario.new_block_count
        self._timeline = Timeline(scenario.restart_block or self._live_block)
        genesis_time = time.time() - self._timeline.head_block * chain.block_seconds
        self._data = ChainData(chain, variant == "root", seed, genesis_time)
        self._endpoints = scenario.list_endpoints()
        self._providers = [
            Provider(self._data, self._timeline, endpoint.faults, seed + index)
            for index, endpoint in enumerate(self._endpoints)
        ]
        self._portal = Portal(self._data, self._timeline, scenario.portal_faults or (), seed)
        self._portal_url = None
        self._ports = PortRange()
        self._max_lag_blocks = 0
        self._seconds = 0.0
        self._bounded_call_count = 0

    def _count_calls(self):
        return sum(provider.call_counts.total() for provider in self._providers)

    async def _run_indexer(self, restart_delays=()):
        is_restarted = self._timeline.stage >= Stage.RESTART
        entries = zip(self._urls, self._endpoints, strict=True)
        entries = [
            (url, endpoint)
            for url, endpoint in entries
            if not (endpoint.is_removed if is_restarted else endpoint.is_added)
        ]
        path = self._directory / "chainfill.toml"
        scenario = self._scenario
        if not is_restarted and scenario.first_chain_options is not None:
            scenario = replace(scenario, chain_options=scenario.first_chain_options)
        path.write_text(format_config(scenario, entries, self._portal_url))
        arguments = path, self._directory / "data", self._ports.first_port
        for delay in restart_delays:
            async with run_in_background(run_deployment(*arguments)):
                await asyncio.sleep(delay)
        await run_deployment(*arguments)

    async def _poll_outcome(self):
        observer, call_count = self._observer, self._count_calls()
        is_behind = observer.watermark < self._timeline.head_block
        await asyncio.sleep(POLL_SECONDS)
        await observer.poll()
        self._seconds += POLL_SECONDS
        self._bounded_call_count += (self._count_calls() - call_count) * is_behind
        if self._bounded_call_count > self._scenario.max_call_count:
            return Outcome.RUNAWAY
        return self._observer.get_outcome(self._timeline.head_block)

    async def _wait_for_head(self):
        """End a stage that is not the last, also at a lasting stall."""
        start_time = change_time = time.monotonic()
        while time.monotonic() - start_time < self._scenario.timeout_seconds:
            outcome = await self._poll_outcome()
            if self._observer.watermark == self._timeline.head_block or outcome == Outcome.RUNAWAY:
                return
            if not self._observer.status.get("stall_reason"):
                change_time = time.monotonic()
            elif time.monotonic() - change_time > STALL_HOLD_SECONDS:
                return

    async def _mine_blocks(self):
        timeline, chain = self._timeline, self._scenario.chain
        timeline.start_stage(Stage.HEAD)
        while timeline.head_block < chain.last_block:
            number = (
                self._live_block + 1 + int((time.monotonic() - timeline.start_time) / chain.block_seconds)
            )
            if self._data.has_block(number := min(number, chain.last_block)):
                timeline.head_block = number
            await self._poll_outcome()
            self._max_lag_blocks = max(self._max_lag_blocks, timeline.head_block - self._observer.watermark)

    def _is_recheck_pending(self):
        return self._scenario.is_recheck_possible and self._observer.is_recheck_pending()

    def _get_hold_seconds(self, outcome):
        if outcome in COMPLETE_OUTCOMES and self._scenario.is_recheck_possible:
            return RECHECK_TIMEOUT_SECONDS if self._is_recheck_pending() else COMPLETE_HOLD_SECONDS
        return STALL_HOLD_SECONDS if self._timeline.stage == Stage.BACKFILL else LONG_HOLD_SECONDS

    async def _wait_for_outcome(self):
        """Return once an expected outcome has lasted, or at the timeout."""
        start_time = change_time = time.monotonic()
        previous = None
        while True:
            outcome, now = await self._poll_outcome(), time.monotonic()
            if (state := (outcome, self._observer.watermark)) != previous:
                previous, change_time = state, now
            is_final = outcome in COMPLETE_OUTCOMES or (
                (Outcome.STALLED if outcome == Outcome.NO_REMEDY else outcome) in self._expected
            )
            is_final = is_final and now - start_time > sum(self._scenario.restart_delays)
            if is_final and now - change_time >= max(self._get_hold_seconds(outcome), self._min_hold_seconds):
                return outcome
            is_overdue = now - start_time > self._scenario.timeout_seconds + self._min_hold_seconds
            if is_overdue or outcome in (Outcome.RUNAWAY, Outcome.OVERSTATED):
                return outcome

    async def _run_stages(self):
        scenario, timeline = self._scenario, self._timeline
        if scenario.restart_block is not None:
            async with run_in_background(self._run_indexer()):
                await self._wait_for_head()
            Clock.seconds += (self._live_block - timeline.head_block) * scenario.chain.block_seconds
            timeline.head_block = self._live_block
            timeline.start_stage(Stage.RESTART)
        await self._stack.enter_async_context(run_in_background(self._run_indexer(scenario.restart_delays)))
        if scenario.new_block_count:
            await self._wait_for_head()
            await self._mine_blocks()
        if scenario.repair_delay is not None:
            return await self._run_repair()
        return await self._wait_for_outcome()

    async def _run_repair(self):
        """The events must be right as soon as the command has succeeded."""
        while time.monotonic() - self._timeline.start_time < self._scenario.repair_delay:
            await self._poll_outcome()
        repair = asyncio.create_task(run_repair(self._directory / "data", self._timeline.head_block))
        deadline = time.monotonic() + self._scenario.timeout_seconds
        while not repair.done():
            await self._poll_outcome()
            assert time.monotonic() < deadline, f"the repair has not ended: {self._observer.status}"
        if (outcome := await self._poll_outcome()) == Outcome.WRONG:
            return outcome
        try:
            repair.result()
        except ChainfillError:
            return Outcome.REPAIR_FAILED
        return await self._wait_for_outcome()

    async def run(self):
        async with AsyncExitStack() as self._stack:
            servers = [RawTestServer(provider.handle_request) for provider in self._providers]
            for server in servers:
                await server.start_server(access_log=None)
            self._urls = [str(server.make_url("/")) for server in servers]
            if self._scenario.portal_faults is not None:
                await (portal_server := RawTestServer(self._portal.handle_request)).start_server(
                    access_log=None
                )
                self._portal_url = str(portal_server.make_url("/datasets/test"))
            if outage := self._scenario.worker_outage:
                self._stack.enter_context(
                    patch_worker_transport(outage, lambda: time.monotonic() - self._timeline.start_time)
                )
            session = await self._stack.enter_async_context(aiohttp.ClientSession())
            events = [event for event in self._data.events if event[0] >= self._scenario.start_block]
            assert events, "the chain has no event"
            url = f"http://127.0.0.1:{self._ports.first_port}/v1/chains/test"
            get_timestamp = self._data.get_timestamp if self._scenario.compares_timestamps else None
            self._observer = Observer(session, url, events, self._scenario.compares_indexes, get_timestamp)
            return self._build_result(await self._run_stages())

    def _build_result(self, outcome):
        observer, max_lag_blocks = self._observer, self._scenario.max_lag_blocks
        details = [observer.overstatement or observer.describe_read()]
        if outcome == Outcome.EXACT and max_lag_blocks is not None and self._max_lag_blocks > max_lag_blocks:
            outcome = Outcome.NO_REASON
            details.append(f"the watermark trailed by {self._max_lag_blocks} blocks")
        if "failed and restarts" in (observer.status.get("last_error") or ""):
            outcome = Outcome.CRASHED
        if observer.first_wrong_read and outcome != Outcome.WRONG:
            details.append(f"first wrong read: {observer.first_wrong_read}")
        if outcome in COMPLETE_OUTCOMES and self._is_recheck_pending():
            outcome = Outcome.UNCHECKED
            details.append(f"rechecked_block is {observer.status['rechecked_block']}")
        details += filter(
            None,
            [
                observer.status.get("stall_reason"),
                observer.status.get("last_error"),
                observer.status.get("portal_warning"),
            ],
        )
        had_wrong_read = bool(observer.first_wrong_read)
        return Result(outcome, "; ".join(details), had_wrong_read, self._count_calls(), self._seconds)
