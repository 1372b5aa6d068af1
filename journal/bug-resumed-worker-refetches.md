# A worker that returned from a pause fetched saved ranges again

**Found by** an independent tester (a model).

**Symptom.** A worker was paused during a backfill and resumed once the chain was live. It fetched over 50,000 saved events, and the
leader rejected about 20 of its records as already committed.

**Cause.** A worker offers its running tasks to each new session. The leader adopted a task unless another lease had its blocks, and
did not look at the records.

**Fix.** The leader cancels an adopted task if a record has any of the blocks that it has yet to fetch. It can't compare the whole task,
whose start is usually in the task's own records, so it waits for the status that follows the worker's greeting. Later statuses are
not compared: they are sent in batches, and can be older than the task's own last record.

That alone left 17,000 events, about one response for each task. A task can get a permit before its cancellation reaches its calls, in
two ways, and we closed both without measuring them apart. The worker read grants from before the pause on its old connection; it now
ends a session whose next frame comes after the silence timeout. And it repeated its open permit requests with its greeting, so that
grants and cancellations shared a frame; it now repeats them after the leader's first frame. Then no event was fetched again.

**Cost.** One more round trip to the leader before a task's first call in a new session. The protocol is unchanged.

**Tests.** `test_returning_worker_keeps_a_task_only_if_its_remaining_blocks_are_unsaved` in `tests/coordinator/test_dispatcher.py`, and
`tests/worker/test_session_resumption.py`.
