# One rate across leaders and probes

## Problem

An independent tester (a model) found three ways past `max_requests_per_second`, and a later one a regression of the first attempt to close them:

| Case | Before |
|---|---|
| A leader is cut off, in a backfill | 71 to 79 calls a second at a limit of 40. [Leases](work-follows-demand.md#terms) ended that, but [not for the head's calls](bug-lapsed-lease-counts-as-silence.md) |
| A chain moves while its leader runs | Twice the rate for 1.3 s |
| A head is stale, so all coordinators probe the provider | 12 or 13 calls a second at a limit of 4 |
| Each round trip to etcd takes 2.5 s | A backfill made 5 calls a second, and 33 before there were leases |

## The lease

The head's calls had been exempt because leases ran out too easily: a lease counted from a heartbeat's start, and was published only after that write and a read. Two such rounds at 2.5 s take 10 s, and the longest lease is 6 s.

| Option | Why not, or result |
|---|---|
| A longer lease | Every takeover waits for it |
| Half the rate for a leader without a lease, and for its successor's first 10 s | Slows every failover, and the old leader can't know when the new one starts |
| Renew on the write alone | Unsafe: the peers may have removed the member meanwhile, and its write only adds it again |
| Write and read in one transaction | Built. It also halves the election's calls. Alone it would leave 3.75 s without a lease when etcd becomes slow, by calculation |
| Also repeat an overdue heartbeat, with a lease of four times its age | Built. In virtual time, a sudden 2.5 s leaves less than 3 s without a lease, and 3.8 s leaves no gap once it has settled |

So no permit is granted without a lease, the head's neither. The follower can't tell that wait from a pause of its process, so it has the same limit: after 3 s the chains restart in their terms. Short waits add up unless 3 s with a lease lie between them.

Only the serial rounds count as observations of the peers. After a pause of etcd the repeated heartbeats return together, and would make any peer look silent.

**What failed.** At first only a heartbeat beside an overdue one asked for the longer lease. The next regular one then asked for the rest of it, and arrived after its end.

**Not covered.** If etcd applies an old heartbeat after a newer one, and the leader is cut off just then, the peers see the shorter lease.

## A move

A lease says nothing about a chain that the table moves from a running leader, and a limiter of a new term has an empty window. Now each heartbeat names the table that its coordinator has applied. The new leader waits until all peers have
applied the move or their leases have ended, and then for one more second (`leadership/succession.py`). A restart in one process waits for that second too. Chains without a configured rate don't wait.

## Probes

| Option | Why not, or result |
|---|---|
| The leader grants each probe's permit through etcd | A round takes over a second, and [the comparison](bug-random-delays-move-chains.md) needs eleven |
| The leader names one or two peers and a rate for each, and reserves that in its own window first | Built. It takes at most half of the rate, and ends a lease after the comparison |

The leader, its probe and a peer's each need one call a second, so a limit below 3 counts as 3 during a comparison. Without probes, such a chain would stay on a leader that has lost its provider.
Coordinators of an earlier release ignore the new request, so during an upgrade a slow leader hands over only within its release.

## Results

On real processes, on a shared machine:

| Case | Calls a second |
|---|---|
| A leader is cut off in a backfill, at a limit of 40 | At most 40, in six runs |
| The same at the head of a fast chain, at 25 | At most 25 |
| The provider fails while three coordinators probe it, at 4 | At most 4 |
| A backfill at a limit of 40 with 0, 1.2 and 2.5 s added to each round trip to etcd, in one term | 34, 33 and 28. Before: 30 to 34, 24 and 5 |
| The same with 4 s | None for 40 s, as before. The sudden change is a lapse, and the restart needs many round trips |

## Costs

- Under a configured rate, a failover, a move and an `apply` take 1 s longer, and a move up to 0.5 s more for the confirmations.
- For up to 6 s after a slow heartbeat, a takeover of that coordinator waits for its longer lease.
- At 4 calls a second, a leader without its provider hands over after up to 25 s of probes.

## Tests

`tests/coordinator/test_handovers.py` runs three coordinators' elections, monitors and permits in virtual time, with leaders that use every permit, and counts the calls of each second.
`tests/coordinator/test_terms.py` has the leases, and again requires that no permit at all is granted without one.
