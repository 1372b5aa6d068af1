"""A fetch counts as its endpoint's read, but never as both reads."""

import pytest
from msgspec.structs import replace

from chainfill.metastore.assurance import get_fetch_mark
from chainfill.metastore.manifest import ClearAssurance, RecordKind
from chainfill.protocol import WrongBlock
from chainfill.rpc.endpoints.findings import Admission, Finding, ReferenceLog
from chainfill.rpc.endpoints.permits import EndpointLimits
from tests.coordinator.test_verification_planner import DEAD, FAST, LAST_BLOCK, World

BLOCK_COUNT = LAST_BLOCK + 1


def create_world(speeds):
    """The first endpoint has fetched all blocks."""
    world = World(speeds, 'required_assurance = "rechecked"', is_saved=False)
    world.save_record(0, LAST_BLOCK, 0)
    return world


@pytest.mark.parametrize("endpoint_count", [2, 3])
def test_each_endpoint_rechecks_only_what_it_has_not_fetched_across_failovers(endpoint_count):
    world = World([FAST] * endpoint_count, 'required_assurance = "rechecked"', is_saved=False)
    world.save_record(0, 29_999, 0)
    world.save_record(30_000, 39_999)
    world.save_record(40_000, LAST_BLOCK, 1)
    for _ in range(20):
        world.fail_over()
        world.run_for(3)
    world.run_for(200)
    assert world.rechecked_block == LAST_BLOCK
    assert world.compared_counts == [70_000, 40_000, BLOCK_COUNT][:endpoint_count]
    marks = (world.state.assurance.get_coverage(get_fetch_mark(item)) for item in world.chain.endpoints)
    assert not any(mark.list_sets() for mark in marks)


def test_level_waits_for_the_third_endpoint():
    world = create_world([FAST, FAST, FAST // 10])
    world.run_for(30)
    assert world.compared_counts[:2] == [0, BLOCK_COUNT]
    assert world.rechecked_block == world.compared_counts[2] - 1 < LAST_BLOCK


def test_fetching_endpoint_reads_again_beside_a_silent_one():
    world = create_world([FAST // 5, DEAD])
    for _ in range(60):
        world.run_for(1)
        assert (world.rechecked_block or -1) < world.compared_counts[0]
    assert world.rechecked_block == LAST_BLOCK
    world.speeds[1] = FAST
    world.run_for(200)
    assert world.compared_counts == [BLOCK_COUNT, BLOCK_COUNT]


def test_fetching_endpoint_reads_again_what_the_other_has_pruned():
    world = create_world([FAST, FAST])
    world.history_starts[1] = 60_000
    world.run_for(10)
    assert (world.rechecked_block, world.compared_counts) == (LAST_BLOCK, [60_000, 40_000])


def test_fetching_endpoint_reads_again_once_the_other_is_removed():
    world = create_world([FAST, FAST])
    world.run_for(4)
    world.chain, world.history_starts = create_world([FAST]).chain, [0]
    world.fail_over()
    world.run_for(1)
    assert world.rechecked_block == 29_999
    world.run_for(100)
    assert (world.rechecked_block, world.compared_counts) == (LAST_BLOCK, [70_000, 30_000])


@pytest.mark.parametrize(
    "fields",
    [
        {"has_omitted_logs": True},
        {"truncation_count": 100},
        {"admission": Admission(findings=(Finding(5, "it omits logs"),))},
    ],
)
def test_fetch_of_an_endpoint_that_has_shown_a_fault_does_not_count(fields):
    world = create_world([FAST // 10, FAST])
    world.limits[0] = replace(EndpointLimits(), **fields)
    world.run_for(15)
    assert world.compared_counts[1] == BLOCK_COUNT
    assert world.rechecked_block == world.compared_counts[0] - 1 < LAST_BLOCK


def test_fetch_of_an_endpoint_that_has_served_a_wrong_block_does_not_count():
    def find_wrong_block(report):
        report.compared_blocks = None
        report.wrong_blocks = [WrongBlock(ReferenceLog(500, b"", None), (0, b""))]

    world = create_world([FAST, FAST])
    world.edit_report = find_wrong_block
    world.run_for(2)
    world.edit_report = lambda report: None
    world.run_for(30)
    assert (world.rechecked_block, world.compared_counts[0]) == (LAST_BLOCK, BLOCK_COUNT)


def test_blocks_whose_rows_have_changed_are_read_by_both():
    world = create_world([FAST, FAST])
    fingerprints = tuple(source.fingerprint for source in world.chain.definition.sources)
    world.state.apply(world.state.sequence + 1, [ClearAssurance(RecordKind.EVENTS, fingerprints, ((5, 14),))])
    world.run_for(15)
    assert (world.rechecked_block, world.compared_counts) == (LAST_BLOCK, [10, BLOCK_COUNT])
