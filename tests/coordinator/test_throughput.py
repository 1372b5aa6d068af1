import pytest

from chainfill.coordinator.scheduling.throughput import (
    WINDOW_SECONDS,
    ThroughputMeter,
    estimate_remaining_calls,
)
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId, ProposeDefinition, SetBase
from chainfill.protocol import TaskStatus
from tests.coordinator.model import DEFINITION


def test_unfetched_blocks_cost_the_calls_of_the_nearest_task():
    state = ChainState()
    state.apply(1, [ProposeDefinition(DEFINITION), SetBase(BlockId(999, bytes(32)))])
    sparse = TaskStatus("sparse", 100, 499, calls_per_block=0.01)
    dense = TaskStatus("dense", 550, 599, calls_per_block=2.0)
    unmeasured = TaskStatus("unmeasured", 600, 699)

    assert estimate_remaining_calls(state, [(600, unmeasured)]) == 0
    call_count = estimate_remaining_calls(state, [(500, dense), (0, sparse), (600, unmeasured)])
    assert call_count == pytest.approx(400 * 0.01 + 450 * 2.0)


def test_rates_cover_only_the_window():
    meter = ThroughputMeter()
    assert meter.measure_rates(0.0, 0, 0) == (0, 0)
    meter.measure_rates(WINDOW_SECONDS, 1_000_000, 1_000)
    assert meter.measure_rates(WINDOW_SECONDS + 2, 1_000_100, 1_004) == (50, 2)
