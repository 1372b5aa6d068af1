# Following the head behind a slow provider

A reader accepts a confirmation for 4 s, counted from a log entry *before* its poll. The follower polled, then fetched
`finalized`, headers and logs in series, and only then polled again. So a confirmation reached two whole steps of age.

Figures are the share of `to_block=latest` reads that were refused after the default timeout of 2 s, from
`python -m benchmarks.head_freshness --seconds 30`, on a busy machine. Ranges are three seeds, the rest one.

| Latency, block time | 0.8 s, 2 s | 1 s, 2 s | 1.4-1.5 s, 2 s | 1.9 s, 2 s | 0.8 s, 0.25 s | 1.2 s, 0.25 s |
|---|---|---|---|---|---|---|
| Serial | 1-11% | 93-100% | | | 100% | |
| `finalized` beside the polls; prefetching, but one poll at a time | | 0-6% | 96-100% | | 29-40% | |
| Overlapping polls | | 0 | 0 | 11% | 0 | 1% |
| A log entry before each overlapping poll | | | | 0 | | 3% |

## Design

The follower stays a serial state machine. Each poll fetches its headers and logs into a cache keyed by block hash, and only
then takes the lock, so the step needs no round trip. Nothing changed for readers: every report still names an entry that was
committed before its own poll started, so the 5 s bound needs no new argument.

| Other change | Gain |
|---|---|
| After its own rollback a poll goes on with the same head, and the ancestor search's first round covers the top 8 blocks | At 30 ms of latency and depth 3, head reads wait 44-51 ms instead of 142-152. At 1 s, 0.25 s blocks and a reorg every 10 s, refusals fell from 13-22% to 6-13% on the same seeds; one other run of the new code had 32% |
| Header batches are sent concurrently, also where they hold one call | No batches, 1 s, 0.25 s blocks: 60% to 0 |
| The timeout of head calls follows their own latency | Not measured alone. It followed only range queries, so it stayed at 1.5 s after a fast backfill |
| A catch-up step's time budget excludes its round trips | Not measured alone. Steps shrank to 8 blocks, fewer than a fast chain adds meanwhile |
| A step that is behind covers 4 times the blocks mined during the last, and only the newest waiting poll is handled | At 1.4 s with 1 s more for 20% of the calls and 0.25 s blocks, a 157-block reorg took 44 s and the follower then stayed 125 to 195 blocks behind. Now 20-22 s, and 17 to 37 blocks |
| Polls and finality checks follow a low rate limit | At 4 calls a second, a live chain takes 2.7 of them instead of 3.6 |
| A backfill request that waits for a permit counts as a backlog. Pacing alone flickered, so the head took the backfill's calls | At 4 calls a second the history took 22 s instead of 64, and the head was reached after 74 s instead of 96. Catch-up steps can still outlast the 12 s after which the status says `stalled` |

## Rejected

- **Confirming the stored tip from each poll, without waiting for the new logs.** It keeps `to_block=watermark` fresh, but
  `latest` needs a fresh head that is also indexed.
- **Overlapping polls on every endpoint.** Where a rate limit and not latency holds up the step, they take the calls that it
  is waiting for. For the same reason the latency excludes the wait for a permit, which it did not at first.
- **A longer validity than 4 s.** The last second is for sending the response.

## What we had wrong

A step first took the newest result of the `finalized` tag. After seconds of prefetching, that could belong to a branch that had
replaced the poll's, and a finalized block above the tip has no stored hash to contradict it. Found by review, not by a test.
A live poll now takes only a result from before its start, and none above its head.

One cached header of an abandoned block made a poll request its whole branch again: 230 headers for a catch-up of 95 blocks
with two reorgs. It now starts with the 8 below the broken link.

## Without `blockHash` filters

Header, logs by number, header again is unsound for an empty answer: an A-B-A reorg or a split batch defeats it. So an empty
answer needs a header that rules the logs out, an unfiltered log with the header's hash, or every transaction's receipt.

An endpoint that *ignored* the filter gave wrong answers before: its logs of the latest block were dropped as stray, and the block
counted as empty. A query for an unknown hash, which must fail, now tells such endpoints apart. One was not enough, as a review showed: a
transient error passed for the refusal, and an overlapping poll could reset the finding. It is now repeated at empty answers
until it has failed three times in a row (d6527cd).
