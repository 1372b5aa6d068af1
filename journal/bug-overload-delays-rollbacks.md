# Under an overload of reads, streams learned of a reorg after 8 to 20 s

**Found by** an independent tester (a model), with 3,000 live streams, 300 replays and 4,000 lookups a second. No `stale` and no heartbeat came meanwhile.

**Cause.** A reorg released every stream to its own task. The broadcast had charged that task for milliseconds, so it needed a time slice, behind the lookups of lighter clients.
A stream also said nothing while it waited for a lookup slot, for its own read, or for the broadcast's.

| Option | Outcome |
|---|---|
| Reset the stream's CPU time at its release | Done too, for the events that follow. It leaves the other three waits |
| Interrupt each stream's task | Used for `eth_subscribe`, whose state only its task may change. For streams it gives no heartbeats, and each task would read and rejoin before the next is told |
| **One task that writes to every stream** (`api/notifier.py`) | Chosen. It uses the stream's own cursor check, and takes up to four fifths of a busy loop. A page that was read before a rollback is discarded. A cursor that can't be checked without a read gets `stale` |

A subscription's removed logs are also no longer refused by the limit on unread bytes.

| The tester's script, with the indexer on 2 cores of a busy machine; one run each | a4eafeac | Now |
|---|---|---|
| 3,000 streams: the latest `rollback`; the longest silence | 3.2 and 4.3 s; 3.7 and 4.4 s (two runs) | 0.7 s; 2.2 s |
| 12,000 streams, of which the measured ones connect last: later than 5 s; the latest; the longest silence | 401 of 721; 19.8 s; 20.5 s | 0 of 308; 2.9 s; 4.0 s |

**A wrong result.** The first run with 12,000 streams gave 0.4 s, with the measured streams connected first. Connecting them last showed that most streams had never started: a change to the scheduler ranked streams that connect together as a burst,
and they waited 70 s. With that fixed, the latest `rollback` took 4.3 s and the longest silence 17 s, since heartbeats were not counted while the feed woke its subscribers. A change now also ends a round of heartbeats, and gets more of the loop.

**A late `stale`.** It began 4.4 s after the last confirmation, because the grace for a block whose confirmation follows by a commit also applied to an expired one. It now begins after 4 s, and a stream in the broadcast skips the check of its cursor.

| 12,000 streams and 3,000 lookups a second on one core of a busy machine; the provider paused four times | d512908d | Now |
|---|---|---|
| From the first `stale` to the last | 0.78 to 0.87 s | 0.55 to 0.62 s |
| The last one after the last confirmation, as the sum with its start and a check every 0.1 s | up to 5.4 s | up to 4.7 s |

By extrapolation, 5 s are exceeded from about 18,000 streams on one process, whose limit is 20,000. An earlier start under load was not tried: a healthy chain's confirmation is often 2 to 3 s old, and each needless `stale` is another round.

**Cost.** A chain with streams is checked ten times a second. Under overload, heartbeats come every two to four seconds. In the run with 12,000 streams, 3,605 lookups were answered instead of 9,474, and the streams got fewer events.

**Tests.** `tests/api/test_notifier.py`.
