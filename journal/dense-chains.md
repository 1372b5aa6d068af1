# Following a dense chain

**Problem.** At 311ec84 one chain failed between 30,000 and 60,000 events a second, the leader reached 1.4 GB in a catch-up, and `latest` needed 49 to 68 s after
a 30 s outage at 30,000 a second. The target was 100,000 a second, proven, with a p99 of 1 s in 512 MiB, and 8 s after that outage.

## Roofline

A simulated block of 1,000 events has about 1,300 logs in 700 receipts, which are 1.6 MB of JSON. These are estimates from the kernels' rates, not measurements:

| Step | ms a block |
|---|---|
| Receiving 1.6 MB, and 0.8 MB of `eth_getLogs` on an unknown chain | 0.7 |
| Scanning both | 1.1 |
| The root: about 4,000 Keccak permutations | 1.0 |
| Matching, copying and encoding | 0.5 |

That is a third of a core at 100 blocks a second. The leader uses 0.72 to 0.78, so 2.2 times the roofline. In a profile at 60,000 a second, its event loop was busy for a quarter of the time.

## What changed

| Change | Why | Gain by itself |
|---|---|---|
| The simulator renders receipts and roots in kernels | It took 12 ms for a header and 20 ms for the receipts | 4.6 and 2.3 ms, with equal responses |
| Logs are paired by a kernel (`model/logs/content.py`) | One differing log cost a Python object for every log | Not measured. Equal responses already had a fast path |
| A read is divided into parts of 3,000 transactions, and a batch into 1,000 | A step held its receipts, its response and their copies together, and its query exceeded the result cap | Not measured by itself. The peak fell from over 630 MiB to about 300 with the smaller reads |
| Parsing, roots and encoding above 512 KiB run in three threads | They blocked every other chain of the process | No CPU: 3.8 µs a log before and 3.9 after, one run each under load |
| Receipts count as late by the backlog | A read of half its blocks' time was late, which is normal once reads overlap | Before, the chain fell to `fetched` after 10 s on a loaded machine |
| The follower keeps a dense backlog of up to 4 million events | The workers' admission took 6 s, and they were served 5 million logs for 1.3 million events | From 23 and 35 s to 13 s on a loaded machine, together with the new follower |

## Results

`python -m benchmarks.dense_chain`, on 32 otherwise idle cores of an AMD EPYC, with 30 ms of latency. Every run had exact digests for both chains.

| Run | Median delay | p99 | Leader | Quiet chain's p99 |
|---|---|---|---|---|
| `run`, 100,000 a second, one run | 0.53 s | 0.86 s | 0.72 cores, 291 MiB | 0.72 s |
| `cluster`, one run | 0.55 s | 0.88 s | 0.87 cores in all, 296 MiB | 0.69 s |
| `run` with reads of 100,000 logs and 16 parts, beside four other runs | 0.53 to 0.58 s | 1.00, 0.85 and 0.78 s | 312 to 327 MiB | 0.71 to 0.74 s |

No read was refused. The quiet chain's delay is its poll interval: it had 0.67 to 0.73 s beside 30,000 a second.

## The miss: the outage

With `--events-per-second 30000 --outage-seconds 30`, `latest` returned after 9.1 s in a run by itself. I guessed that the window of reads was the limit, and was wrong.
These ran side by side, three times, and their digests were not recorded:

| Reads in flight | Seconds | Leader's peak, MiB |
|---|---|---|
| **2 of 50,000 logs** | 11.4, 10.8, 10.4 | 302 to 317 |
| 2 of 100,000 | 10.2, 10.3, 10.3 | 383 to 518 |
| The same, with 16 parts | 11.1, 9.9, 9.6 | 438 to 581 |
| 4 of 50,000 | 10.6, 10.4, 9.9 | 337 to 377 |

Each reads about 135 blocks a second, and the leader then uses about 1.2 cores. The limit is not identified. The 16 requests for receipts that may be in flight, each with one such block,
and the simulator's four processes were not varied. With an outage of 900 blocks, 8 s needs about 155 a second.

A catch-up now links its headers to the head before it confirms a block. One run after that took 17.0 s, on 6 cores of a machine with a load average of 52, which says nothing about the target.
In it the first head was reported after 1.6 s, the leader used 0.58 cores, and the simulator's four processes 1.4. A first round of 512 headers had delayed the first commit to 6.8 s in another loaded run, so a round has at most 128.

## The outage, profiled

The same outage on three cores that other work shared, so that only CPU times count. The catch-up read about 1,750 blocks.

| | ms of CPU a block | Blocks a second that this allows |
|---|---|---|
| The leader's event loop | 4.8 | 208 |
| Its three threads for kernels | 3.2 | 930 |
| The simulator's four processes | 16.8 | 238, if its connections are spread evenly |

With a tenth of the events in as many blocks, `latest` returned after 2.9 s, and the first head was reported after 0.8 s. So round trips are not the limit, and 8 s needs about 160 blocks a second.
**Two stages in series are each within a factor of 1.5 of that, and one of them is the benchmark's provider.** The loop receives 2.9 MB for each block, which includes the query for logs outside the root.

Of the samples that held the GIL, 18% were `trace_branch`: each choice walked the whole backlog, and looked every block up among the stored hashes and the fork marks.
Above the tip it now follows only the parents, which takes 0.16 to 0.18 ms for 900 blocks instead of 0.8 to 1.3 (three alternating runs). The rest of the profile is flat.
**The 9.1 s were not measured again**, since no idle machine was free.

## Small blocks

`python -m benchmarks.block_reads`, for blocks of 20 events, one run each on a loaded machine: the logs took 3.1 ms before and 2.4 after, and on a known chain 2.4 and 1.5.
The profile is flat, with about 860 function calls for each request, nearly all in the permits and the transport. Sending the receipts and the query in one batch would
save one request of three, about 0.04 cores for 50 chains, and would tie their failures together, so it was not built.
