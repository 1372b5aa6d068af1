# One failed read made the leader drop intact data

**Found by** an independent tester (a model), with a bucket that failed for seconds or an `objects/` directory that was away and returned unchanged.

| The leader | Dropped |
|---|---|
| Cut a segment for a deep reorg | The whole record, on any storage error |
| Cut a segment for an omitted child | The whole record and all later ones |
| Got a report of a damaged timestamp page | The page, unread |
| Finished the repair of a shared segment | The rows of a removed source |
| Got a new record while it read the prefixes of a deep reorg (found in review) | That record. The commit is now rejected |
| Could not compare stored children (found in review) | All that depends on them |

The same cause kept a chain `stalled` for good: only a fetch could end the repair of an object, even after the object had returned.

**Fix.** `DamageMonitor` checks a reported object every 3 s. An intact one ends the request and its tasks. A damaged one is replaced from the
provider, which drops nothing; a timestamp page now stays until its replacement is complete. Anything without a replacement waits until every
check for 90 s has found the object missing or corrupt. An outage restarts that period, so it is waited out for however long it lasts.

**Tried first.** Never dropping anything deadlocks: a lost segment that a reorg cuts cannot be fetched again, since its last block is abandoned.
Making timestamp pages wait for the 90 s alone would have turned an ordinary loss into 90 s of refusals.

**Cost.** A repair starts about a second later. A deep reorg or a child correction that meets a really lost segment stalls for 90 s.
An object that is missing for longer than that, and then returns, still counts as lost.

**Tests.** `tests/end_to_end/test_storage_faults.py`, `tests/storage/test_damage_monitor.py`, `tests/coordinator/test_record_prefixes.py`.
