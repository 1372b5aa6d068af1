"""What an operator does to a running deployment, as the docs describe it, and the audits after each step."""

import asyncio
import contextlib
import itertools
import math
import random
import time

from tests.promises.configs import UNCHANGED_SOURCES, is_child_in_initial_config
from tests.promises.history import Fault, LogFault, Operation
from tests.promises.node import FAULT_SECONDS, METADATA_NODE_COUNT, ROLES
from tests.promises.promises import Promise
from tests.promises.recorder import create_long_workload
from tests.promises.scenarios import start_scenario

OPERATION_SETTINGS = {"chain.event_count": 12_000}
COLLECTION_INTERVAL_SECONDS = 3
ROLE_FAULT_INTERVAL_SECONDS = 1
STEP_FAULTS = (("kill", "storage"), ("kill", "coordinator"), ("kill", "worker"), ("pause", "metadata"))
MAX_STEP_FAULT_DELAY_SECONDS = 1.5
REROUTE_SECONDS = 5
"""Time for an indexer without safeguards to roll the whole chain back."""
FAULTY_BLOCK_COUNT = 16
LOG_FAULTS = list(itertools.product(("omit", "add", "add-child"), ("history", "finality", "head")))
OTHER_NETWORKS = [{"chain_id": 999, "head_offset": 500}, {"head_offset": 500}, {}, {"head_offset": -3_000}]


class OperationError(Exception):
    """An audit has failed and is recorded, so the remaining steps of the operation are pointless."""


class Operator:
    def __init__(self, scenario):
        self._scenario = scenario
        self.recorder = scenario.recorder
        self._chain = scenario.chain
        self._indexes = scenario.deployment.indexes
        self._nodes = scenario.deployment.nodes
        self._generator = random.Random(scenario.generator.getrandbits(32))
        self._role_fault_lock = asyncio.Lock()
        self.step_faults = ()
        self._variant = "initial" if self.recorder.client.initial_config.is_reduced else "full"

    def _require(self, promise, failure):
        self.recorder.record_audit(promise, failure)
        if failure:
            raise OperationError(failure)

    @contextlib.asynccontextmanager
    async def _record_operation(self, kind, detail=""):
        """The operation lasts until every server has a block that was mined after it."""
        print(f"{time.time():.3f} {kind} {detail}", flush=True)
        operation = Operation(kind, time.time(), 0)
        with contextlib.suppress(OperationError):
            yield
        await self._scenario.wait_for_head()
        operation.end = time.time()
        self.recorder.history.append(operation)

    async def _run_command(self, *arguments):
        """Repeat the command on random nodes until it exits with 0."""
        deadline = time.monotonic() + self.recorder.recovery_timeout
        while (timeout := deadline - time.monotonic()) > 0:
            node = self._generator.choice(self._nodes)
            failure = await asyncio.to_thread(node.run_command, *arguments, timeout=timeout)
            if failure is None:
                return
            if "Traceback" in failure:
                self._require(Promise.REFUSALS, f"chainfill {arguments} crashed: {failure}")
            await asyncio.sleep(0.5)
        self._require(Promise.RECOVERS, f"chainfill {arguments} did not succeed: {failure}")

    async def _apply_variant(self, variant, *options):
        path = self._nodes[0].write_config(variant, self._generator.getrandbits(32))
        await self._run_command("apply", path, *options)
        self._variant = variant

    def _get_other_variant(self):
        return "full" if self._variant == "initial" else "initial"

    async def _audit_copies(self, operation, first_changed_block=math.inf, unchanged_sources=()):
        await self.recorder.audit_copies(operation, self._variant == "initial")
        self.recorder.audit_rollbacks(operation, first_changed_block, unchanged_sources)

    async def run_process_faults(self, stop):
        scenario = self._scenario
        faults = [fault for fault in scenario.list_faults() if fault[0] in ("kill", "pause")]
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(stop.wait(), scenario.generator.uniform(0, 10))
                return
            await scenario.inject_drawn_fault(*scenario.generator.choice(faults))

    async def run_role_faults(self, stop):
        """Kill and pause single processes, beside an operation that stops and starts whole nodes itself."""
        generator = self._scenario.generator
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(stop.wait(), generator.uniform(0, 2 * ROLE_FAULT_INTERVAL_SECONDS))
                return
            kind, role = generator.choice(("kill", "pause")), generator.choice(ROLES)
            if not (indexes := self._list_nodes_with_role(role)):
                continue
            index, seconds = generator.choice(indexes), generator.choice(FAULT_SECONDS)
            async with self._role_fault_lock:
                await self._inject_role_fault(kind, role, index, seconds)

    def _list_nodes_with_role(self, role):
        return [index for index in self._indexes if self._nodes[index].list_processes(role)]

    async def _inject_role_fault(self, kind, role, index, seconds):
        start = time.time()
        print(f"{start:.3f} {kind} {role} on [{index}] for {seconds} s", flush=True)
        if await asyncio.to_thread(self._nodes[index].inject_fault, kind, role, seconds, 0):
            self.recorder.history.append(Fault(f"{kind} {role}", [index], start, time.time()))

    @contextlib.asynccontextmanager
    async def _inject_step_faults(self):
        """Inject `step_faults` beside a step that is too short for random faults to hit it reliably."""

        async def inject_fault(kind, role):
            await asyncio.sleep(self._generator.uniform(0, MAX_STEP_FAULT_DELAY_SECONDS))
            if indexes := self._list_nodes_with_role(role):
                await self._inject_role_fault(kind, role, self._generator.choice(indexes), min(FAULT_SECONDS))

        if self.step_faults:
            await self.recorder.wait_until(
                lambda: len(self._list_nodes_with_role("storage")) == len(self._nodes)
            )
        faults = asyncio.gather(*itertools.starmap(inject_fault, self.step_faults))
        try:
            yield
        finally:
            await faults

    async def run_with_faults(self, run_faults, operation):
        """Await the coroutine `operation` while the method `run_faults` injects its faults."""
        stop = asyncio.Event()
        async with asyncio.TaskGroup() as group:
            group.create_task(run_faults(self, stop))
            await operation
            stop.set()

    async def change_config(self):
        """Add or remove sources, an event and the early blocks of a factory."""
        async with self._record_operation("apply", self._get_other_variant()):
            await self._apply_variant(self._get_other_variant(), "--wait")
        await self._audit_copies("apply", 0, UNCHANGED_SOURCES)

    async def select_config(self, is_reduced):
        if is_reduced != (self._variant == "initial"):
            await self.change_config()

    async def cancel_config_change(self):
        """Return to the initial config while one held request keeps the full one pending."""
        await self.select_config(is_reduced=True)
        async with self._record_operation("canceled apply"):
            # The full config has all blocks up to its last removal, so only later ones are requested.
            await self._chain.apply_action("burst")
            await self._scenario.wait_for_head()
            block = self._scenario.get_finalized_block() - 100
            stall = {"first_block": block, "last_block": block, "seconds": 3_600}
            await self._chain.control.post("/provider", stalls=[stall])
            await self._apply_variant("full")
            await asyncio.sleep(2)
            async with self.recorder.run_consumers():
                await asyncio.sleep(4)
                await self._apply_variant("initial")
                await self._chain.control.post("/provider", stalls=[])
                await self._apply_variant("initial", "--wait")
                await self._audit_copies("canceled apply", 0, UNCHANGED_SOURCES)

    async def add_unused_address(self):
        """The address has no logs, so no cursor may be rolled back. An anchor names no config, so it may."""
        await self.select_config(is_reduced=False)
        async with self._record_operation("apply", "changed"):
            await self._apply_variant("changed", "--wait")
        await self.recorder.audit_copies("apply", is_reduced=False)
        for consumer in self.recorder.consumers:
            if consumer.kind == "anchor consumer":
                consumer.rollbacks.clear()
        self.recorder.audit_rollbacks("apply", math.inf)

    async def prune_sources(self):
        await self.select_config(is_reduced=True)
        async with self._record_operation("prune"):
            await self._run_command("prune", "--yes", "--wait")
        await self._audit_copies("prune")

    async def _repair_range(self, first_block, last_block):
        async with self._record_operation("repair", f"blocks {first_block} to {last_block}"):
            await self._run_command(
                "repair", "sim", f"--from-block={first_block}", f"--to-block={last_block}"
            )

    async def _draw_first_faulty_block(self, location):
        """Each range has creation logs: near the head, every eighth block creates a child."""
        if location == "head":
            await self._chain.take_sample()
            return self._chain.highest_head_block + 8
        if location == "finality":
            return self._chain.finalized_block
        children = (await self._chain.control.get("/children", from_block=1_000, to_block=19_000))["children"]
        if self._variant == "initial":
            children = [child for child in children if is_child_in_initial_config(child)]
        return self._generator.choice(children)["creation_block"] - FAULTY_BLOCK_COUNT // 2

    async def _wait_for_false_event(self, first_block, last_block):
        """A false child that is created in these blocks may emit its first event only 75 blocks later."""
        client, deadline = self.recorder.client, time.monotonic() + self.recorder.recovery_timeout
        while time.monotonic() < deadline:
            await client.get_page(
                "operator", "children", 0, {"from_block": first_block, "to_block": last_block}
            )
            for address in client.false_children:
                request = {"address": address, "from_block": first_block, "to_block": "watermark", "limit": 1}
                if (await client.get_page("operator", "events", 0, request)).rows:
                    return
            await asyncio.sleep(0.25)
        self._require(
            Promise.RECOVERS, f"no false child of blocks {first_block} to {last_block} has an event"
        )

    @contextlib.asynccontextmanager
    async def _store_wrong_logs(self, action, location):
        """Have the indexer save what a faulty provider serves, and start consumers that read only that.

        Existing consumers that miss both the wrong rows and their correction would end with a right copy.
        """
        control, first_block = self._chain.control, await self._draw_first_faulty_block(location)
        last_block = first_block + FAULTY_BLOCK_COUNT - 1
        fault = LogFault(action, first_block, last_block, time.time(), 0)
        print(f"{fault.start:.3f} log fault {action} at the {location}, from block {first_block}", flush=True)
        log_fault = {"action": action, "first_block": first_block, "last_block": last_block}
        await control.post("/provider", log_faults=[log_fault])
        await self.recorder.wait_for_status(lambda status: (status["watermark"] or 0) >= last_block)
        if location != "head":
            await self._repair_range(first_block, last_block)
        if action == "add-child":
            await self._wait_for_false_event(first_block, last_block)
        async with self.recorder.run_consumers():
            await self.recorder.wait_for_consumers()
            try:
                yield fault
            finally:
                fault.end = fault.end or time.time()
                fault.false_children = sorted(self.recorder.client.false_children)
                self.recorder.history.append(fault)

    async def repair_logs(self, action, location, changes_config=False):
        async with self._store_wrong_logs(action, location) as fault:
            if changes_config:
                async with self._record_operation("apply", self._get_other_variant()):
                    await self._apply_variant(self._get_other_variant(), "--wait")
            await self._chain.control.post("/provider", log_faults=[])
            await self._repair_range(fault.first_block, fault.last_block)
            fault.end = time.time()
            await self._audit_copies("repair", 0 if changes_config else fault.first_block)
        if changes_config:
            await self.change_config()

    async def repair_unchanged_logs(self):
        last_block = self._scenario.get_finalized_block() + self._generator.randint(-100, 100)
        await self._repair_range(last_block - 3_000, last_block)
        await self._audit_copies("repair")

    def _kill_nodes(self):
        with self._scenario.record_fault("kill node", self._indexes):
            self._scenario.kill_nodes()

    async def _restore_metadata(self, path):
        async with self._record_operation("restore"):
            self._kill_nodes()
            for node in self._nodes:
                node.delete_directory("metadata")
                node.delete_directory("cache")
                node.start("--stores-only")
            try:
                async with self._inject_step_faults():
                    await self._run_command("restore", path)
            finally:
                self._scenario.kill_nodes()
                for node in self._nodes:
                    node.start()

    async def restore_backup(self, change):
        """Undo a `change` that consumers have seen: "logs", "config" or a kind of reorg."""
        path = self._scenario.deployment.directory / "metadata.backup"
        variant = self._variant
        async with self._record_operation("backup", f"before a change of {change}"):
            await self._run_command("backup", path)
        async with contextlib.AsyncExitStack() as stack:
            fault = None
            if change == "logs":
                action = self._generator.choice(["omit", "add-child"])
                fault = await stack.enter_async_context(self._store_wrong_logs(action, "history"))
                await self._chain.control.post("/provider", log_faults=[])
            elif change == "config":
                await self.change_config()
            else:
                await self._chain.apply_action(change)
                await self.recorder.wait_for_consumers()
            await self._restore_metadata(path)
            self._variant = variant
            if fault:
                fault.end = time.time()
            # Segments that were collected after the backup are fetched again when a read meets them.
            await self.recorder.audit_export(Promise.RECOVERS, "finalized")
            await self._audit_copies("restore", 0)

    async def reroute_provider(self, other_network, restarts_nodes=False):
        """The saved blocks must stay readable. Any row of the other network is a wrong answer."""
        async with self._chain.action_lock, self._record_operation("reroute", other_network):
            await self._scenario.wait_for_head()
            saved_block = self._scenario.get_saved_block()
            if restarts_nodes:
                self._kill_nodes()
            await self._chain.set_network(other_network)
            if restarts_nodes:
                for node in self._nodes:
                    node.start()
            await asyncio.sleep(REROUTE_SECONDS * (1 + 2 * restarts_nodes))
            await self.recorder.audit_export(Promise.NETWORK, saved_block)
            await self._chain.set_network(None)
        await self._audit_copies("reroute")

    async def reroute_during_fetch(self, other_network):
        """Workers fetch old blocks, for a repair and a config change, while the URL alternates."""
        block = self._scenario.get_finalized_block()

        async def alternate_networks():
            for network in (other_network, None) * 4:
                await asyncio.sleep(self._generator.uniform(0, 3))
                await self._chain.set_network(network)

        async with asyncio.TaskGroup() as group:
            group.create_task(alternate_networks())
            group.create_task(self._repair_range(0, block))
            async with self._record_operation("reroute", f"{other_network} during fetches"):
                await self._apply_variant(self._get_other_variant(), "--wait")
        await self._audit_copies("reroute", 0, UNCHANGED_SOURCES)

    def count_deleted_objects(self):
        return sum(node.count_deleted_objects() for node in self._nodes)

    async def collect_garbage(self):
        """Replace every segment, wait until objects are deleted, and read all from the object store alone."""
        deleted_count = self.count_deleted_objects()
        # The first repair may replace only segments from before a restore, which are never deleted.
        for _ in range(2):
            await self._repair_range(0, self._scenario.get_finalized_block())
        async with self._chain.action_lock, self._record_operation("garbage collection"):
            await asyncio.sleep(2 * COLLECTION_INTERVAL_SECONDS)
            has_deleted = await self.recorder.wait_until(lambda: self.count_deleted_objects() > deleted_count)
            self._require(Promise.COLLECTED, None if has_deleted else "no replaced segment was deleted")
            await self._scenario.wait_for_head()
            await self._scenario.audit_durability(Promise.COLLECTED, clears_caches=True)
            if not self.recorder.has_failed_audit:
                # Between two collections, a repair may have replaced each wrongly deleted segment.
                await self._scenario.wait_for_head()
                await self._scenario.audit_durability_after_outage(
                    Promise.COLLECTED, 2 * COLLECTION_INTERVAL_SECONDS
                )
        await self._audit_copies("garbage collection")

    async def wait_for_replicas(self):
        """Wait until any one server reports every replica as healthy."""
        deadline = time.monotonic() + self.recorder.recovery_timeout
        while time.monotonic() < deadline:
            replicas = await self.recorder.client.list_replicas(self._generator.choice(self._indexes))
            if replicas and all(replica["healthy"] for replica in replicas):
                return
            await asyncio.sleep(0.05)
        self._require(Promise.RECOVERS, f"not all replicas became healthy: {replicas}")

    async def replace_disks(self, role=None):
        """Erase the disk of `role` on one node after the other, while the provider is down."""
        async with self._chain.action_lock, self._record_operation("disk replacement", role or "node"):
            await self._scenario.wait_for_head()
            await self.wait_for_replicas()
            saved_block = self._scenario.get_saved_block()
            async with self._chain.hold_outage("http"):
                await self.wait_for_replicas()
                for index in self._generator.sample(self._indexes, len(self._indexes)):
                    await self._scenario.inject_fault("empty-disk", role, [index])
                    # A report from before the node's restart says nothing of its new disk.
                    await self._wait_for_restart(index)
                    async with self._inject_step_faults():
                        await self.wait_for_replicas()
                self._kill_nodes()
                for node in self._nodes:
                    node.delete_directory("cache")
                    node.start()
                await self.recorder.audit_export(Promise.REPLICATED, saved_block)
        await self._audit_copies("disk replacement")

    async def drain_nodes(self):
        """Drain the nodes without etcd. The other three then have every segment, so any one must suffice."""
        drained_nodes = self._nodes[METADATA_NODE_COUNT:]
        async with self._chain.action_lock, self._record_operation("drain"):
            await self.wait_for_replicas()
            for node in drained_nodes:
                async with self._inject_step_faults():
                    await self._run_command("drain", node.name, "--wait")
            # During a fault, a segment may be committed with two copies.
            async with self._role_fault_lock, self._chain.hold_outage("http"):
                await self.recorder.wait_for_status(lambda status: status["state"] == "stalled")
                await self.wait_for_replicas()
                saved_block = self._scenario.get_saved_block()
                self._kill_nodes()
                for node in [*drained_nodes, *self._generator.sample(self._nodes[:METADATA_NODE_COUNT], 2)]:
                    node.delete_directory("storage")
                for node in self._nodes:
                    node.delete_directory("cache")
                    node.start()
                await self.recorder.audit_export(Promise.REPLICATED, saved_block)
            for node in drained_nodes:
                await self._run_command("drain", node.name, "--cancel")
        await self._audit_copies("drain")

    def _list_unspread_objects(self):
        """Return those that some zone lacks."""
        objects_by_zone = [
            set().union(*(self._nodes[index].list_stored_objects() for index in zone))
            for zone in self._scenario.deployment.zones
        ]
        return sorted(set.union(*objects_by_zone) - set.intersection(*objects_by_zone))

    async def lose_zone(self):
        """Erase all nodes of one zone at once. It needs three zones, each with one etcd member."""
        scenario, statuses = self._scenario, self.recorder.client.statuses
        zone = self._generator.choice(scenario.deployment.zones)
        async with self._record_operation("zone loss", zone), self._role_fault_lock:
            await self.wait_for_replicas()
            async with self._chain.hold_outage("http"):
                is_spread = await self.recorder.wait_until(lambda: not self._list_unspread_objects())
            self._require(Promise.ZONED, None if is_spread else f"{self._list_unspread_objects()[:3]}")
            with scenario.record_fault("empty-disk zone", zone):
                for index in zone:
                    self._nodes[index].kill()
                    self._nodes[index].delete_directory("")
                block, others = self._chain.highest_head_block + 20, set(self._indexes) - set(zone)
                has_advanced = await self.recorder.wait_until(
                    lambda: all((statuses[index]["watermark"] or 0) >= block for index in others)
                )
                await self.recorder.audit_export(Promise.ZONED, "watermark", others)
                for index in zone:
                    self._nodes[index].start()
            self._require(Promise.ZONED, None if has_advanced else f"no watermark {block} in {statuses}")
            for index in zone:
                await self._wait_for_restart(index)
            await self.wait_for_replicas()
        await self._audit_copies("zone loss")

    async def _wait_for_restart(self, server):
        deadline = time.monotonic() + self.recorder.recovery_timeout
        while not await self.recorder.client.list_replicas(server):
            if time.monotonic() > deadline:
                self._require(Promise.RECOVERS, f"server {server} does not answer /v1/cluster")
            await asyncio.sleep(0.05)


def list_operations(has_zones):
    """(method of `Operator`, its arguments, the method that injects faults meanwhile)"""
    any_faults, role_faults = Operator.run_process_faults, Operator.run_role_faults
    operations = [(Operator.repair_logs, fault, any_faults) for fault in LOG_FAULTS]
    operations += [
        (Operator.repair_logs, (action, "history", True), any_faults) for action in ("omit", "add-child")
    ]
    operations += [(Operator.reroute_provider, (network,), any_faults) for network in OTHER_NETWORKS[1:]]
    operations += [(Operator.reroute_during_fetch, (network,), role_faults) for network in OTHER_NETWORKS[:2]]
    # A node refuses to start with another chain id.
    operations += [(Operator.reroute_provider, (OTHER_NETWORKS[0],), role_faults)]
    operations += [(Operator.reroute_provider, (OTHER_NETWORKS[1], True), role_faults)]
    operations += [
        (Operator.restore_backup, (change,), role_faults) for change in ("logs", "config", "below finality")
    ]
    operations += [(Operator.replace_disks, (role,), role_faults) for role in (None, "storage")]
    operations += [(method, (), role_faults) for method in (Operator.collect_garbage, Operator.drain_nodes)]
    operations += [(Operator.lose_zone, (), role_faults)] if has_zones else []
    methods = [Operator.change_config, Operator.cancel_config_change, Operator.add_unused_address]
    methods += [Operator.prune_sources, Operator.repair_unchanged_logs]
    return operations + [(method, (), any_faults) for method in methods]


@contextlib.asynccontextmanager
async def start_operations(directory, workload, settings=OPERATION_SETTINGS, **options):
    """Yield an `Operator` once the initial config is at the head. The final audit needs the full config."""
    async with start_scenario(
        directory,
        workload,
        settings,
        changes_config=True,
        collection_interval=COLLECTION_INTERVAL_SECONDS,
        **options,
    ) as scenario:
        operator = Operator(scenario)
        await scenario.wait_for_head()
        await scenario.recorder.wait_for_consumers()
        yield operator
        if workload.has_final_audit:
            await operator.select_config(is_reduced=False)
        print(f"objects deleted by garbage collection: {operator.count_deleted_objects()}")


async def run_random_operations(
    directory, seed, operation_count, name_pattern, settings, has_derived_data, **options
):
    """Each round has every operation whose method name contains `name_pattern` once."""
    generator = random.Random(f"{seed} operations")
    operations = [item for item in list_operations(options["zone_count"]) if name_pattern in item[0].__name__]
    rounds = (generator.sample(operations, len(operations)) for _ in itertools.count())
    async with start_operations(
        directory,
        create_long_workload(seed, has_derived_data),
        OPERATION_SETTINGS | settings,
        is_public=False,
        **options,
    ) as operator:
        for run_operation, arguments, run_faults in itertools.islice(
            itertools.chain.from_iterable(rounds), operation_count
        ):
            await operator.run_with_faults(run_faults, run_operation(operator, *arguments))
            if operator.recorder.has_failed_audit:
                break  # Each later audit might wait for its whole timeout.
