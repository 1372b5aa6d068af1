# The worker's data path, second pass

The targets were 900,000 events per CPU-second under `run`, and 1.5 times release 0.1.0 over TLS with gzip. **Both are missed.** The other
processes take 5 CPU-seconds of a run of 40 million events, so the first leaves a worker 980 ns an event.

[worker-interpreter-time.md](worker-interpreter-time.md) has the next pass.

## Result

Commit ff1d115, which also has the audit, direct writes and the new planner, alternating with 182fc0e on an idle 32-core AMD EPYC virtual
machine. Three runs each of 40 million events, with fresh seeds and exact digests:

    python benchmarks/backfill.py --mode run --profile full --scale 0.02 --cores 0-7 --simulator-cores 8-23 --simulator-nodes 12 [--tls]

| | 182fc0e | ff1d115 |
|---|---|---|
| Thousand events per CPU-second | 492, 555, 551 | 628, 608, 708 |
| With `--tls` | 397, 380, 411 | 409, 448, 463 |
| First commit, s; six runs | 1.84-2.25 | 2.77-5.84, median 3.07 |
| A worker's peak, MiB | 363-397 | 376-423 |

The medians gain 1.14 and 1.13 times. In an earlier series on another such machine, 182fc0e gave 532, 682 and 682, and 27ca299, which lacks the
forecast kernels, gave 594, 640 and 656. So one commit varies between series by as much as that gain.

## Roofline

CPU ns per event. "Alone" is the best of 12 passes over 200,000 logs of the `full` profile. "In the worker" is a share of 1,180 ns, sampled with
`SIGPROF` in four workers.

| Stage | Alone | In the worker | Limit |
|---|---|---|---|
| Read the socket | | 97 | One copy of 680 bytes |
| Parse | 85-97 | 134 | Writing 330 bytes of cold columns |
| Check and match | | 90 | Four passes over cold columns |
| Merge the filters | 44 | 130 | A copy, and another of the rows that wait |
| Encode, digest, index | 127, without the digest | 225 | Branch mispredictions; cold input |
| Everything else | | 500 | 3,800 Python calls a response, at 1 µs each with cold caches |
| Inflate, if gzip | 509 | about 600 | See below |

So the kernels are within a factor of 1.5 to 3 of their speed alone, and the largest part is the interpreter, in which no function has 1.5%.

| Inflating 98 bytes a log, ns | ISA-L | zlib-ng | libdeflate |
|---|---|---|---|
| Compressed by ISA-L, level 1 | 509 | 670 | 547 |
| By zlib, level 6 | 633 | 720 | 584 |

No library is clearly faster than the one in use. A ratio of 1.5 would therefore need everything else to halve.

## Each change by itself

The machine had a load of 30 to 190, and variants that ran at the same time on one seed differed by up to 4% for no reason. Totals cannot
resolve less than that, so the small changes are given as shares of a profile.

| Change | Before | After | Taken |
|---|---|---|---|
| llhttp and one receive buffer, not aiohttp; CPU s of 12 million events, one pair | 20.6 | 20.0 | Yes |
| The same over TLS with gzip in 16 KiB chunks | 30.6 | 28.8 | Yes |
| The density forecast in kernels, with equal results; share | 8.4% | 3.3% | Yes |
| Topic counts by sorting, and address keys only on demand; share | 1.9% | 1.4% | Yes |
| Column capacity checked only after an overflow, and cheaper slices; CPU s | 9.4, 10.9, 10.8 | 9.8, 10.6, 10.8 | Yes, though the gain is not measurable |
| Prefetching the columns, where the text was; against no prefetch | 9.7, 10.9, 11.6 | 9.5, 11.4, 10.7 | Yes, likewise |
| Inflating without growing buffers; copying a run of rows without a gather | | Not timed alone | Yes |
| Reads of 192 KiB, not 512 | 8.4, 7.9 | 9.0, 8.4 | No |
| Reads of 2 MiB | 8.4, 7.9 | 8.4, 7.8 | No: 20 to 57 MiB more |
| Finished responses wait for a common 80 ms tick, to share cache misses | 8.4, 7.9 | 8.3, 8.0 | No |
| A task's status after one range in five | 8.4, 7.9 | 8.4, 7.9 | No |
| No automatic garbage collection | 8.4, 7.9 | 8.2, 7.8 | No |
| One filter, so no merge | 8.4, 7.9 | 8.3, 7.6 | No: 10 to 14% more calls |
| Waiting rows are copied once 7/8 are merged, not 1/3 | 9.8, 10.6, 10.8 | 9.5, 11.4, 10.7 | No: 50 to 66 MiB more |

Wrong guess: that the copies were the cost. They stayed in the cache, and a prototype that is 500 ns faster owes much of that to having no
planner. What remains to try is a merge that feeds the encoder one row group at a time, and fewer layers per response.
