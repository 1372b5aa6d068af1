# A leader for each chain

## Problem

One coordinator led all chains. At 311ec84, 50 chains (half with 0.25 s blocks) saturated it: live after 89 s, a p99 of 3.7 s, 13 s without `latest` after a kill.
80 collapsed. Any `apply` ended the term of all chains. An independent tester (a model) measured these.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Who assigns chains | (a) An elected placer. (b) One election for each chain. (c) All coordinators run one pure function, and a compare-and-swap on one table picks the result | (c). With (a), the placer's death costs an election before the reassignment. (b) needs a heartbeat for each chain, and knows no load |
| The fence | (a) The table's value. (b) A key with each chain's term | (b), since (a) would fence all chains at each move |
| Fencing a leader of 311ec84 | It compares only `election/leader`. If that named the placer, each failover would end all terms | That key now changes only with the release, and every write compares it too. The heartbeats lie under `election/`, where an old standby looks for signs of life |
| Workers | (a) A connection for each chain. (b) One for each coordinator, restarted when its chains change. (c) One for each coordinator, with a join for each chain | (c). (b) releases the other chains' tasks at each `apply`. Workers need no table to route: the leader offers, and the highest term wins. The idle connections to standbys are gone |
| An account's rate | (a) One leader for all its chains. (b) Shares | (b) above a configured 500 calls a second, or from 100 with more than 12 chains. Else (a). A learned limit needs one learner: beside a backfill in another process, the head would get the refusals. This is a limit for users with 50 chains on one account and no stated rate |
| Garbage collection, replication | They looked like jobs that span chains | They are functions of one chain's log and namespace, so the chain's leader owns them. A removed chain keeps a leader. Only the polling of the storage nodes is shared |
| A config change | A new term for the chain, or a restart in the same one | A restart. The sequence number already orders the commits of two runs in one term, as after an exception |

## Results

`python -m benchmarks.many_chains` on a quiet 32-core EPYC machine, with 12 cores for three nodes, the simulator and the clients (20 for 100 chains). Providers take 30 ms, and 1% of the
requests 1 s more. Every digest was exact. The figures of 311ec84 are the tester's, on 8 cores.

| | Live after | Delay p50, p99 | Cores | Longest gap of `latest` after a kill |
|---|---|---|---|---|
| 311ec84, 50 chains | 89 s | p99 3.7 s | About 6 | 13 s |
| 148ba873, 50 chains, three runs | 12.7 to 14.1 s | 0.48 to 0.51 s, 0.80 to 0.86 s | 3.8 to 4.3 | 1.0 and 1.3 s on its chains, with the last refusal at 4.6 s. None on the others, though it led etcd |
| 148ba873, 100 chains, one run beside another cluster | 30 s | 0.90 s, 1.7 s; no read refused | 6.3 | Not recovered within 10 s: two processes cannot lead 100 chains |

`apply` on one of 50 chains caused no election and no refusal. Shared transactions and shared polls were measured only together.

At 626d3024, with the head's block tree, 50 chains ran once in each of three ways. These runs had 10 cores of a shared machine with a load average of 50 to 60.

| | Live after | Delay p50, p99 | Cores | After a kill |
|---|---|---|---|---|
| Leaders on all nodes | 19.4 s | 0.50 s, 0.92 s | 3.35 | 18 chains move, with a gap of up to 0.5 s. The other 32 refuse nothing |
| The same with `--websocket` | 14.5 s | 0.19 s, 0.58 s | 3.49 | Not run |
| Three processes on one node | 28.8 s | 0.53 s, 0.95 s | 3.27 | All 50 move, with a gap of up to 2.0 s. That node also led etcd |

The last row stands for more processes under one term. That design was not built: the run used `--coordinators 3`, with the placement patched to use one node at a time. It costs the same CPU time and delay.
But each failover moves every chain, one machine's link carries all heads, and a real single term would restart all chains at each `apply`. So each chain has its own term.

**The p99 of 0.6 s is missed with polls.** They are 0.6 s apart, and a block then takes three round trips, a commit and a read, so 0.75 s is the floor. The target needs polls 0.35 s apart, which costs calls, or `websocket_url`.

**The 3 cores are missed.** At 148ba873 the coordinators took 1.7, etcd 0.9, the API processes 0.9 and the index processes 0.2. The coordinator's profile is flat: 15 ms a block, of which the provider's calls,
etcd's client, the election thread and the follower each take 6 to 12%. In an API process etcd's client is the largest part, at about a fifth. Both are pure Python over HTTP/2.

## Overload

100 chains on two remaining coordinators did not recover. From 0.25 s of latency on, an endpoint is polled every 0.3 s and polls overlap. An overloaded process measures its own delays as latency, so it polled more.
That loop is from reading the code, and was not traced. Now `PollPace` lengthens the interval while the event loop is over 85% busy, since most CPU time is spent for each poll and not for each block.

`python -m benchmarks.many_chains --chain-count 100 --seconds 12 --fault-seconds 25`, one run each. The three nodes, the simulator and the clients had only 6 cores of a shared machine with a load average of 28 to 41.

| | Lost node led etcd | Longest gap of `latest`: its chains, the others | Last refusal |
|---|---|---|---|
| Before | Yes | 20.2 s, 17.6 s | At the end |
| After | Yes | 7.7 s, 3.0 s | 23.4 s |
| After | No | 2.9 s, 0.6 s | 22.7 s |

Both later runs had exact digests. **Recovery within 10 s is not shown**, and no quiet machine was measured.

Three small savings came with it: an idle log costs a reader one range instead of two, a stream's feed sleeps until a heartbeat or an expiry is due, and the follower caches its indexable definitions.
50 chains took 3.20 cores before and 3.30 after, under different loads, so **no gain is shown** in all. In the profiles, the feed fell from about 11% of an API process to 3%.
What remains is flat. In a coordinator, the provider's requests take about 15%, the head's decisions 16% and etcd's client 12%. In an API process, etcd's client takes 30%, a third of it in protobuf.

Polls cannot meet the p99 of 0.6 s together with the other targets: at 0.35 s they would be 70% more, and so would the commits of the fast chains.

## The upgrade

Three nodes of 311ec84 with six chains and reorgs were upgraded one at a time. Before the last, its coordinator was paused, so that the upgraded ones led. Then those were paused, and the
old one was elected again. Each side's next write was refused once the other had taken over, and all six digests were exact. `tests/coordinator/test_elections.py` keeps the fences.

## Wrong guesses

- That commits were the API's cost. Of an API process's 140 calls to etcd a second (18 chains), about 100 were the supervisor's progress display: three reads for each chain, twice a second.
- That shares would cost a backfill nothing. Six chains on one account of 120 calls a second were live after 78 s and 7,212 calls on three leaders, and after 43 s and 4,801 calls on one (`run`; one run each, no call refused for its rate).
  The probable cause is that each live process keeps half again of what it uses. Such accounts are no longer divided.
- That small changes of a share could always be skipped. Two busy holders each skipped the 0.015 that they owed a returning node, whose chains then never started. An independent tester (a model) found it.
  Changes are now skipped only while every member has three quarters of its fair share.
- That the saved endpoint state would have to be batched. It rarely changes at the head.
- That fewer Go threads would save much. With `GOMAXPROCS` 1, 2 and 4, etcd took 0.67, 0.81 and 0.90 cores at 50 chains. It stays at 4, for the handshakes of large clusters.
- Each new term listed all logs, with a read for each: 2,500 reads at the start of 50 chains. It now lists only those of its own name.

## Not built

- One reader of the log for each node. Each process joins its own reads instead (shared-log-reads.md), and still has a watch for each chain.
- Standbys follow every chain, so each coordinator's memory holds all children.
