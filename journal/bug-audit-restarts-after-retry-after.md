# A Retry-After restarted the only archive's audit for good

**Found by** an independent tester (a model), before a release had the cause.

**Symptom.** Beside a pruned node, an archive that allows 15 requests in 10 s never served a block.

**Cause.** The pool refused the calls to a paused endpoint whenever another one was healthy. That discarded the history audit, which needed more
requests than fit between two pauses.

**Fix.** An audit's calls wait, unless the pause exceeds 15 s and a healthy, audited endpoint serves all blocks.

**Cost.** A task may wait 15 s for its audit although another endpoint is free. One optional field in `PermitRequest`.

**Test.** `test_history_audit_of_the_only_archive_waits_for_its_retry_after`.
