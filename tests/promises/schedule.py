"""A fault schedule for separate machines. Each node derives it from the seed and injects its own part."""

import contextlib
import itertools
import json
import math
import random
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import msgspec

from tests.promises.configs import CONFIG_VARIANTS
from tests.promises.history import Audit, Fault
from tests.promises.node import FAULT_SECONDS, METADATA_NODE_COUNT, draw_nodes, list_node_faults
from tests.promises.promises import Promise

QUIET_SECONDS = 15
FAULTS_PER_CONFIG_CHANGE = 5


class ScheduledFault(NamedTuple):
    offset: float
    kind: str
    role: str | None
    target: str
    indexes: list[int]
    seconds: int
    seed: int


class ScheduleClock(NamedTuple):
    """Unix time that clock jumps do not affect."""

    unix_start: float
    monotonic_start: float

    def get_time(self):
        return self.unix_start + time.monotonic() - self.monotonic_start


def generate_faults(seed, interval, node_count):
    """Each round has every fault once.

    Losing the metadata disks of a majority may lose commits. So only one node loses its own in a round,
    and it has `QUIET_SECONDS` to catch up before the next.
    """
    generator, faults, offset = random.Random(seed), list_node_faults(), 0
    for round_index in itertools.count():
        for kind, role, target in generator.sample(faults, len(faults)):
            loses_metadata = kind in ("empty-disk", "old-disk") and role in (None, "metadata")
            indexes = draw_nodes(generator, role, target, node_count)
            if loses_metadata and indexes[0] < METADATA_NODE_COUNT:
                indexes = [(seed + round_index) % METADATA_NODE_COUNT]
            offset += interval
            seconds = generator.choice(FAULT_SECONDS)
            yield ScheduledFault(offset, kind, role, target, indexes, seconds, generator.getrandbits(32))
        offset += math.ceil(QUIET_SECONDS / interval) * interval


def get_chain_leader(cluster_status):
    """Return the node that leads the checked chain."""
    leaders = cluster_status.get("chain_leaders", {})
    return leaders["sim"]["node"] if "sim" in leaders else cluster_status["leader"]


def is_leader(node):
    with (
        contextlib.suppress(OSError),
        urllib.request.urlopen(f"{node.api_url}/v1/cluster", timeout=2) as response,
    ):
        return get_chain_leader(json.load(response)) == node.name
    return False


def print_entry(entry):
    print(msgspec.json.encode(entry).decode(), flush=True)


def run_schedule(node, index, node_count, seed, interval, clock, duration):
    """Print each fault that found something to act on, as an entry of the history."""
    with ThreadPoolExecutor(1) as executor:
        for number, fault in enumerate(generate_faults(seed, interval, node_count), 1):
            delay = clock.unix_start + fault.offset - clock.get_time()
            if fault.offset > duration:
                return
            if delay < -interval:
                continue
            time.sleep(max(delay, 0))
            if not node.list_processes():
                print_entry(Audit(Promise.RECOVERS.name, clock.get_time(), f"{node.name} has exited"))
                node.start()
            change_number, remainder = divmod(number, FAULTS_PER_CONFIG_CHANGE)
            if remainder == 0 and change_number % node_count == index:
                executor.submit(
                    node.apply_config, random.Random(fault.seed).choice(CONFIG_VARIANTS), fault.seed
                )
            is_target = is_leader(node) if fault.target == "leader" else index in fault.indexes
            start = clock.get_time()
            if is_target and node.inject_fault(fault.kind, fault.role, fault.seconds, fault.seed):
                kind = f"{fault.kind} {fault.role or 'node'}"
                print_entry(Fault(kind, [index], start, clock.get_time(), number))
