# Receiving responses, and gzip

## Receiving the whole body first

CPU ns per log for a 10,000-log response of 7.2 MB over loopback, without parsing. The machine was shared and busy (load 20 to 30
on 32 cores), so compare the rows with each other. Each is the range of three or four runs.

| Method | ns per log | Page faults per response |
|---|---|---|
| A blocking `recv_into` on one buffer: the limit (single runs) | 166-191 | |
| aiohttp, chunks discarded | 250-350 | |
| aiohttp, each chunk written straight into a buffer | 300-380 | |
| aiohttp, chunks kept, then copied into one reused buffer, default glibc malloc | 1,040-1,260 | 1,900 |
| The same with `mallopt` raising the mmap and trim thresholds | 400-425 | 0 |
| The same without joining chunks, and with fewer socket pauses (commit ff515e6) | 370-385 | 0 |
| gzip (ratio 7.6) through isal into the reused buffer | 800-980 | 0 |

## Parsing as the body arrives

In a worker, the join, aiohttp's copy into cold memory, the scan of cold text and the copy of its output took 21% of the
profile. A body is seven times the size of the L2 cache, so each pass read it from memory again.

The scanner did not have to become a state machine. A scan of an incomplete body fails, but notes where its last valid log
began. The parser cuts the logs before that out of the text, which leaves the few bytes of the envelope and one log, and scans
from the start again when more has arrived. The rows go straight into the columns that the batch keeps.

Worker CPU ns per event, two runs each of 8 million events, at a load of 40 to 77:

| Option | ns per event |
|---|---|
| The whole body first | 2,426, 2,548 |
| A coroutine feeds the parser, and aiohttp buffers 512 KiB | 2,651, 2,386 |
| The same with 200 KiB, which pauses the socket after each read | 2,533, 2,280 |
| **A protocol around aiohttp's feeds the parser inside the socket's callback** | **2,251, 2,181** |

Wrong guess: that an incremental parser alone would do. A coroutine wakes only after the loop has read from every ready
socket. On an idle machine, with 40 million events and alternating runs on the same three seeds, the workers' CPU time fell from
73.6, 79.5 and 77.4 s (ff515e6) to 65.4, 65.8 and 65.1 s (420a3c5), or by 15%.

Three copies within the cache remained: uvloop's, aiohttp's and the join with the previous chunk's end. A client on llhttp (`httptools`) has
since replaced aiohttp: all sockets of a process are read into one buffer, with room in front for what the last scan has left, and the scanner
reads it there. Chunked or compressed bodies take one more copy. [worker-data-path.md](worker-data-path.md) has the gain.

A body reserves the expected size of its columns before it is read, so those that are admitted can finish, and TCP holds back the
others. Beyond the budget, one body per URL goes on: with one for the whole process, a slow endpoint blocked the rest.
A request that hangs before its body holds nothing.

## gzip

gzip costs the worker 420 to 670 ns per log and the simulator 900 to 1,100, and saves 630 of 750 bytes.

The first rule (ff515e6) stayed plain if any response had arrived at 100 MB/s. It was reasoned, not measured, and one response
alone on a 1 Gbit/s link exceeds that. A link's speed is also the wrong question, since the workers share it.

Now a worker measures how long it sits *idle*, neither running nor waiting for a core, during the first 512 KiB of a plain body.
If that is longer than the bytes take at 500 MB/s, plain requests become rarer, down to 1 in 256; if shorter, more frequent. Only
the start of a body counts, because a provider that is short of CPU pauses later in it, and gzip would slow that one further.

Wall seconds of a backfill of the `full` profile without its latency tail, start-up included, three alternating runs. A `tc htb`
class on the simulator's port, in a network namespace, made the link. Digests were not checked.

| Link | Workers, million events | Always plain | Always gzip | Default |
|---|---|---|---|---|
| 100 Mbit/s (busy machine) | 2, 0.4 | 28.5-29.3 | **7.3-7.9** | 8.2-8.9 |
| 1 Gbit/s (busy machine) | 2, 3 | 21.5-22.6 | **7.7-12.8** | 10.9-11.6 |
| 10 Gbit/s | 8, 15 | 12.0-12.8 | **8.4-9.4** | 9.0-9.3 |
| Loopback | 8, 15 | **7.1-7.4** | 8.3-9.2 | 7.2-7.7 |
| Loopback, 2 simulator processes and not 12 | 8, 15 | **6.9-8.6** | 13.2-15.0 | 7.5-7.8 |

At 100 Mbit/s the default loses about a second to its first plain samples. At 1 and 10 Gbit/s it settles on a mix, since plain
bytes cost nothing while the worker has other work.
