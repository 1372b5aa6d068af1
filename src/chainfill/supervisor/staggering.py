"""Spreads the first start of a node's processes over time, in a large cluster.

Each process makes a TLS handshake with etcd, and each worker another with the leader. Hundreds at once delay
the election and the first commit by seconds, although the backfill begins with one task.
"""

import math
import random
from collections.abc import Sequence
from dataclasses import replace

from chainfill.supervisor.processes import ProcessSpec
from chainfill.supervisor.topology import Role

MAX_UNSTAGGERED_NODE_COUNT = 8
SECONDS_PER_NODE = 0.09
MAX_WINDOW_SECONDS = 3.5


def stagger_starts(specs: Sequence[ProcessSpec], node_count: int) -> list[ProcessSpec]:
    """Workers start at a rising rate within the window, and those that serve scans at its end."""
    window = min(MAX_WINDOW_SECONDS, SECONDS_PER_NODE * max(0, node_count - MAX_UNSTAGGERED_NODE_COUNT))
    workers, phase = [spec.name for spec in specs if spec.role == Role.WORKER], random.random()

    def get_delay(spec: ProcessSpec) -> float:
        if spec.role == Role.WORKER:
            return window * math.sqrt((workers.index(spec.name) + phase) / len(workers))
        return 0.0 if spec.role in (Role.COORDINATOR, Role.API) else window

    return [replace(spec, start_delay_seconds=get_delay(spec)) for spec in specs]
