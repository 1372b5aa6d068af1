# The interpreter's share of a worker

[worker-data-path.md](worker-data-path.md) left `run` at 628,000 events per CPU-second, against a target of 900,000.

## Roofline

One core of an AMD EPYC virtual machine (Zen 5, 1 MiB of L2), with Python 3.11 built without profile-guided optimization. An event is 680
bytes of JSON, 350 bytes of columns and 55 stored bytes, and a response has about 7,700. A core reads memory at 21 GB/s and copies at 16 GB/s.

| ns per event | Limit | Why | In a worker, 5b94960 |
|---|---|---|---|
| Read the socket | 45 | One copy of the text | 110 |
| Parse | 90 | The scanner on text in the cache | 200 |
| Check and match | 20 | Two reads of a cache line of topics, and two hash lookups | 140 |
| Merge the filters | 25 | One copy of the columns | 200 |
| Encode, digest and index | 130 | The kernels on columns in the cache | 320 |
| First use of memory | 0 | | 100 |
| Plan, prove, request, report | 0 | Not bound by hardware | 460 |
| Sum | 310 | | 1,530 |

The other processes take 5 to 6 CPU-seconds of a run of 40 million events, or 140 ns an event. So the target leaves a worker 970.

By library, `perf` gives the interpreter 31%, Numba kernels 30%, Linux 18%, libc 9% and NumPy 7%.

**Wrong guess: that the interpreter is slow because each response evicts it from the cache.** With a result cap of 1,000 a response moves a
tenth of the bytes, and still costs 3.5 ms outside the kernels. It is the number of Python and NumPy calls that has to fall.

## Each change by itself

Worker CPU seconds for 40 million events on 8 cores of an idle machine, three runs each. Each row is from another machine of one type, and
includes whatever else had changed by then. Equal runs differ by up to 10%. These runs did not check digests, except the last.

| Commit | Adds | Worker CPU s | Thousand events per CPU-second |
|---|---|---|---|
| 182fc0e | | 78.4, 72.6, 67.6 | 474, 518, 554 |
| 0a1dd35 | Descriptors; alternating with the row above, against which ff1d115 had gained 1.14 times | 56.9, 55.7, 54.3 | 641, 655, 672 |
| b813a62 | The lazy merge; a forecast that needs 3 filters a task, not 8 | 49.4, 45.7, 46.2 | 735, 797, 788 |
| 4495ea6 | Topic links; cheaper statistics | 46.6, 46.9, 44.7 | 776, 775, 810 |

Single changes, in ns per event, from `SIGPROF` profiles on a machine with a load of 10 to 55:

| Change | Before | After |
|---|---|---|
| A batch is a range of rows in one allocation, with arrays made on first use: slicing | 33 | 8 |
| Matching in one kernel, and a lower load factor for small address tables | 54 | 27 |
| The check of discovery runs once a record, not once a range | 33 | 17 |
| The footer entry in the encoder's kernel, a reused output buffer, distinct values without a branch | 217 | 179 |
| Counts and the digest in kernels | 38 | 17 |
| The scanner builds its columns from addresses: the interpreter's part of a chunk was not resolved | 235 | 220 |
| The lazy merge: each row group is gathered into a cached buffer and encoded from there | 160 | 75 |
| Topic links: three passes read 4 bytes a row in place of a cache line | 80 | 74 |
| The forecast's samples in `array`, not lists | 27 | 13 |

A segment of 144,840 rows and its content digest were byte for byte those of the earlier code.

**Wrong guess: that the passes over the topics were bound by memory.** Topic links were expected to save 50 ns. A microbenchmark that repeats one
batch had made those kernels look five times faster than they are, since the branch predictor learns 8,000 rows.

## Not taken

At b813a62, on the same three seeds, in random order:

| Variant | Worker CPU s | Peak MiB | Calls |
|---|---|---|---|
| As committed | 49.4, 45.7, 46.2 | 380-391 | 5,300-5,380 |
| One filter a task, so no merge | 48.4, 48.4, 50.4 | 295-308 | 6,090-6,610 |
| Reads of 256 KiB, not 512 | 57.6, 49.0, 47.5 | 368-399 | 5,330-5,430 |
| Messages to the leader every 150 ms, not 30, and fewer young collections | 52.4, 51.4, 56.7 | 385-389 | 5,340-5,460 |
| At most 6 tasks and 40 MiB of open segments | 50.1, 48.8, 50.4 | 320-328 | 5,480-5,770 |
| At least 8 tasks, and growth up to 90% of a core | 51.4, 52.2, 47.5 | 391-397 | 5,640-5,830 |

LLVM vectorizes loops over integer addresses with gathers and scatters. Deriving each pointer from a constant one removes them, and took the
topic filter from 8 to 5 ns a row, but a merge from 38-45 to 48-58. Without any loop vectorization the differences were within the noise.

## What remains

Alternating with 182fc0e, commit 26a4eea gained 1.24 times (822 against 665 thousand), and 1.25 times where the simulator shared its cores. That is
no more than the 1.26 of 0a1dd35, although the later commits are faster in every series of their own: 182fc0e ranges from 474 to 691. So the rows above
do not add up across machines. Over TLS with gzip it gained 1.17 times, and nothing with shared cores, for a reason that was not found.

A worker takes about 1,150 ns an event, and the target needs 970. Reading the socket takes 110, the scanner 165 (110 with its columns in the
cache), the encoder's kernel 130 and the other kernels about 220. The rest is still the interpreter, in about 3,000 calls a response, of which no
function has 2%. Over TLS with gzip, ISA-L adds 650 ns and OpenSSL 130, socket reads included.

## Ramp-up

The slow start's pacing counted as a rate limit, so a provider without one got one more task every 0.1 s at most. Now every 15 calls earn a task,
up to 16, once 100 were accepted without a limit. Wall seconds on three seeds, alternating:

| | Before | After |
|---|---|---|
| 40 million events, 30 ms of latency | 16.7, 13.5, 16.7 | 15.7, 14.8, 15.1 |
| 20 million, no latency | 7.2, 7.1, 7.1 | 6.0, 6.8, 6.8 |
| 9 million, bursty | 5.3, 5.3, 5.2 | 4.4, 4.7, 5.1 |
| Calls under a limit of 120 a second | 3,640, 3,519, 3,521 | 3,573, 3,447, 3,524 |
