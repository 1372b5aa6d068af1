"""The recheck of saved blocks while others are still fetched, and among many workers."""

import random

from chainfill.coordinator.maintenance.verification.task_ranges import DEFAULT_ROW_COUNT
from chainfill.metastore.assurance import RECHECKED_MARK
from chainfill.rpc.endpoints.permits import EndpointLimits
from tests.coordinator.test_verification_planner import DEAD, FAST, LAST_BLOCK, World


def create_world(speeds):
    world = World(speeds, 'required_assurance = "rechecked"', is_saved=False)
    world.has_other_work = True
    return world


def list_rechecked_ranges(world):
    return list(world.state.assurance.collect_blocks(RECHECKED_MARK, world.chain.definition.sources))


def test_blocks_above_a_gap_are_rechecked_once_they_fill_a_task_or_stop_growing():
    world = create_world([FAST])
    world.limits = [EndpointLimits(has_rate_limit=True)]
    world.save_record(10_000, 19_999, row_count=DEFAULT_ROW_COUNT)
    world.save_record(20_000, 29_999, row_count=1)
    world.save_record(90_000, LAST_BLOCK, row_count=1)
    world.run_for(60)
    assert list_rechecked_ranges(world) == [(10_000, 19_999), (90_000, LAST_BLOCK)]
    assert world.state.get_watermark(world.state.definition) is None
    world.save_record(30_000, 89_999)
    world.save_record(0, 9_999)
    world.run_for(8)
    assert (world.rechecked_block, world.compared_counts, len(world.tasks)) == (
        LAST_BLOCK,
        [LAST_BLOCK + 1],
        4,
    )


def test_watermark_follows_a_slow_fetch_and_its_last_record_is_rechecked_at_once():
    world = create_world([FAST])
    for first_block in range(0, 3_000, 100):
        world.save_record(first_block, first_block + 99)
        world.run_for(1)
    assert world.rechecked_block >= 2_699
    assert len(world.tasks) <= 15
    world.limits = [EndpointLimits(has_rate_limit=True)]
    world.save_record(3_000, LAST_BLOCK)
    world.run_for(1)
    assert world.tasks[-1].last_block == LAST_BLOCK


def test_outage_while_nothing_waits_for_the_recheck_does_not_count_as_silence():
    world = create_world([FAST, DEAD])
    world.save_record(10_000, LAST_BLOCK)
    world.run_for(100)
    assert list_rechecked_ranges(world) == []
    world.save_record(0, 9_999)
    world.run_for(15)
    assert list_rechecked_ranges(world) == []
    world.run_for(10)
    assert world.rechecked_block == LAST_BLOCK


def test_silent_endpoint_is_still_awaited_for_the_blocks_above_a_gap():
    world = create_world([FAST, DEAD])
    world.save_record(0, 9_999)
    world.save_record(20_000, LAST_BLOCK)
    world.run_for(100)
    assert list_rechecked_ranges(world) == [(0, 9_999)]


def test_many_workers_read_each_block_once_and_the_last_tasks_are_short():
    world, generator = create_world([20, 20]), random.Random(1)
    world.worker_count = 60
    indexes = list(range(2_000))
    generator.shuffle(indexes)
    max_task_count = 0
    while indexes or world.planner.leases:
        for index in indexes[:400]:
            world.save_record(50 * index, 50 * index + 49, DEFAULT_ROW_COUNT // 3)
        del indexes[:400]
        world.run_for(1)
        max_task_count = max(max_task_count, len(world.planner.leases))
    assert max_task_count == 240
    assert (world.rechecked_block, world.compared_counts) == (LAST_BLOCK, [100_000, 100_000])
    assert {task.last_block - task.first_block + 1 for task in world.tasks[-20:]} == {50}
