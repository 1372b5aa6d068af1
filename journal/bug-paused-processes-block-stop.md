# Paused processes blocked a stop, or outlived it

**Found by** an independent tester (a model): SIGTERM did not stop a supervisor whose fork server was paused. A paused SQL sandbox had
also outlived a run of the test suite.

**Cause.** Only the fork server reports exits, and the wait after SIGKILL had no timeout. The SQL processes noticed their parent's end
by reading a pipe.

**Fix.** That wait ends after 2 s. The bulk service, the sandbox and their workers get the parent-death signal. Linux ties it to the
starting thread, so the service starts from a thread that lasts.

**Test.** `test_supervisor_stops_while_its_fork_server_is_paused` and `test_no_paused_sql_process_outlives_the_supervisor`.

**A later lead, not reproduced.** A fork server was once seen after its node's SIGTERM. In 110 starts of `run` and `cluster`, the supervisor got SIGTERM after 0 to 7 s, some during the
kernels' compilation, and most after random children were paused, killed or terminated. A process outlived it twice, by 6 and 9 ms: within the first 0.3 s the supervisor has no
signal handler, and the parent-death signal follows its exit. Every coordinator, worker and API server has the fork server's command line, so the process may have been any of them.
