# Fewer calls at the head

## Problem

The follower polled every 0.3 s and asked for each block's logs by hash. `python -m benchmarks.head_cost`, with 30 ms of
latency on a busy machine. "Before" is one run each, and the two versions did not alternate:

| | Before | After |
|---|---|---|
| 12 s blocks, calls a second | 4.03 | 0.73 to 0.82 |
| 2 s blocks | 4.83 | 2.33 |
| 200 ms blocks: all calls, `eth_getLogs` | 11.5 to 11.9, 5.07 | 7.5 to 7.6, 1.82 to 1.85 |
| Empty store through 6,000 unfinalized blocks, `eth_getLogs` | 6,219 | 60 to 71 |
| 100 blocks a second of 1,000 events, `latest` reads refused | 58 of 58 | 0 of 197 |
| Delay of a block at 200 ms: median, p99 | 0.22 s, 0.41 s | 0.45 s, 0.74 s |

## Polls

A fixed 0.6 s, the longest interval that keeps a block within 1 s, gives 2.0 calls a second. The rest of the gain on 12 s blocks
comes from polling only every 2.9 s until a block is due. Timestamps would give the block time at once, but say nothing about an
endpoint's jitter, so the prediction uses observed arrivals. A poll that confirms nothing is repeated after 0.3 s, since one lagging
backend would otherwise let the head go stale.

## Logs

A range query with a quiet filter returns `[]`, which proves nothing, and a busy chain's blooms match most filters. A second query
for evidence would double the calls. So a short range is read without a filter. A long one is asked for twice, the second time
with a rare log of its last blocks added to the filter. During a catch-up, logs wait until up to 2,048 headers are there.

| Step | Effect by itself |
|---|---|
| Ranges, with the backfill's suspicion of any count within 25% of the largest | 3.4 `eth_getLogs` a second with a quiet filter. The dense chain fell 14 s behind |
| The head learns its own largest count, and uses that margin only after a cut response | 2.0 a second. The dense chain keeps up on a quarter of a core |
| The confirming query may end with a few logs after a gap, as its sentinel makes it | 827 calls for the window became 66 |

## What went wrong

Each of these lost events in the fault campaign or against a mock node:

- The unfiltered range is a shape that the backfill's audit never sees. A node that dropped 30% of the logs only there went
  unnoticed. That shape is now compared with a filtered query before its first use, and every 256 uses.
- An all-zero bloom ruled logs out once the endpoint had sent real ones. An endpoint that then sent only zeros, and sometimes `[]`, lost
  a block. Such a block now needs its receipts, so a fast chain whose blocks have transactions but no logs saves little.
- With ranges, an endpoint is rarely asked for receipts. A `null` for a block that was not indexed yet then looked like a missing method.

Checking the chain id and the tip's header in series added two round trips to a reorg. With 1 s of latency and a reorg every 15 s,
17% of the reads were refused. Sent together with the search for the ancestor, it is 0 to 1%.

## A hidden cap that cuts one block

A cap was noticed only when its count recurred, so one cut block stayed incomplete. The header's bloom can't show that: a filtered response never
rebuilds it, and the cut logs usually repeat the address and topics of the kept ones. Only a response with more logs rules a cap out.

So a response of 16 logs or more is compared with a wider range. That raised `eth_getLogs` from 0.08 to 0.12 a second on 12 s blocks, and from 0.5 to
about 0.73 on 2 s blocks. On a fast chain it would double them, so there it has a credit of 8 checks and earns 1 in 32 responses; the head audit's range
query finds a cap in the others, and their blocks are repaired.
