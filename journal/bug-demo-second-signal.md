# A second signal interrupted the demo's cleanup

**Found by** a run of `make demo` under `timeout`. The demo ended with a traceback and left its data directory behind.

**Cause.** Every signal raised `KeyboardInterrupt`. `timeout` signals the process group and `make` forwards a copy, so the second one can
interrupt the stop of the cluster. The directory was then deleted while the cluster wrote to it.

**Fix.** The first signal makes the demo ignore further ones. The test later showed that a signal inside the progress task was logged as a traceback, so that task is now always cancelled.

**Cost.** A second Ctrl-C no longer shortens the stop, which takes at most 30 s.

**Test.** `test_repeated_signals_do_not_interrupt_the_cleanup`.
