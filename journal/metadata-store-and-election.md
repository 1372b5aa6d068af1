# The metadata store, its failover and the election

Figures come from throwaway scripts on a shared 32-core virtual machine with a load average of 30 to 100, three
etcd 3.4.16 members on loopback with mutual TLS. They are upper bounds rather than the hardware's.

## Client: gRPC or the JSON gateway

The first client used the gateway: an early measurement gave 2.5 ms (gRPC, aetcd) against 3.0 ms (gateway, aiohttp) for a
put, the commit log needs only some tens of writes a second, and grpcio would add its own threads to processes that are
forked. Commit 89ccd3b has that client.

**What we had wrong:** that the gateway is only a little slower. It has three limits.

- It refuses replies above 4 MiB, which needed paging.
- It relays all clients over one HTTP/2 connection to its own port. Under TLS that port is Go's `net/http` server, with 250
  streams a connection and no setting for it in 3.4.16 (`embed/serve.go`). A watch holds a stream, so 150 clients with 7
  watches each blocked every call on all three members.
- It speaks HTTP/1.1 to aiohttp, so each concurrent call needs its own TLS connection, and a timeout closes it.

The test was 1,000 clients in 5 processes with 7 watches each, and SIGKILL of one follower:

| Design | Descriptors and memory of a member | Until all 7,000 watches saw a write | After the kill |
|---|---|---|---|
| One prefix watch for each process, on the gateway | Not built: it moves the limit to 250 processes | | |
| Watches over gRPC, calls over the gateway | 900 to 960, 470 MB | 0.5 to 1.1 s | Each watch read its key again on a new connection. 20,000 aborted handshakes, no Raft leader, and no recovery in 90 s |
| Everything over gRPC, one connection to each member (chosen) | 360, 290 MB | 0.5 to 1.3 s | The write during the kill took 1.6 s to the median watch and 16 s to the last; later ones were as before |

With real `ChainReplica`s, 120 clients of 6 chains and 2 commits a second on each chain, etcd used 1.4 cores in all. No
replica's last read was older than 1.0 s, or 1.5 s after SIGKILL of the Raft leader (one run). These reads are now the limit:
1,000 such processes would need about 12 cores (extrapolated), which is all that three members of four threads have.

The library is grpclib, which is pure Python on asyncio, with pure-protobuf dataclasses for the fields that we use. The
price is the client's CPU time. Milliseconds of CPU for a call, three alternating runs, at a load average of 35 to 60:

| Call | Three members, gateway | gRPC | Client, gateway | gRPC |
|---|---|---|---|---|
| Read, 30 at a time | 1.6 to 1.8 | 1.3 to 2.0 | 0.5 to 0.6 | 0.8 to 1.0 |
| Read, one at a time | 5.7 to 8.0 | 5.1 to 5.8 | 1.4 to 1.6 | 2.6 to 2.7 |
| Write of 400 bytes | 11.5 to 13.8 | 8.5 to 11.0 | 1.5 to 1.6 | 2.4 to 2.9 |
| Read of 1 MiB | 29 to 38 | 13 to 16 | 11 to 12 | 11 to 14 |

One long-lived connection would sit in TCP's retransmission backoff after a partition has healed, so it has
`TCP_USER_TIMEOUT` of 3 s. grpclib delivers a lost connection by cancelling the calling task, and swallows a real
cancellation that arrives at the same time, so each call runs in a task of its own.

The remaining figures of this file were measured with the gateway.

| p50 / p99 in ms, 400-byte entries | etcd | SQLite |
|---|---|---|
| Append | 6.6 / 34 | 1.8 / 7.7 |
| From the start of an append to a woken follower | 6.6 / 34 | 2.4 / 8.2 |
| Read of the tail | 4.0 / 14 | 0.3 / 0.9 |
| 50 MB checkpoint: write, read (seconds, one run) | 4.9, 0.95 | 0.72, 0.15 |

## Failover past a paused member

A paused member accepts connections and says nothing.

- *A timeout, then the next member.* It must be longer than a slow fsync, so failover takes seconds. Not built.
- *Hedge everything.* Fine for reads. A hedged write is a second copy that can land after a later write, and undo a
  key's revocation, for example. Not built.
- *Hedge reads, send a write once* (chosen). While a write is pending, a hedged read runs every 0.2 s. If another member
  answers first, or the Raft term has changed (a follower forwards a proposal to the dead leader, and nobody tells it
  that the proposal is lost), the write ends with an unknown outcome. The commit log resolves that by its sequence
  number.

Longest gap between two commits of a writer that never pauses:

| Fault | Seconds, each run |
|---|---|
| Raft leader paused | 0.97, 0.73, 0.79, 0.78, 0.78 |
| The member that the client uses paused | 0.95, 0.83, 0.68, 0.66, 0.71 |
| Raft leader killed | 0.67, 0.79, 0.91, 0.70, 0.84 |
| All three members killed | 0.76, 0.55, 1.13, 0.67 |

Most of that is etcd's election timeout of 0.5 to 1 s.

**What we had wrong:** a fixed hedge delay, and cancelling the calls that lost. With eight clusters on two cores, latency
passed 0.2 s, every read was hedged, each cancellation closed a connection, and etcd logged 18,623 aborted TLS handshakes
while the clusters stayed unavailable for minutes. The delay is now four times the median latency, and losers run to their
end. One cluster with about a sixth of a core then aborted 59 handshakes in 45 s, against 284 before (one noisy run each). It
still does not keep up with the head on that share. The gaps above did not change (0.56 to 1.0 s in 19 runs).

## etcd's cost when idle

Three members under a live cluster with one chain, 15 s each:

| Setting | Cores | Reads a second |
|---|---|---|
| `GOMAXPROCS=4` | 0.52 | 66 |
| `GOMAXPROCS=2` | 0.45 | 66 |
| `GOMAXPROCS=1` (chosen for `chainfill cluster`) | 0.33 | 66 |
| The same with `GOGC=400` | 0.33 | 66 |
| `GOMAXPROCS=1`, and standbys poll every 0.25 s instead of 0.1 s | 0.28 | 54 |

The rest is 50 ms Raft heartbeats, and requests that cross TLS twice inside the gateway. `chainfill node` keeps four threads,
for hundreds of clients.

## Change notification in SQLite

Polling `PRAGMA data_version` trades idle CPU against latency, and Unix sockets limit the path to about 100 bytes, which
a data directory can exceed. Each watcher owns a FIFO named after its key, and a writer sends a byte to those that
match. That adds 0.6 ms to a commit and nothing when idle. A FIFO without a reader fails to open, so writers clean up
after dead processes.

## Election: leases or compare-and-swap

etcd's leases have no SQLite equivalent, and a new Raft leader renews them all, which lengthens the failover in the case
that matters most: one machine held both leaders. Compare-and-swap on a leader key with a heartbeat key works on both
stores. Safety needs no timer, since each write compares the leader key.

An outage of the store silences the heartbeat too, so a standby could depose a healthy leader at the moment that etcd
returns. After a slow or failed read it therefore gives the leader 0.6 s more. With six network namespaces and the
leading coordinator's machine cut off (it also ran etcd and Garage), the watermark moved again after 1.9, 1.9 and 2.1 s.
Standbys then polled every 0.1 s; the present 0.25 s can add 0.15 s.

## Reads that hang after an election

One of 8 partitions of the leader's node stopped the watermark for 8.3 s, although etcd had a new leader after 0.5 s.
Both survivors logged "timed out waiting for read index response". etcd 3.4.16 drops a ReadIndex request that reaches a new
leader before its first commit, and a member has one such request at a time, so all its linearizable reads wait 6 s
(etcd-io/etcd#9566).

Pausing the leader under 18 readers did not reproduce it (0 of 209). The window is the time to the first commit, so it
needs a follower that is behind: pause one, write 9 MB, then resume it and pause the leader.

- *A newer etcd*, which resends the request. conda-forge has none.
- *Hedge every slow read with a transaction*, which goes through the Raft log. It turns reads into synced writes just when
  etcd is overloaded. Not built.
- *The same, only after an election* (chosen). Once a read is pending on all members, a process sends each one serializable
  read at a time. If one answers promptly from a term in which no linearizable read succeeds, reads are transactions for
  7 s. With a median latency above 125 ms nothing is checked.

| Three runs of 90 s each, side by side, on plain HTTP | Elections | Stalled | Seconds without a read in those |
|---|---|---|---|
| Before | 31 | 30 | 6.5 to 7.0 |
| After | 58 | 9 | 1.3 to 1.9 |

The other elections took about 0.7 s, and no read missed an acknowledged write. The shares that stalled are not comparable:
the script waited 7 s after each bypass, and we did not find out why fewer of the following elections stalled.

**What we had wrong:** that this is rare enough to leave new processes out. In 3.5 minutes of overlapping faults, 15 members logged
it 26 times. A client without latencies now checks a read that is 1 s old, and a supervisor always looks for a quorum through the log.

## The return of a quorum

While two members were down, a read used up its attempts on their refused connections at once. It then waited for the third, which
had dropped it for lack of a leader, and ran into its 3 s timeout although the others were back. Members that refused the
connection are now asked again after each hedge delay.

| From SIGKILL of two members to a new block on all servers, 16 times each, side by side | Median | Worst |
|---|---|---|
| Before | 3.7 s | 4.2 s |
| After | 1.9 s | 2.5 s |

## Head reads that seemed to stop for 2 s

After the move to gRPC, `benchmarks.recovery` showed up to 2.2 s without a head read instead of 0.6 s, also when the lost node led
nothing. We suspected the new client's failover. The history showed otherwise: in 19 faults no head read was refused and none took over 0.9 s, and
the longest gaps (1.8 s) lay between a response and the probe's next request, on both servers at once and seconds after the
fault. The probes shared an event loop with the readers, which decode whole exports. They now have a process of their own.
