"""The end of a recheck beside one slow worker."""

from tests.coordinator.test_verification_planner import FAST, LAST_BLOCK, SLOW, World
from tests.harness.known_issues import check_expected, mark_known_issue


class SlowWorkerWorld(World):
    slow_task_index = None

    def advance_task(self, lease):
        is_slow = self.tasks.index(lease.task) == self.slow_task_index
        self.speeds = [SLOW if is_slow else FAST]
        return super().advance_task(lease)


@mark_known_issue("A task of the recheck stays with its worker, however many others are idle")
def test_idle_workers_take_over_the_blocks_of_a_slow_recheck_task():
    worlds = [SlowWorkerWorld([FAST]) for _ in range(2)]
    worlds[1].slow_task_index = 0
    for world in worlds:
        world.worker_count = 10
        world.run_for(60)

    assert worlds[0].rechecked_block == LAST_BLOCK
    check_expected(worlds[1].rechecked_block == LAST_BLOCK, "the recheck waits for the slow worker")
