# A lost `.children` object was never fetched again

**Found by** an independent tester (a model). With 0.1 s of provider latency the head stood still, and the workers reconnected every 1.5 s.

**Cause.** A worker that could not load the object reconnected, to be sent its replacement. That cancelled the very task that fetched the replacement.
For an unfinalized record, the leader's own repair began by loading the lost object.

**Fix.** The worker reports every object that it cannot load, and reconnects only when the leader has ended that request. The leader repairs the
unfinalized records whose own gate is open, whatever else is damaged.

Postponing the reconnection while the worker has a repair task would deadlock: that task may wait for children that another worker has repaired.

**Cost.** One metadata read every 0.5 s for each damaged object and worker.

**Test.** `test_lost_children_are_fetched_again_from_a_slow_provider`.
