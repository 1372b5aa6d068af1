# A SQL reader took 2 GiB

Found by an independent tester (a model). One aggregate over 160 logs of 1 MiB did it.

**Cause.** Batches of 16 MiB of log data were joined by their row count, and then encoded as JSON of six times the size.

**Fix.** `ScanTask.read_batches` gives SQL and exports at most 4 MiB of log data at a time, and a group joins batches only up to 1 MiB.

**Tests.** `tests/query/bulk/test_large_logs.py`.
