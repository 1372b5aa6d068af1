# A supervisor ignored SIGTERM for good if its children died at the same moment

**Found by** an independent tester (a model). The supervisor logged "Stopping", restarted its children, and led a new term.

**Cause.** In Python 3.11, `asyncio.wait_for` returns the result if its awaitable ends as it is cancelled. `stop_process` lost the cancellation that way, and
a second signal is ignored.

**Fix.** `asyncio.timeout`, there and in the one other long-lived task that used `wait_for`.

The same tester found that a fork server that is killed during the start ended the supervisor, like a rejected config. It now gets three attempts.
In 23 starts of `run` and `cluster` with kills after 0 to 8 s, one during the kernels' compilation, each reached the head with the right events. Three kills
before the config is loaded still end the supervisor with exit code 1, so that a broken installation is reported.

**Tests.** `test_supervisor_stops_if_its_children_die_with_the_signal` and `test_fork_server_that_is_killed_during_the_start_is_restarted`.
