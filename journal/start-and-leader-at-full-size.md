# The start and the leader at full size

## The problem

2.03 billion events, 300 workers on 47 machines, and three machines with etcd and a coordinator, at 850cc974. The first commit came after 6.2 s, against a target of 5,
and the full rate only after 10 s. In the recheck the leader's core was full, and the rate was half that of the fetch.

The recorder's samples of that run, all machines together:

| Seconds | Calls a second | Cores of each etcd member | What happens |
|---|---|---|---|
| 0 to 1.5 | | | Imports |
| 1.5 to 3.5 | | **2.0 to 3.5** | etcd has a quorum at 2.5 s, and the supervisors join |
| 3.5 to 6 | 50 to 125 | 0.4 to 1.5 | Election, admission, first discovery |
| 6 to 9.5 | 140 to 3,500 | **up to 3.8** | Workers start and make their first uploads; the discovery frontier stands still for 2 s |
| 9.5 to 10.5 | 5,000 to 9,500 | 0.3 to 2.0 | The slow start ends |

Wrong guess: that etcd's bootstrap, its election timeout or the registration of the storage nodes took the time. A log of each coroutine's first calls showed 0.5 s from etcd's launch to a
quorum, and 20 ms for a registration, which conflicts with no other node's.

## etcd was making handshakes

A read costs a member 1 ms, and a new connection 15 ms. A supervisor opened six connections, and a worker or index process two. A read that had waited 0.2 s for its handshake was hedged to the other two
members, which made them slower still.

| Option | Result |
|---|---|
| **The stores of a process share their connections**, and a store's first read waits 0.75 s for a handshake before it is hedged | Three nodes with 18 workers: 83 and 95 connections before, 49 and 52 after. The two parts were not measured apart |
| One store for each worker | [Failed earlier](full-scale-fixed-costs.md): the slow reads of the storage nodes raised the hedge delay of the others. The stores therefore still keep their own latencies |
| One connection for all stores of an event loop, without passing it | Not built. A benchmark with 125 workers in one process would exceed etcd's 250 streams |
| Choose the curve | 13.9 ms a handshake in etcd with P-384, 1.8 with P-256 and 1.4 with X25519. **Not taken.** These machines' OpenSSL configuration prefers P-384, and OpenSSL's default is X25519. Fixing a curve would gain nothing on such a default host, and would overrule an operator's policy |

The cost: a process whose first member is paused or unreachable starts 0.55 s later. A refused connection costs nothing.

A member's start also ran `etcd --version` six times, at about 20 ms each. It now runs once.

## The slow start

The rate doubled every 0.5 s, since a call adds to it only when its report arrives. In `tests/rpc/rate_model.py`, with 0.3 s of latency, over 20 s:

| Gain for each accepted call | Seconds to 10,000 calls a second | Refused calls under a limit of 150; 600; 2,000 | Share of those limits used |
|---|---|---|---|
| 3 | 4.3 | 150; 622; 1,905 | 0.96; 0.93; 0.88 |
| 9 above 500 calls a second | 3.4 | 243; 1,029; 3,389 | 0.98; 0.93; 0.90 |
| **9 until the first refusal** | 2.5 | 308; 1,162; 3,775 | 0.98; 0.96; 0.94 |

It doubles the refusals of a limit's first discovery, so it applies only to more than 16 workers on a long chain. With 16 workers it would save an estimated 0.3 s.

## The recheck's permits

A request that names its endpoint was never prefetched, and a report is merged only with those of the same prefetch. So each call of the recheck cost the leader a request, a grant and a report. Messages for each
of its range queries, with two real workers at the intervals of 300, one run each:

| | Before | After |
|---|---|---|
| Requests for a permit | 1.0 | 0.14 |
| Reports | 1.0 | 0.29 |

Under a configured or learned limit nothing is prefetched, as before. The first learned limit now also revokes the permits that other workers hold, which used to last until they expired.
A merged report has one served range in place of a list, since the pool keeps only the lowest and the highest block. Background checks and batches still ask for each permit.

## A coordinator's memory

At the brief's size a coordinator had 237 MiB. The limit is exceeded with 1,000 workers and 88,000 records. A walk over the heap of such a process, on an overloaded machine, showed:

| In use | MiB | Change |
|---|---|---|
| The last checkpoint, which a local variable kept until the next | 38 | It is compressed while it is encoded. Two checkpoints raise the peak by 16 MiB in place of 103, and leave 16 in place of 71 |
| Free chunks, still resident | 99 | The heap is trimmed from 256 MiB on, not 432. Not measured alone |
| 2,868 TLS buffers of 256 KiB, many of closed connections | 111 | None. uvloop allocates them, and each keeps the pages resident that it happens to get |
| By reading: the keys of all inventories, three for each object | 28, by arithmetic | They share the catalog's strings |

Wrong guess: that those buffers were the workers'. A later run had 3,000 to 5,500 sockets in each coordinator, about 17 for each of the 150 storage nodes. A read that is still pending after about 2 s
asks all nodes for a copy, and sixteen reads of children did so at once. Their handshakes made the next reads slow too. Slow reads now search one at a time, while a read whose holders have all failed still searches at once.

`python -m benchmarks.coordinator --no-failover`, one run each, on 4 cores of a machine with a load of 60 to 107:

| | Before that change | After |
|---|---|---|
| Sockets of a coordinator | 3,100 to 5,500 | 900 to 1,500 |
| Terms within four minutes | 6 | 1 |
| Peak MiB: a standby; the leader | 582; 735, when it was stopped | 457; 685, when it was stopped |

In the second run 876 of the 1,000 workers were connected, and they made 2,700 of the 5,000 calls a second, which took the leader 0.56 cores. So that machine cannot show whether half a core is reached.

## The result

The same 50 machines at 5447ebdf, one run, with the other changes of that hour:

| | 850cc974 | 5447ebdf |
|---|---|---|
| First commit | 6.2 s | 3.9 s |
| 9,000 calls a second | 10 s | 7 s |
| Most cores of an etcd member during the start | 3.8 | 1.9 |
| All events rechecked | 139 s | 65 s |
| The leader's cores | 0.7 to 1.0 | 0.8 to 1.0 |

Afterwards the lifetime of prefetched permits was doubled for 125 to 1,000 workers. With two real workers at the intervals of 300, the fetch and the recheck made 333 requests for a permit in place of 505, in one run each.

## What stands in the way

- About 25 round trips in a row, 1.4 s, lie between the election and the first commit: the head, the admission of the endpoint, and the tests of each new filter shape, one task at a time. Imports take 0.7 to 1.1 s, and etcd's founding 0.5 to 1.4 s.
- The leader is still nearly full with 300 workers, and in the last 10 s workers wait for it. Of the coordinators' samples, 27% are the event loop's native code, 7% Python's frames and TLS, 7% the recheck's leases, and 5% each reports and grants.
  So the cost is for each frame, and each task, record and report has frames of its own.
- With 1,000 workers the leader exceeds 512 MiB: 133 MiB are records, 118 the resident parts of 1,500 TLS buffers, and 65 the shared children. Smaller buffers need a TLS transport of our own.
- The index process's 1,216 MiB need 240 storage nodes to reproduce, and were not profiled.
