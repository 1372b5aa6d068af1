# The recheck's data path

**Problem.** Without a rate limit, the default level took 1.8 times the CPU time of one read. The guess was that reading the stored segments back costs most of that, and that digests
from the time of writing should replace it.

    python benchmarks/backfill.py --mode cluster --profile full --scale 0.015 --cores 10-15 --simulator-cores 16-19 --simulator-nodes 4 --timeline 1

The machine was a 32-core Intel Xeon virtual machine with a load of 20 to 80 from other work. Equal runs differ by up to 25% in CPU time, so a worker's is also given relative to the simulator's.

## Where the time went

Shares of three workers' py-spy samples, one run each of 30 million events. A worker took 2,000 to 2,400 ns an event, and the other processes 900 to 1,200.

| Stage of the recheck | Before | After | Limit, ns a row |
|---|---|---|---|
| Read the segment | 5.2% | 0.5 to 1.0% | 10: one copy and a checksum of 57 bytes |
| Decode | 3.8% | 4.5% | 75 to 87: the kernel alone |
| Hash the stored rows | 3.2% | 1.8% | 32: the kernel alone |
| Divide them among the filters, list blocks and timestamps | 5.3% | 3.2% | 20 to 28 |
| **Stored rows in all** | 17.5% | About 10% | About 150, or 7% |
| Select and hash a response's rows | 8.0% | 5.0% | About 80 |
| Compare, and review the plan | 3.0% | 3.1% | |

Receiving and parsing the second response cost as much as for the first, about 13% each. With 180,000 children on 47 machines, matching the stored rows against each address list
took 29% of a worker in the recheck, and the router now takes under 2% of a whole run.

Half of the workers' cores also idled during the recheck. That was the planner's: it leased only the gap-free prefix, and one task for each worker.

## Options for the stored side

| Option | Cost | Result |
|---|---|---|
| **Read back only the task's row groups, as a stream** | About 220 ns a row as measured in a worker. No format changes | Chosen |
| A hash for each row, in the segment | 11 bytes a row with its address and topic, 19% more on each of three disks | The disk is the limit of a local cluster |
| A digest for each block and source, in the segment | Estimated: 60 ns a row, and 2 bytes a row here, or 14 on a sparse chain | Not built, see below |
| Hashes in the writer's memory | 20 bytes a row until the recheck, which must run on that worker | A task spans several writers' records, and a restart loses them |

**Digests were not built.** They would save an estimated 150 ns of about 3,100 an event, or 5%, and a download about 40 more. That figure is from three storage nodes and a reader in one process,
over TLS on loopback: 120 to 138 ns a row with decoding, of which decoding is 80 to 90. The segment has 57 bytes an event, where the two responses have 1,360.

They also fit only plans that divide no source's address list. The cursor needs each filter's exact count in each block, to fill its responses and to anchor its queries, and a source with 60,000 children
has eleven lists. So the read-back would have had to stay for them, and for every difference. And only the read-back compares the provider with the bytes that queries will serve.

## Each change

| Change | Gain |
|---|---|
| Spans of 3 MiB, read with O_DIRECT in a thread, one ahead of the decoder. A download no longer fills the disk cache, and the event loop no longer waits for the disk | The first row of the table |
| One lookup finds a row's address list (`FilterRouter`) | 18 to 25 ns a row for one list, and the lookup does not grow with their number |
| A response's rows are hashed in place, not copied for each partition | 3.9% to 1.9% |
| The hash has independent products, not a chain of them | 5.1% to 3.7%, both sides together |
| Distinct blocks from sorted runs, not `np.unique` | 2.1% to 0.3% |
| Hashes stay in partition order on both sides, so neither is sorted | 1.9% to 0.4% |

Together, on 850cc974 with only these changes, in three alternating pairs with fresh seeds and exact digests:

| | Before | After |
|---|---|---|
| Workers' CPU s | 75.6, 64.0, 68.6 | 69.7, 62.9, 60.8 |
| The same over the simulator's | 1.62, 1.57, 1.58 | 1.50, 1.44, 1.47 |
| All processes' CPU s | 110.3, 95.8, 101.7 | 105.5, 95.9, 93.6 |
| Wall s | 30.2, 30.4, 29.8 | 29.1, 27.0, 28.2 |
| A worker's peak, MiB | 434, 429, 440 | 436, 393, 410 |

So a worker gains 8%, where the profile's shares promise about 10%.

With the planner's and the other changes of that time, `--mode run` took 18.8 and 19.4 s against 24.5 and 27.1, and 77 and 81 CPU seconds against 80 and 92. The profile `demo`, with 5.5 million events,
took 7.2, 7.4 and 6.3 s against 7.7 each time.

**The targets of 22 s and 240 CPU seconds for 81 million events are missed.** On a quiet AMD machine with 15 workers, 62ad4d79 took 28 to 39 s and 310 to 326 CPU seconds, against 37 to 45 s and 323 to 388 for 0.2.0.
The workers' 244 to 255 CPU seconds were unchanged there. No profile was taken on that machine, so the cause is unknown. Six workers on the Intel machine took 186 for the same events.

## The hash

The earlier hash had no key, and each of its steps could be inverted, so whoever chose the last word of a log's data could give it any hash. Hashes never leave their process, so the new one has a random key:
it adds the folded 128-bit products of pairs of words, each word combined with its own word of the key. That is the shape of NH and of XXH3. No bound on its collisions has been proven.

## What failed

- The first stream reused one decoder, which skips all later spans once it has finished one. The rows were then missing, and each block was settled by its receipts: slow, but exact.
- Batches of 2,048 rows, which stay in the second-level cache, were slower than batches of 16,384: 164 against 126 ns a row for decoding, routing and hashing. A batch now has 8,192.

## What remains

No function of a worker has over 3%, except the socket reads (12%), the parser's kernel (15%), the encoder's (8%) and the two above. The first use of a worker's heap takes 5% on this machine, or 0.7 s for each worker.
The API, the coordinators and etcd take 0.7 cores at any load, so they shrink only with the wall time. The index processes take about 190 ns an event, and the storage nodes 125.

**A block above the result cap is rechecked alone**, after three refusals, and a task sends one request at a time until a response has measured its filter. With 12,000 logs in every block and 200 ms
of latency, the watermark advanced by one block in about 2 s, where the fetch saved 14 blocks a second. That was not changed.
