"""The order in which a node's processes first start."""

import pytest

from chainfill.supervisor.processes import ProcessSpec
from chainfill.supervisor.staggering import MAX_WINDOW_SECONDS, stagger_starts
from chainfill.supervisor.topology import Role, ScanRole

ROLES = [Role.COORDINATOR, Role.API, *[Role.WORKER] * 6, ScanRole.TASK]


def list_delays(node_count):
    specs = [ProcessSpec(str(index), role, "node", None, None) for index, role in enumerate(ROLES)]
    return [spec.start_delay_seconds for spec in stagger_starts(specs, node_count)]


def test_small_cluster_starts_at_once():
    assert set(list_delays(3)) == {0}


@pytest.mark.parametrize("node_count", [47, 1000])
def test_workers_of_a_large_cluster_start_one_by_one_after_the_coordinator(node_count):
    delays = list_delays(node_count)
    assert delays == [0, *sorted(set(delays))]
    assert delays[-1] == MAX_WINDOW_SECONDS
