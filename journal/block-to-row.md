# Where a block's time to its PostgreSQL rows goes

**Problem.** `python -m benchmarks.block_to_row` has a median of 327 to 341 ms, and the target is about 280: the network's minimum of 250 ms and 30.

**Profile.** Temporary timestamps in each process, as medians of 85 blocks in one run on a shared machine. The announcement takes 75 ms and the simulator's delay before this table starts.

| Step | ms | ms since the announcement |
|---|---|---|
| The read starts | 1 | 1 |
| A round trip, and 117 kB of receipts and `eth_getLogs` at 3 MB/s | 196 | 197 |
| Matching, encoding and saving a segment | 8 | 205 |
| The commit | 4 | 209 |
| The sink has the change | 4 | 213 |
| Its export, `COPY` and commit | 31 | 244 |

**The target is missed, and nothing was changed.** The logs are verified about 280 ms after the block already. No step after that waits for a timer.

| Option | Result |
|---|---|
| No `eth_getLogs` on known chains | 16 ms and 50 kB less, measured with chain id 8453. Removed, since it served a block without its first system log |
| Request the export while the sink opens its transaction | Not built. It would overlap four statements, an estimated 2 ms |
| Send the rows with the change | Not built. It saves one local request, and needs a second format for rows |
