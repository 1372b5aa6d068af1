"""Upgrades a running cluster one node at a time, while the promise checker's clients record its answers."""

import asyncio
import contextlib
import itertools
import time
from collections import Counter
from typing import NamedTuple

import psutil

from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.ports import PortRange
from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.simulator import Simulator
from chainfill.testbed.waiting import wait_until
from tests.promises.checks import check_history
from tests.promises.deployment import SECRET, START_TIMEOUT_SECONDS
from tests.promises.history import Exchange, Fault, read_history
from tests.promises.node import METADATA_NODE_COUNT, Node
from tests.promises.promises import Promise
from tests.promises.recorder import Workload, record_history
from tests.promises.scenarios import CHAIN_SETTINGS

NODE_COUNT = METADATA_NODE_COUNT + 1
"""The last node has only the roles `api` and `worker`, so it outlasts the earlier release's leader."""
STEP_SECONDS = 12
PAUSE_SECONDS = 8
BACKFILL_SETTINGS = {"chain.event_count": 400_000, "provider.requests_per_second": 10}
"""The backfill outlasts the upgrade."""


class Variant(NamedTuple):
    has_early_takeover: bool = False
    """The earlier release's coordinators are paused after the first node's upgrade."""
    is_backfilling: bool = False
    """The cluster also has API keys and an applied config, and an old node restarts after the takeover."""


class Cluster:
    def __init__(self, cleanups, directory, config_path, changes_config):
        self._changes_config = changes_config
        self._cleanups, self._directory, self._config_path = cleanups, directory, config_path
        port_range = PortRange()
        cleanups.callback(port_range.release)
        self._ports = [port_range.first_port + index for index in range(NODE_COUNT)]
        self.api_urls = [f"http://127.0.0.1:{port}" for port in self._ports]
        self.nodes = {}
        self.api_key = self.revoked_key = None

    def start_node(self, index, command):
        name, peer_ports = f"n{index}", self._ports[:METADATA_NODE_COUNT]
        peers = ",".join(f"n{number}=127.0.0.1:{port}" for number, port in enumerate(peer_ports))
        command = [*command, "node", str(self._config_path), "--peers", peers, "--workers", "1"]
        command += ["--port", str(self._ports[index]), "--api-processes", "1"]
        command += ["--roles", "api,worker"] if index >= METADATA_NODE_COUNT else []
        directory, environment = self._directory / name, {"CHAINFILL_SECRET": SECRET}
        node = Node.create(
            directory,
            directory / "disk",
            name,
            self.api_urls[index],
            command,
            self._changes_config,
            environment,
        )
        self._cleanups.callback(node.kill)
        node.start()
        self.nodes[index] = node

    def restart_node(self, index, command):
        """A node of the earlier release that has started after the takeover has exited by itself."""
        for supervisor in self.nodes[index].list_processes()[:1]:
            supervisor.terminate()
            psutil.wait_procs([supervisor], START_TIMEOUT_SECONDS)
        self.start_node(index, command)

    def create_keys(self):
        _, self.api_key = self.nodes[0].create_api_key("checker")
        self.revoked_key = self.nodes[0].create_revoked_key()

    def pause_coordinators(self, indexes):
        for index in indexes:
            self.nodes[index].pause("coordinator")
        time.sleep(PAUSE_SECONDS)
        for index in indexes:
            self.nodes[index].resume("coordinator")

    def wait_until_live(self):
        for client in (ApiClient(url, "sim") for url in self.api_urls):
            wait_until(
                lambda client=client: (client.get_status() or {}).get("state") == "live",
                f"the state live on {client.url}",
                START_TIMEOUT_SECONDS,
            )


async def record_upgrade(directory, cluster, simulator_url, executable, seed, variant):
    workload = Workload(seed, pause_seconds=0.2, action_interval=None, has_sink=True)
    async with record_history(
        directory, cluster.api_urls, simulator_url, workload, cluster.api_key, cluster.revoked_key
    ) as recorder:

        async def run_step(kind, indexes, function, *arguments):
            start_time = time.time()
            await asyncio.to_thread(function, *arguments)
            recorder.history.append(Fault(kind, list(indexes), start_time, time.time()))
            await asyncio.sleep(STEP_SECONDS / 2)
            await recorder.chain.apply_action("longer")
            await asyncio.sleep(STEP_SECONDS / 2)

        async def restart_old_node(index):
            await run_step("restart old node", [index], cluster.restart_node, index, [str(executable)])
            is_serving = (await recorder.client.get_status(index)).is_answered
            recorder.record_audit(Promise.REFUSALS, f"the old node {index} serves" if is_serving else None)
            state = recorder.client.statuses[0]["state"]
            assert state != "live", "the backfill has ended before the takeover"

        await run_step("start", [], time.sleep, 0)
        if variant.is_backfilling:
            await recorder.read_initial_config()
            assert await asyncio.to_thread(cluster.nodes[1].apply_config, "full", seed), "apply has failed"
            await asyncio.sleep(STEP_SECONDS)
        else:
            await recorder.audit_copies("the earlier release")
        takeover_index = 0 if variant.has_early_takeover else METADATA_NODE_COUNT - 1
        for index in range(NODE_COUNT):
            await run_step("upgrade node", [index], cluster.restart_node, index, CHAINFILL_COMMAND)
            if variant.has_early_takeover and index == 0:
                others = range(1, METADATA_NODE_COUNT)
                await run_step("pause coordinator", others, cluster.pause_coordinators, others)
            if variant.is_backfilling and index == takeover_index:
                await restart_old_node(index + 1)


def describe_probes(history):
    """For each step and server, the outcomes of the reads of `latest` and `finalized`, and the outages."""
    steps = [item for item in history if isinstance(item, Fault) and "sink" not in item.kind]
    steps = [step for step in steps if "postgres" not in step.kind]
    exchanges = [item for item in history if isinstance(item, Exchange)]
    lines = []
    for reader in ("head probe", "finalized probe"):
        probes = [item for item in exchanges if item.reader == reader]
        times = sorted(probe.received for probe in probes if probe.is_answered)
        gap_seconds = max(later - earlier for earlier, later in itertools.pairwise(times))
        lines.append(f"{reader}: no server answered for up to {gap_seconds:.1f} s")
        for step, end_time in zip(steps, [*(step.start for step in steps[1:]), time.time()], strict=True):
            counts = [Counter() for _ in range(NODE_COUNT)]
            for probe in probes:
                if step.start <= probe.sent < end_time:
                    counts[probe.server][probe.status or "no response"] += 1
            lines.append(f"  from {step.kind} {step.nodes}: {' '.join(str(dict(item)) for item in counts)}")
    return "\n".join(lines)


def check_rolling_upgrade(directory, executable, seed, variant):
    """Return the report, or raise it if a promise was broken."""
    settings = CHAIN_SETTINGS | (BACKFILL_SETTINGS if variant.is_backfilling else {})
    with contextlib.ExitStack() as cleanups:
        simulator = cleanups.enter_context(Simulator(directory, "small,nested", settings, seed=seed))
        cluster = Cluster(cleanups, directory, simulator.config_path, changes_config=variant.is_backfilling)
        for index in range(NODE_COUNT):
            cluster.start_node(index, [str(executable)])
        if variant.is_backfilling:
            cluster.create_keys()
        else:
            cluster.wait_until_live()
        asyncio.run(record_upgrade(directory, cluster, simulator.url, executable, seed, variant))
    report = check_history(directory)
    text = f"{describe_probes(list(read_history(directory)))}\n{report.format()}"
    assert not report.violations, text
    return text
