# Files of the API processes had no checksum

**Found by** an independent tester (a model), who flipped bits in every file of a node. In a log filter's file, 1 of 128 flips moved the cursor, and a poll skipped 8 blocks with no error.
The same tester noted that the usage file had none either, although its increments are added to the store for good.

**Fix.** A filter's header, its criteria and each chunk of sent logs have a checksum. A damaged filter is deleted, and its poll gets `filter not found`.
The published request counters have one too. The usage counters were updated in place by all processes without a lock, which no checksum can follow. Each process now counts in its own memory,
and once a second adds that to one file with a checksum, under a lock. A damaged file loses its usage, at most that of one saving interval.

The mapped quotas and loads stay without one: they decide only who waits, and a wrong value is ignored or decays. A NaN or an infinite load did not, and is now ignored.
Bounding the load was tried first, and broke the test of a client that is charged an enormous time.

**A second find of that tester:** after the cache was deleted and one API process restarted, no filter lasted 10 s. The filters' directory is named after an inode, so that a copy is never valid.
Each process had kept the name from its start, and swept away the other's. The name is now derived at each use.

**Cost.** Two `stat` calls for each poll. A killed process loses up to a second of usage. Filters of 0.2.0 end at the upgrade, as they do at a restart of the machine.

**Tests.** `tests/api/test_shared_files.py`, and those of a flipped bit and a deleted cache in `tests/api/test_log_filters.py`.
