# The backfill without a rate limit: where the cores idle

    python benchmarks/backfill.py --mode cluster --profile full --scale 0.04 --cores 0-15 --simulator-cores 16-31 --simulator-nodes 14 --timeline 1

81 million events took 28 s at 452,000 events per CPU-second, with the first commit after 5.1 s. The targets were 10 s, 750,000 and 2 s. **All three are missed.**
The machines were 32-core AMD EPYC virtual machines, a new one for each series. Their speed differs by up to 20%, so a worker's CPU time is compared only
within a series, relative to the simulator's. Runs for diagnosis did not check digests.

## Result

Three alternating runs on one machine, with fresh seeds and exact digests. The later commit, e2460d97, also has other changes, among them those of admission and of the leaders.

| | 311ec84 | e2460d97 |
|---|---|---|
| Wall s | 27.3, 28.9, 30.6 | 20.5, 25.5, 25.1 |
| Thousand events per CPU-second | 370, 412, 413 | 448, 483, 492 |
| First commit, s | 5.1, 5.9, 6.4 | 5.4, 4.0, 3.6 |
| A worker's peak, MiB | 428, 430, 411 | 417, 402, 414, and its memory files |
| CPU s of the workers; of the storage nodes | 151, 139, 136; 28, 25, 24 | 137, 127, 126; 12, 11, 11 |

These runs had no timeline. In those that had one, the disk's standstills of up to 10 s explained the spread of the wall time. The best run for diagnosis took 18.8 s.

## Why the cores idled

`--timeline` prints each role's busy cores. One run each, before any change:

| Variant | Wall s | Steady from | Standstills |
|---|---|---|---|
| As is | 26.1 | 9 s | 3.5 s, after 47 million saved events |
| No slow responses | 27.7 | 8 s | 7 s, after 47 and 63 million |
| Data in `/dev/shm` | 22.9 | 9 s | None |
| That, and no latency | 17.5 | 5 s | None |

- **The ramp** took 9 s: 2.6 s of process start, then admission, three discovery tasks and the first data tasks, one after another.
- **The disk** stands still after about 8 GB. The three copies of a local cluster share it, and are 13.4 GB.
- **In between** 14.5 of the 16 cores are busy. The leader takes half a core and the simulator 7 of its 16, so neither is the limit.
- **The tail** takes 1 to 2 s. With 1% of the responses taking a second, one of the last tasks nearly always meets one.

## Roofline

**Disk.** Twelve threads wrote 14.3 GB in files of 20 MiB, with O_DIRECT and fsync, and without chainfill:

| Offered GB/s | 0.7 | 1.2 | 1.2, preallocated | 1.2, through the page cache | Unlimited |
|---|---|---|---|---|---|
| Seconds | 25.0 | 21.2 | 20.3 | 12.1 | 7.8 |
| First pause, after GB | None | 8.4 | 8.6 | 8.3 | 8.0 |

So the host takes 8 GB at any rate, and the rest at 0.4 to 1.5 GB/s. The remaining 5.4 GB cost 4 to 13 s, of which the first overlap the fetching. Only fewer
bytes would help. Hard links between the nodes, or leaving the third copy for later, would give the benchmark its time and the user fewer copies.

**Cores.** CPU seconds of one sampled run with all 16 cores busy. The limit is that of [worker-interpreter-time.md](worker-interpreter-time.md), for one core with its data in the cache.

| Stage | Limit | Measured | What separates them |
|---|---|---|---|
| Read the socket | 3.6 | 14.6 | The kernel's copy from another core's buffers, at 4.7 GB/s |
| Parse | 7.3 | 19 | Writing cold columns |
| Check and match | 1.6 | 10 | Five passes, since cut to three |
| Merge | 2 | 11 | Reading cold columns |
| Encode, digest, index, hand over | 10.5 | 26 | |
| The interpreter | 0 | About 70 | 3,700 calls a response, at over 1 µs each. No line has 1% |
| Storage nodes | 4 | 12 | One copy, a checksum and the write of each of three copies |
| etcd, coordinators, API, index, start | 0 | 33 | 0.7 cores are spent at any load |

750,000 allow 108 CPU-seconds. The kernels and the other processes alone take 125 on these machines, so no change of the interpreter's share reaches it. With a start
of 4 s, 10 s would need 90.

## Each change by itself

| Change | Before | After | How measured |
|---|---|---|---|
| Objects go to a machine's storage nodes in a memory file | 22.9, 27.7 | 11.8 to 13.7 | Storage nodes' CPU s; two series. A worker's copy into the file takes 2 |
| The fork server imports the etcd client | 0.07 to 0.11 | 0 | CPU s in each of about 30 processes, by profile |
| Accepted calls earn more than 16 tasks; three discovery tasks at once; admission's own changes | 4.3 s | 2.25 s | From the election to 1,200 calls a second, in virtual time. Not separated |
| Those, on the machine | 9 s | 6 to 7 s | Until the steady rate |
| Three discovery tasks under a limit of 25 calls a second | 2.19, 2.12 | 2.13, 2.08 | Time over a floor of 820 calls, in virtual time, two seeds |
| One pass for the forecast's topic classes, one for the hash links | 0.8 ms a response | Not timed | Too small for these machines to resolve |
| The display's imports follow the start requests | 0.1 s | Not timed | From a trace |
| A hedge after five times the mean latency, once 1,000 queries have met no rate limit | | Not resolved | Its one series ran on a host for which the cores waited 130 s a run |

Reading a memory file, in CPU s per GB on a busy machine: `preadv` into the aligned buffer 0.43, writing from its mapping 0.45 at half the disk's speed, copying from
the mapping 0.57. A new file for each object costs the writer 0.93, and a reused one 0.24.

## Dense blocks

Each response repeats its last block, so two blocks of 5,000 events fill a cap of 10,000. Such blocks were read one by one: refusals, a header, a query by hash and all receipts.
The planner did not know. It now counts the repeated block, and considers even divisions by address or topic.

| 5,000 events a block, in virtual time with the simulator | Receipts calls a block | CPU s a million events |
|---|---|---|
| Before | 1.25 | 52 |
| After, 2,000 contracts | 0.1 to 0.3 | 13 to 15 |
| 1,000 events a block | 0 | 7 |

Two wrong guesses. Choosing the undivided plan first picked a scan beside a list, which is two filters too, and then 780 calls went into admitting its shapes. And where one contract
has nearly all logs, eight lists took 23% more calls than one, so the estimate now has the busiest address's share. That case is still read from its receipts,
at about four times the cost of an event: a response with one block shows nothing about a hidden cap.

## Not taken

One run each on one seed. The figure is the workers' CPU time over the simulator's, which was 1.51 as committed and 1.62 in a machine's first run.

| Variant | |
|---|---|
| Tasks of 96 calls, not 48; of 192 | 1.52; 1.49 |
| With 96: one filter a task | 1.54, and 9% more calls |
| With 96: fewer garbage collections | 1.50 |
| With 96: socket reads of 1.5 MiB | 1.50 |

- **All of a response's bookkeeping in one kernel.** Of the 3,700 calls, the forecast has 560, the proof and its buffer 390, the record 345, the socket 356 and planning 260. Each is a
  tenth of the interpreter's share or less, and the proof is where wrong answers are prevented. Only the two passes above were moved.
- **Fetching during admission, with the commit held back.** The probe and each new shape still precede the fetch, now in about ten round trips. The first task starts 2.1 s after the
  command, so 2 s to the first commit also needs a faster start: 0.5 s of imports, 0.7 s for three etcd members and 0.9 s from there to the first task.
- **Data tasks before discovery.** They scan by topic and spool to the disk, which is the scarce resource here. Discovery now ends within a second of its first task.

## A later series, with timelines

Three alternating runs with fresh seeds and exact digests, and one harness and simulator for both commits. **The three targets are still missed**, and the fetch path is that of e2460d97.

| | 311ec84 | 49ddb941 |
|---|---|---|
| Wall s | 27.5, 27.5, 28.7 | 25.8, 24.0, 26.2 |
| Thousand events per CPU-second | 391, 466, 449 | 525, 513, 488 |
| First commit, s | 5.1, 5.0, 6.4 | 4.4, 3.7, 4.8 |
| A worker's peak, MiB | 419, 423, 439 | 431, 424, 432 |

| Phase of 49ddb941 | Seconds | Busy cores of 15 workers |
|---|---|---|
| Start, admission and discovery | 4.5 to 6 | Under 2 until the last 1.5 s |
| Steady, until 45 to 50 million events are saved | About 7.5 | 10 to 13 |
| From the disk's first standstill, at about 8 GB | 10 to 12.5 | About 2 on average |

At the steady rate the last phase would take about 3 s. So the largest share is the one disk under all three copies, which only fewer durable copies would relieve.

**Fetching during admission was not built.** In one trace of every call on a loaded machine, the probe took 0.55 s and the shape tests of discovery 0.65 s, of 3.5 s from the first task to the
first parallel data tasks. One slow `eth_chainId` response took another 1.2 s, since a process's first calls of a kind are hedged only after 2 s. Holding back the commit instead would gain at most
1.2 s of 25, and the range proof would have to work without the probe's known logs. A worker's profile has no function above 10% besides the socket reads, the parser and the encoder.

## One busy pool

With 5,000 events of one contract in each block, every block is read from its receipts. A body gave its share of the receive budget back before a thread had parsed it, several filters
fetched the same receipts twice, and the threads' malloc arena was never trimmed. A worker's peak in MiB, one run each on a loaded machine, whose CPU times are too noisy to compare:

| | Before | The budget, and one read | And one arena |
|---|---|---|---|
| 3 million events, one worker | 615 | 508 | 476 |
| 10 million events, two workers | 680 | | 615 |

**The limit of 512 is still missed** in the longer run. The parsed logs of whole blocks belong to no budget, which is the likely cause but was not measured.
