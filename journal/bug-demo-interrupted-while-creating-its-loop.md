# A signal could make the demo print a traceback

**Found by** `test_repeated_signals_do_not_interrupt_the_cleanup`, once in a run of the suite under load.

**Cause.** The handler raises `KeyboardInterrupt` anywhere. The test's first signal comes just as `asyncio.run` builds its loop, and the destructor of a half-built loop fails.

**Fix.** The loop is created before the handlers are installed.
