# Memory did not level off at the head

**Found by** `benchmarks/memory.py`, whose [first long run](a-year-at-the-head.md) ended with the storage processes and one index process still rising.

## An hour

`python -m benchmarks.memory --blocks 220000 --events-per-block 3 --block-seconds 0.04 --hour-seconds 30` took 65 minutes with 0.2.1, on three shared cores. Private MiB, by tenths of the run:

| Process | 1st | 3rd | 5th | 8th | 10th | Cause |
|---|---|---|---|---|---|---|
| Index | 225 | 396 | 404 | 405 | 405 | The buffers of its first key run. It was only not finished in the earlier run |
| Storage | 217 | 227 | 228 | 230 | 230 | One step, at its first large write |
| Worker | 250 | 259 | 269 | 269 | 268 | The last 512 responses' excerpts, each with its filter |
| Leader | 224 | 233 | 231 | 233 | 235 | The block tree's links, and the rise below |
| Standby coordinator | 213 | 215 | 216 | 218 | 221 | **Linear** |
| Idle API process | 224 | 226 | 228 | 231 | 234 | **Linear** |
| API process with the reads | 270 | 276 | 283 | 293 | 302 | Linear, with caches that have a budget |

So the two suspects were level, and all followers of the log rose by 40 bytes a block, which the benchmark's tolerance of 8 MiB had hidden.

**Wrong guesses.** The chain's state had 0.7 MB. A trace of a whole deployment in virtual time showed only structures with a bound, and could not show the cause, since it runs on SQLite.

**Cause.** A bare replica beside the real cluster had one allocation that grew with its calls. Each call to etcd is an HTTP/2 stream, and `h2` remembers the last 65,536 closed ones of a connection. That is 11.5 MB, which an idle process fills in hours.
It now remembers 2,048. They only tell a late frame of a reset stream from a protocol error, which costs a new connection.

With that fix and `--blocks 130000`, the standby coordinators and idle API processes grew by at most 0.4 MiB in the second half, and the API process with the reads by 3.6 MiB. One worker still took 4 MiB steps, from 237 to 249 MiB, below the 269 MiB at which a busy one is level.

## A block's cost

Each step of a derived timeline counted its inline pages, and the search for merges visited all pages every 2 s. The count is now kept as an upper bound and repeated only at its limit, and the search starts 256 pages below the lowest new one.
A page is also limited to about 16 MiB of decoded rows. Before, 10,000 call results of 30 KB were one page.

**Tests.** `test_connection_remembers_only_its_last_calls`, `test_search_for_a_merge_visits_only_the_pages_near_new_ones` and `test_pages_of_long_results_are_limited_in_bytes`.
