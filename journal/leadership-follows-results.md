# Leadership follows results

## Problem

At 311ec84 a leader behind a 10 Mbit/s link kept leading, and 95 to 98% of the reads of `latest` were refused on all chains. With 260 ms fsyncs on etcd's leader, 55 to 91% were.
Both lasted as long as the fault. And a leader whose provider hung on `eth_getLogs` took itself for cut off, and resigned every minute.

## Options

| Option | Why not, or result |
|---|---|
| Resign when the head is stale, with a backoff | Moves every chain in each outage of a provider, and each move loses what the leader has seen of forks |
| Compare with the workers' calls, as before | Their headers were answered while the leader's queries hung, which is the false resignation. It also says nothing about the other coordinators |
| All coordinators time the same calls | Built. A header, the receipts of `latest` and a write to etcd. Only a peer that takes less than half as long gets the chain |
| For etcd: move the leadership and see | Flaps when all disks are slow |
| For etcd: compare the members' own fsync metrics and round trips | Built. They are read only after two slow commits |

## Results

Three nodes in network namespaces, on a shared machine with a load average of about 35. One run each, so the times are rough. No answer was wrong.

| Fault | Moves | `latest` refused |
|---|---|---|
| The leader's link at 10 Mbit/s for 30 s, 2,000 events a second | One, after 6.2 s | 2 of 135 on that chain, with a gap of 3.5 s; none on the others |
| All links at 10 Mbit/s for 30 s | Each of three chains once | 88% on the busy chain, which the link cannot carry |
| 260 ms fsyncs on the Raft leader for 25 s, six chains | The Raft leadership, after 6.7 s | 0 of 512 |
| The same on all members | None of the Raft leadership; one chain, just after the fault | 79%. Nothing can help there but fewer commits in series |

When all links are slow, an idle peer still looks fast, because only the leader's link is full. So each chain moves once. It then stays for 10 minutes unless it has become fresh.

## What failed

- **Overloaded coordinators passed chains around.** With 50 chains on a starved machine there were 15 moves in 150 s, since some peer's probe was always lucky. A peer above 0.7 cores now gets none.
- **The slow node took the others' chains.** After the Raft leadership had left it, the other coordinators' writes waited 2 s for a hedge delay that the slow phase had raised, and looked silent.
  The takeover timeout now grows with the observer's recent write times, and a new Raft term resets the hedge delay.
- **A client stayed with the slow member.** In the next run one API server was refused until the fault ended (53 of 496 reads): the slow member's latency had raised its hedge delay again.
  A client with a raised delay now hedges one read early every 2 s. In two more runs 1 of 499 and 7 of 531 reads were refused, none after the first 7 s. In one of these the writes still took 3 s to find the new Raft leader,
  which restarted two coordinators' chains.
- **Peers probed during backfills.** A chain near the end of its backfill has no backlog, but no fresh head either. A chain with any work for the workers is now exempt, unless it was fresh within a minute,
  and so is one that waits for its own rate limit.

## A slow link on the Raft leader

An independent tester (a model) put etcd's leader behind 10 Mbit/s at 2,000 events a second. The leadership moved after 17 s in one run, and not within 60 s in another.
A full link delays packets in bursts: commits took 4 to 60 ms, and now and then 700 ms. Two commits in a row above 120 ms were rare, and the median of three round trips missed the bursts.

Now two of six commits above 50 ms start a comparison, and the probes are 0.2 s apart after the first. It uses the upper quartile of 12 round trips, and two of three comparisons decide.

| Run, shared machine | First commit above 50 ms | Raft moves | Longest gap of `latest` |
|---|---|---|---|
| 1 | Not logged | 13 s after the fault | 1.0 s |
| 2 | 8 s after the fault | 11 s, and again at 17 s since the transfer failed | 7.9 s |
| 3 | 9 s | 12 s | 8.9 s |

**The target of 10 s is missed.** In runs 2 and 3 commits stayed below 50 ms for the first 8 s, and the decision then took 3 s. A lower threshold would move the leadership on busy machines too.
In run 3 no member answered reads for 3 s after the transfer. The probable cause is the dropped ReadIndex request of etcd 3.4, which a client with a raised hedge delay does not check for. That was not traced, and etcd 3.6 was not tried.

### A transfer that fails

Raft gives a transfer up after one election timeout, 0.5 s, but the call waited for 3 s, and the probes and comparisons then began again. That fits the 6 s between the two moves of run 2.
The call now has 1 s, and is repeated at once, up to three times, while the member still leads. Only a test with a scripted member covers that: no transfer failed in the runs below.

These had three nodes in network namespaces on three shared cores, 2,000 events a second, and `tc tbf` at 10 Mbit/s in both directions of one node. Each server was asked for `latest` four times a second.

| The slow node leads | Raft moves after | The chain moves after | The other servers refuse |
|---|---|---|---|
| Only etcd | Not within 30 s | | Nothing, and neither does the slow one |
| etcd and the chain, three runs | 4.4, 3.2 and 4.3 s | 6.8, 5.8 and 7.9 s | From 3 or 4 s until 8.4, 7.1 and 9.4 s |

So the target holds where the link is full at once. The miss remains where it fills slowly, as in runs 2 and 3 above, which these runs did not reproduce: no commit is slow meanwhile, so nothing shows the fault.
From 21 to 26 s on, the slow node's own server refused again in all three runs. What filled its link then was not traced.

Three later runs, with [paced followers](bug-followers-overload-etcd.md) and [the exact test](bug-random-delays-move-chains.md), had no second gap in 40 s. The chain moved after about 8 s, and all servers' last refusal ended by 8.1 s.
TCP counters in one of them showed what uses the link after the move: the node's own processes read log entries from *both* remote etcd members, at up to 1 MB/s, since hedges take the delay of the full link for that of their own member.
Its own member gets the same entries over that link, at 0.1 to 0.8 MB/s. From the 32nd second on, the node also uploaded segments at 1.2 MB/s. Either may have caused the earlier gap. The hedges are unchanged.
