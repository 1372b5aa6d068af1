# A repair started again with each leader

**Found by** the promise checker, and reproduced by an independent tester (a model): with a failover every 8 s, `repair` never ended.

**Cause.** The repaired blocks and the digest of the first fetch were only in the leader's memory. A new leader also cancelled running repair tasks,
since it could not tell whether they had started after the request.

**Fix.** The leader saves all three in the request's value, at most once a second. The next one loads them before workers connect, and adopts the listed
tasks. It saves what is done and not what is pending, so that a source that a config adds meanwhile is covered, and an old value only repeats work.
A task that has sent its rows is left out: adopted, it would send them again and count as its own second fetch.

**Cost.** One optional field, and one write a second while a repair advances. Automatic repairs followed [later](bug-automatic-repair-restarts.md).

**Test.** `test_repair_ends_although_no_leader_lasts_for_a_whole_fetch`.
