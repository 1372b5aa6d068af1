# Sharing capacity among keys

## The problem

Requests were queued round-robin by key, whatever they cost. Within its quota, a key with ten unindexed scans a second
raised another's median from 3 ms to 2.5 s. Two joins made `SELECT 1` wait 28 s, and two slow downloaders held all export
slots and 1 GiB. At five times capacity with 4,000 keys, goodput fell to a third.

The figures below are single 10 s runs of `benchmarks/admission.py` on 20 million events, taken while the design changed.
"Small cluster" is one API process on a 2-core machine and three 1-core storage machines, whose network is a tunnel in user
space. Its capacity varied between 300 and 450 lookups a second with no change of code, so only large differences count.

## The design

One number per key, its load: CPU seconds and bytes per second, averaged over 5 s, in a file that a node's processes map.
It travels to the storage nodes with each request. Three consumers order by it.

| Consumer | Shares | Rule |
|---|---|---|
| `CpuScheduler` | An event loop | It times each step of a coroutine. After 6 ms a request gets 1 ms slices, lowest load first |
| `FairQueue` | Slots: lookups in progress, exports, SQL engines | A key gets one only while it holds fewer than are free |
| `TransferPacer` | The network and the loop, for partitions | Beside another key's lookups, one at a time and in the gaps |

A key is rejected only by the backlog of keys that are not heavier than it. So there is no threshold to tune: under overload
the light keys are served whole, one level in part, and the heavier ones are rejected on arrival.

| Not built | Why |
|---|---|
| A CPU quota per key | It leaves an idle server idle, and 4,000 keys within their quotas still overload it |
| Estimating a request's cost beforehand | The same page costs 0.6 or 800 ms, depending on what matches |
| Scans in low-priority threads | A preempted thread keeps the GIL |
| Loads shared by all nodes | A write per request, or seconds of delay. A key on N nodes gets a share of each |
| Timing every task through a task factory | Shared tasks, such as a connection's, would be charged for ever to the key that created them |

## What each step gave

Another key's lookups, 100 a second, on the small cluster. Alone they had a p50 of 12-16 ms and a p99 of 47-92 ms.

| Version | Beside scans: p50, p99 | Beside two joins |
|---|---|---|
| Scheduler and queues; SQL at a high niceness | 27-30, 128-244 ms | 86-175, 534-632 ms |
| Transfers paced, at least 25 MB/s | 26-33, 142-218 ms | 48-53, 351-472 ms |
| At least 6 MB/s, no hedge while a reply arrives, long engines under `SCHED_IDLE`, scan steps of 2 ms instead of 7 (not timed apart) | 29-30, 127-140 ms | 21, 482-716 ms |

- Niceness was not enough for joins. Their partitions are received by a transport's callbacks, outside any request, and
  queue up in the network ahead of a lookup's reply.
- Pacing made a holder look slow, so its task was hedged to the others and finally run locally, with unpaced downloads.
- The last p99 was one stall of half a second. A join is charged as its partitions arrive, so at its start it counted as
  lighter than the key that it delayed. A transfer now counts as a load of at least one core.
- All three abusive keys together then gave a p50 of 63-70 and a p99 of 245-394 ms. On a holder, each part of a scan counted as
  a new, short request. With the request's CPU time in its ticket, it was 42 and 207 ms.
- Pacing transfers that had begun on an idle process, and spacing a scan's TLS handshakes by 5 ms, gave 23-32 and 130-235 ms
  (not timed apart). That is 2.8 to 4.2 times the p99 alone. The scans fill the storage machines' only core, and a lookup takes
  several round trips, each behind a step. Not tried: keeping a share of each process idle.
- Smaller scan batches under contention shortened the steps, but took five times the round trips, and the API process went
  from 0.65 to 0.76 cores. Yielding within the holder's read does the same for nothing.
- The price: on one machine an export kept 550-650 MB/s beside 100 lookups a second. On a process that always has another
  key's lookup in progress, all exports and joins together get 6 MB/s.

## Overload

If a rejection costs the share r of an answer, goodput at five times capacity is (1 - 5r) / (1 - r). For 80%, r must be
under 0.048, or about 60 µs. aiohttp alone takes 160 µs. So for a second after any rejection, a protocol in front of aiohttp
matches plain lookups with two regular expressions and writes a prepared response. That took about 75 µs on a busy machine,
over a third of it in system calls. With local reads at 1.1 ms a lookup, the one run at five times the peak kept 55%.

- With reads on storage nodes, a lookup outlasted one time slice, so 400 were half done at a time and an answer took
  630-730 ms (p50). Not preempting short requests, and bounding the backlog by 0.1 s of delay as well as by count, gave 250-270 ms.
- Serving a long backlog in batches should keep the CPU's caches warm. Its gain was within the noise.
- The lookups in progress are limited to 64 plus those that ended in the last half second. A cold store thus gets few, and the
  rest are rejected instead of timing out together.

## Slow clients

An export that falls a second behind gives up its slot and its read-ahead, and sends the rest of its partition from a
temporary file. Sixteen downloaders at 60 KB/s added 183 MiB to the API process, and it stayed there.

- A timeout per 3 MB write aborted every reader below 100 KB/s. Watching the transport's buffer instead still aborted one at
  10 KB/s, since the kernel asks for more only when much of its own buffer is free. `TIOCOUTQ` shows that buffer too.
- aiohttp's `drain` cannot be awaited again after a cancellation, so the wait is a task that outlives its timeout.
