# A large config change stopped its chain

**Found by** two independent testers (models).

**Symptom.** After a source of 13,000 addresses was renamed, or 60 child sources were reordered, the leader failed in a loop:
the log entry was over 1 MiB.

**Cause.** The activation published its changes with their full address sets, and one change for each reordered pair. The limit of
16 values applied only when the entry was read.

**Fix.** `limit_changes` bounds the values and the number of changes before they are written, for every operation. The committer
rejects any other oversized entry with a stall reason, instead of failing.

**Cost.** Above 256 changes the rest is merged, which can refuse an anchor needlessly. Cursors compare the definitions themselves.

**Test.** `tests/end_to_end/test_large_config_changes.py`
