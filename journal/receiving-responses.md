# Receiving responses, and gzip

CPU ns per log for a 10,000-log response of 7.2 MB over loopback, without parsing. The machine was shared and busy (load 20 to 30
on 32 cores), so compare the rows with each other. Each is the range of three or four runs.

| Method | ns per log | Page faults per response |
|---|---|---|
| A blocking `recv_into` on one buffer: the limit (single runs) | 166-191 | |
| aiohttp, chunks discarded | 250-350 | |
| aiohttp, each chunk written straight into a buffer | 300-380 | |
| aiohttp, chunks kept, then copied into one reused buffer, default glibc malloc | 1,040-1,260 | 1,900 |
| The same with `mallopt` raising the mmap and trim thresholds (chosen) | 400-425 | 0 |
| The same without joining chunks, and with fewer socket pauses (see worker-cpu.md) | 370-385 | 0 |
| gzip (ratio 7.6) through isal into the reused buffer | 800-980 | 0 |

The target of 250 is missed: aiohttp alone costs that much here. Writing straight into a buffer would save about 80 ns, but needs a
buffer per response in flight, 220 MB for 32 tasks. Kept chunks cost only what has arrived, and can be charged to a byte budget.
When the budget is spent, one response at a time may finish, so there is no deadlock, and TCP holds back the others. A request
that hangs before its body holds nothing. An HTTP client of our own on `recv_into` could approach the limit; it was not built.

## gzip

gzip adds about 450 ns per log and saves 630 bytes. At 100 MB/s those bytes take 6 µs, so gzip wins on any slow link, and loses
only where CPU is the limit. The first four large responses of an endpoint are requested plain. If one arrives at 100 MB/s or more
the endpoint stays plain; otherwise it gets gzip, with a plain sample every 256 requests. The best sample decides, since a busy
event loop can only make a link look slower. The threshold is reasoned from these figures, and was not measured on a slow link.
