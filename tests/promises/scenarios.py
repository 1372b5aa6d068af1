"""Fault schedules for a local deployment."""

import asyncio
import contextlib
import itertools
import random
import time

import aiohttp

from chainfill.metastore.commit_log import CommitLog, list_log_names
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.model.assurance import DEFAULT_ASSURANCE
from tests.promises.client import get_headers
from tests.promises.configs import CONFIG_VARIANTS
from tests.promises.deployment import START_TIMEOUT_SECONDS, Deployment
from tests.promises.history import Fault, RequiredAssurance
from tests.promises.node import FAULT_SECONDS, SLOW_FAULT_FACTOR, draw_nodes, list_node_faults
from tests.promises.promises import STALENESS_LIMIT_SECONDS, Promise
from tests.promises.recorder import create_long_workload, record_history
from tests.promises.schedule import get_chain_leader

CONFIG_INTERVAL_SECONDS = 15
RECHECK_FAULT_COUNT = 8
FAULT_FREE_SECONDS = 45
"""At the end of a run, so that its availability is measured."""
CHAIN_SETTINGS = {
    "chain.block_count": 20_000,
    "chain.event_count": 60_000,
    "chain.block_time": 0.25,
    "chain.finality_depth": 192,
    "chain.live_events_per_block": 5,
    "provider.max_results": 300,
}


class Scenario:
    def __init__(self, deployment, recorder, seed):
        self.deployment = deployment
        self.recorder = recorder
        self.chain = recorder.chain
        self.generator = random.Random(seed)

    @contextlib.contextmanager
    def record_fault(self, kind, indexes):
        for node in self.deployment.nodes:
            if not node.list_processes():
                self.recorder.record_audit(Promise.RECOVERS, f"{node.name} has exited")
                node.start()
        fault = Fault(kind, list(indexes), time.time(), 0)
        yield fault
        fault.end = time.time()
        if fault.nodes:
            self.recorder.history.append(fault)

    async def find_leader(self, is_required=False):
        """The index of the node that most servers name, or a random one if none answers."""
        leaders = await self.list_leaders()
        async with asyncio.timeout(START_TIMEOUT_SECONDS):
            while is_required and not leaders:
                await asyncio.sleep(0.1)
                leaders = await self.list_leaders()
        return max(leaders, key=leaders.count, default=self.generator.choice(self.deployment.indexes))

    async def list_leaders(self):
        leaders, names = [], [node.name for node in self.deployment.nodes]
        async with aiohttp.ClientSession(
            headers=get_headers(self.deployment.api_key), timeout=aiohttp.ClientTimeout(total=1)
        ) as http:
            for url in self.deployment.api_urls:
                with contextlib.suppress(aiohttp.ClientError, TimeoutError, KeyError, ValueError):
                    async with http.get(f"{url}/v1/cluster") as response:
                        leaders.append(names.index(get_chain_leader(await response.json())))
        return leaders

    async def inject_fault(self, kind, role, indexes, seconds=0):
        seed = self.generator.getrandbits(32)
        nodes = [self.deployment.nodes[index] for index in indexes]
        with self.record_fault(f"{kind} {role or 'node'}", indexes) as fault:
            results = await asyncio.gather(
                *(asyncio.to_thread(node.inject_fault, kind, role, seconds, seed) for node in nodes)
            )
            fault.nodes = [index for index, is_injected in zip(indexes, results, strict=True) if is_injected]

    async def partition_node(self, direction, index, seconds):
        others = [other for other in self.deployment.indexes if other != index]
        outbound, inbound = [(index, other) for other in others], [(other, index) for other in others]
        links = {
            "both": outbound + inbound,
            "outbound": outbound,
            "inbound": inbound,
            "one link": [outbound[0], inbound[0]],
            "all": list(itertools.permutations(self.deployment.indexes, 2)),
        }[direction]
        with (
            self.record_fault(f"partition {direction}", [index]),
            self.deployment.machines.drop_packets(links),
        ):
            await asyncio.sleep(seconds)

    async def slow_link(self, index, seconds):
        with self.record_fault("slow-link node", [index]), self.deployment.machines.limit_link(index):
            await asyncio.sleep(seconds)

    async def audit_other_chains(self):
        """No client follows them, so each server's final digest is compared."""
        for chain in self.deployment.other_chains:
            failure = await asyncio.to_thread(self.deployment.compare_chain, chain)
            self.recorder.record_audit(Promise.COMPLETE, failure)

    async def run_with_reorg(self, fault, kind="longer", delay=0.3):
        """Run the coroutine `fault`, with a reorg `delay` seconds after its start."""
        task = asyncio.create_task(fault)
        await asyncio.sleep(delay)
        await self.chain.apply_action(kind)
        await task

    async def apply_config(self, variant):
        """Try on one node after the other until one confirms the change."""
        seed, deadline = self.generator.getrandbits(32), time.monotonic() + START_TIMEOUT_SECONDS
        for node in itertools.cycle(self.deployment.nodes):
            if await asyncio.to_thread(node.apply_config, variant, seed):
                return
            if time.monotonic() > deadline:
                # An exception would leave the history without its ground truth.
                self.recorder.record_audit(Promise.RECOVERS, f"no node confirmed the {variant} config")
                return

    async def run_config_changes(self, generator, stop):
        """Apply random variants, whatever the state of the nodes, until `stop` is set."""
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(stop.wait(), generator.uniform(0, 2 * CONFIG_INTERVAL_SECONDS))
                return
            node, variant = generator.choice(self.deployment.nodes), generator.choice(CONFIG_VARIANTS)
            print(f"{time.time():.3f} apply the {variant} config on {node.name}", flush=True)
            await asyncio.to_thread(node.apply_config, variant, generator.getrandbits(32))

    def get_finalized_block(self):
        return max(status["finalized_block"] or 0 for status in self.recorder.client.statuses.values())

    def get_saved_block(self):
        """The highest finalized block through which a server has reported all fields of the events."""
        statuses = self.recorder.client.statuses.values()
        frontier = "transaction_frontier" if self.recorder.has_derived_data else "finalized_block"
        return max(min(status["finalized_block"] or 0, status[frontier] or 0) for status in statuses)

    def count_rollbacks(self):
        return sum(node.count_rollbacks() for node in self.deployment.nodes)

    async def wait_for_head(self):
        """Wait until every server has a block that does not exist yet."""
        await self.chain.take_sample()
        block = self.chain.highest_head_block + 1
        has_recovered = await self.recorder.wait_for_status(
            lambda status: (status["watermark"] or 0) >= block
        )
        failure = None if has_recovered else f"no watermark {block} in {self.recorder.client.statuses}"
        self.recorder.record_audit(Promise.RECOVERS, failure)

    def kill_nodes(self):
        """Kill all nodes at the same point of their work."""
        for node in self.deployment.nodes:
            node.pause()
        for node in self.deployment.nodes:
            node.kill()

    async def audit_durability(self, promise=Promise.DURABLE, clears_caches=False):
        """Kill every node, and demand what was reported as saved while the provider is down."""
        saved_block = self._kill_all_nodes()
        async with self.chain.hold_outage("http"):
            await self._restart_and_export(promise, saved_block, clears_caches)

    async def audit_durability_after_outage(self, promise, outage_seconds):
        """Like `audit_durability`, but no repair replaces what is lost in the last `outage_seconds`."""
        async with self.chain.hold_outage("http"):
            await asyncio.sleep(outage_seconds)
            await self._restart_and_export(promise, self._kill_all_nodes(), clears_caches=True)

    def _kill_all_nodes(self):
        """Return the last block that was reported as saved."""
        saved_block = self.get_saved_block()
        with self.record_fault("kill node", self.deployment.indexes):
            self.kill_nodes()
        return saved_block

    async def _restart_and_export(self, promise, saved_block, clears_caches):
        for node in self.deployment.nodes:
            if clears_caches:
                node.delete_directory("cache")
            node.start()
        await self.recorder.audit_export(promise, saved_block)

    def list_faults(self):
        """Every fault on every role, as (kind, role or direction, target)."""
        faults = list_node_faults()
        faults += [(kind, None, "zone") for kind in ("kill", "pause") if self.deployment.zones]
        if not self.deployment.machines:
            return [fault for fault in faults if fault[0] != "full-disk"]
        faults += [
            ("partition", direction, "leader") for direction in ("both", "outbound", "inbound", "one link")
        ]
        faults += [("slow-link", None, target) for target in ("leader", "any")]
        return [*faults, ("partition", "both", "any"), ("partition", "all", "any")]

    async def inject_drawn_fault(self, kind, role, target):
        seconds = self.generator.choice(FAULT_SECONDS)
        indexes = draw_nodes(self.generator, role, target, len(self.deployment.nodes))
        if target == "leader":
            indexes = [await self.find_leader()]
        elif target == "zone":
            indexes = self.generator.choice(self.deployment.zones)
        print(f"{time.time():.3f} {kind} {role or 'node'} on {indexes} for {seconds} s", flush=True)
        if kind == "partition":
            fault = self.partition_node(role, indexes[0], seconds)
        elif kind == "slow-link":
            fault = self.slow_link(indexes[0], SLOW_FAULT_FACTOR * seconds)
        else:
            fault = self.inject_fault(kind, role, indexes, seconds)
        await (self.run_with_reorg(fault, "deep") if target == "leader" else fault)


async def fail_during_discovery(scenario):
    """Backfill with one discovery request held (F1), and fail a worker and the leader meanwhile."""
    await scenario.recorder.wait_for_status(lambda status: status["watermark"])
    await scenario.run_with_reorg(scenario.inject_fault("pause", "worker", [1], seconds=4))
    await scenario.inject_fault("kill", None, [await scenario.find_leader()], seconds=1)
    await scenario.chain.control.post("/provider", stalls=[], requests_per_second=None)


async def crash_after_backfill(scenario):
    await scenario.recorder.wait_for_status(lambda status: status["state"] == "live")
    await scenario.audit_durability()


async def pause_all_coordinators(scenario):
    """Nobody can roll the reorg back, so the API servers must stop answering by themselves."""
    await scenario.wait_for_head()
    with scenario.record_fault("pause coordinator", scenario.deployment.indexes):
        for node in scenario.deployment.nodes:
            assert node.pause("coordinator")
        await scenario.chain.apply_action("deep")
        await asyncio.sleep(STALENESS_LIMIT_SECONDS + 2)
        for node in scenario.deployment.nodes:
            node.resume("coordinator")


async def read_log_entries(store):
    """Return (sequence, payload) of each entry that a starting reader of the only chain applies."""
    while True:
        with contextlib.suppress(MetadataUnavailableError):
            (log_name,) = await list_log_names(store)
            if entries := (await CommitLog(store, log_name).read(0)).entries:
                return entries
        await asyncio.sleep(0.1)


async def resume_deposed_leader(scenario):
    """The leader is paused during two rollbacks. Restarted API servers then read the log that it left.

    It needs at most one rollback itself, so the branch epoch falls if it overwrites those two.
    """
    await scenario.wait_for_head()
    leader = await scenario.find_leader(is_required=True)
    node = scenario.deployment.nodes[leader]
    async with (
        create_metadata_store(node.read_metadata_location()) as store,
        asyncio.timeout(START_TIMEOUT_SECONDS),
    ):
        with scenario.record_fault("pause coordinator", [leader]):
            assert node.pause("coordinator")
            first_rollback_count, reorg_count = scenario.count_rollbacks(), 0
            # A reorg causes no rollback if none of its blocks was stored yet.
            while reorg_count < 2 or scenario.count_rollbacks() < first_rollback_count + 2:
                await scenario.chain.apply_action("longer")
                await scenario.wait_for_head()
                reorg_count += 1
            last_entry = (await read_log_entries(store))[-1]
            node.resume("coordinator")
        await asyncio.sleep(2)
        # Without fencing, the term continues, and overwrites the successor's entries one by one.
        while node.has_open_term() and last_entry in await read_log_entries(store):
            await asyncio.sleep(0.2)
    await scenario.inject_fault("kill", "api", scenario.deployment.indexes)
    await scenario.wait_for_head()


async def poll_across_reorg(scenario):
    """Hold a cursor at the head through a reorg, which the readers do only by chance."""
    client, request = scenario.recorder.client, {"to_block": "watermark", "limit": 10_000}
    session = next(client.sessions)

    async def get_page(request):
        async with asyncio.timeout(START_TIMEOUT_SECONDS):
            while (page := await client.get_page("poller", "events", 0, request, session)).status in (0, 503):
                await asyncio.sleep(0.1)
        return page

    await scenario.wait_for_head()
    page = await get_page(request | {"from_block": scenario.chain.head_block - 20})
    await scenario.chain.apply_action("deep")
    await scenario.wait_for_head()
    await get_page(request | {"cursor": page.response["poll_cursor"]})


async def read_derived_data_across_reorg(scenario):
    """Have each server hold views and calls of the blocks that a reorg then abandons, and read them again."""
    await scenario.wait_for_head()
    await scenario.recorder.audit_derived_tables()
    await scenario.chain.apply_action("deep")
    await scenario.wait_for_head()
    await scenario.recorder.audit_derived_tables()
    await scenario.recorder.audit_export(Promise.RECOVERS, "watermark")


async def wait_for_answers(scenario, interfaces):
    async with asyncio.timeout(START_TIMEOUT_SECONDS):
        while not interfaces <= scenario.recorder.client.answered_interfaces:
            await asyncio.sleep(0.1)


async def add_sources(scenario):
    """Hold one request of the added sources' backfill, and kill the leader during a reorg meanwhile."""
    await scenario.wait_for_head()
    stall = {"first_block": 9_000, "last_block": 9_000, "seconds": 3_600}
    await scenario.chain.control.post("/provider", stalls=[stall])
    await scenario.apply_config("full")
    await scenario.run_with_reorg(
        scenario.inject_fault("kill", "coordinator", [await scenario.find_leader()])
    )
    await scenario.wait_for_head()
    await scenario.chain.control.post("/provider", stalls=[])


async def fail_during_recheck(scenario, requests_per_second):
    """Config changes and bursts give the workers blocks to fetch, so the recheck starts only without them."""
    chain, recorder = scenario.chain, scenario.recorder
    async with chain.action_lock:
        await recorder.wait_for_status(
            lambda status: status["state"] == "live" and not status["pending_config_version"]
        )
        await chain.control.post("/provider", requests_per_second=requests_per_second)
        has_started = await recorder.wait_for_status(lambda status: status["rechecked_block"] is not None)
        recorder.record_audit(Promise.ASSURED, None if has_started else "the recheck has not started")
    faults = [
        fault for fault in scenario.list_faults() if fault[1] in (None, "coordinator", "worker", "both")
    ]
    for fault in scenario.generator.sample(faults, RECHECK_FAULT_COUNT):
        await scenario.inject_drawn_fault(*fault)


@contextlib.asynccontextmanager
async def start_scenario(directory, workload, settings, **options):
    """Record from the first start. `settings` override `CHAIN_SETTINGS`; `options` are for `Deployment`."""
    with contextlib.ExitStack() as cleanups:
        deployment = Deployment(
            cleanups,
            directory,
            workload.seed,
            CHAIN_SETTINGS | settings,
            has_derived_data=workload.has_derived_data,
            **options,
        )
        async with record_history(
            directory,
            deployment.api_urls,
            deployment.simulator.url,
            workload,
            deployment.api_key,
            deployment.revoked_key,
        ) as recorder:
            assert await recorder.wait_for_status(bool, START_TIMEOUT_SECONDS), "the nodes did not start"
            assert deployment.marker_path.exists() == deployment.is_patched, f"cannot plant {options}"
            await recorder.read_initial_config()
            recorder.history.append(RequiredAssurance(options.get("required_assurance") or DEFAULT_ASSURANCE))
            yield Scenario(deployment, recorder, workload.seed)


async def run_random_faults(directory, seed, fault_count, settings, has_derived_data, **options):
    """A rate limit stretches the backfill. It ends after a third of the faults."""
    settings = {"chain.event_count": 5_000 * fault_count, "provider.requests_per_second": 30} | settings
    async with start_scenario(
        directory,
        create_long_workload(seed, has_derived_data),
        settings,
        changes_config=True,
        is_public=False,
        **options,
    ) as scenario:
        faults, stop = [], asyncio.Event()
        config_changes = asyncio.create_task(
            scenario.run_config_changes(random.Random(f"{seed} config"), stop)
        )
        for index in range(fault_count):
            if index == fault_count // 3:
                await scenario.chain.control.post("/provider", requests_per_second=None)
            faults = faults or scenario.generator.sample(scenario.list_faults(), len(scenario.list_faults()))
            await scenario.inject_drawn_fault(*faults.pop())
            await asyncio.sleep(scenario.generator.uniform(0, 6))
        stop.set()
        await config_changes
        await scenario.apply_config("full")
        await fail_during_recheck(scenario, settings["provider.requests_per_second"])
        await scenario.audit_other_chains()
        await scenario.chain.control.post("/provider", requests_per_second=None)
        await asyncio.sleep(FAULT_FREE_SECONDS)
