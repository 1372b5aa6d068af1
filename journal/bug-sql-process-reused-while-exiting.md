# A SQL export that followed an aborted one got a process that was exiting

**Found by** an independent tester (a model). `export --sql` failed with "The SQL process stopped" instead of starting again after a reorg, in 3 of 7 runs on loaded cores.

**Cause.** A thread ends the process when its client hangs up during a query. The main thread could notice the hangup first, and report the process as idle.

**Fix.** The main thread exits in every case in which that thread may: the connection ended during the query, or the message that ends the query could not be sent.

**Cost.** None.

**Test.** `tests/query/test_sandbox_reuse.py`.
