# An automatic repair started again with each leader

**Found by** a review of the fix for `chainfill repair`.

**Symptom.** With failovers more frequent than one fetch, a lost segment stayed refused, and the watermark stayed below suspect blocks.
A failover could also drop the creation event of a child that a repair had found outside its range.

**Cause.** Only a command's progress was saved, and only once a second.

**Fix.** The progress of a suspect range is part of the log entry that lists the ranges. A separate key was the first idea, but the entry that makes a range suspect
again must also reset its progress. An object's request holds its own progress, and a further report of the damage no longer overwrites it.
All progress is saved before a correction of children is committed, since that removes the difference which names the creation block.
An object's request ends with the object, so it leaves a request for that block.

A wrong guess: a leader resumes its requests before it proposes a new config, so the new parts seemed to be copied from unrepaired rows. A test showed that nothing is copied while a request is pending.

**Cost.** Up to four log entries a second while a suspect range is repaired. Progress over 64 KiB is not saved, and then partly repeated.

**Tests.** `test_lost_segment_is_replaced_although_no_leader_lasts_for_a_whole_fetch`, `test_creation_event_is_saved_before_the_invalidation`, and those of new leaders in `tests/coordinator/test_repair_tracker.py`.
