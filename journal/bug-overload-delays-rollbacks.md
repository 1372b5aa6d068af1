# Under an overload of reads, streams learned of a reorg after 8 to 13 s

**Found by** an independent tester (a model), with 3,000 live streams, 300 replays and 4,000 lookups a second. No `stale` and no heartbeat came meanwhile.

**Cause.** A reorg released every stream to its own task. The broadcast had charged that task for milliseconds, so it needed a time slice, behind the lookups of lighter clients.
A stream also said nothing while it waited for a lookup slot, for its own read, or for the broadcast's.

| Option | Outcome |
|---|---|
| Reset the stream's CPU time at its release | Done too, for the events that follow. It leaves the other three waits |
| Interrupt each stream's task | Used for `eth_subscribe`, whose state only its task may change. For streams it gives no heartbeats, and each task would read and rejoin before the next is told |
| **One task that writes to every stream** (`api/notifier.py`) | Chosen. It uses the stream's own cursor check, and takes up to half of a busy loop. A page that was read before a rollback is discarded. A cursor that can't be checked without a read gets `stale` |

A subscription's removed logs are also no longer refused by the limit on unread bytes.

| The tester's script, with the indexer on 2 cores of a busy machine; one run each | a4eafeac | Now |
|---|---|---|
| 3,000 streams: the latest `rollback`; the longest silence | 3.2 and 4.3 s; 3.7 and 4.4 s (two runs) | 0.7 s; 2.2 s |
| 12,000 streams: later than 5 s; the latest; the longest silence | 341 of 784; 13.1 s; 17.8 s | 0 of 801; 0.4 s; 3.5 s |
| The same, with the measured streams connected last, and so told last | | X9LAST |

**Cost.** A chain with streams is checked ten times a second. Under overload, heartbeats come every two seconds.

**Tests.** `tests/api/test_notifier.py`.
