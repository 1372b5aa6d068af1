# Learning limits without reading the error

## The problem

The class of an error came from its text. An unrecognized text was handled by inference, but a wrong class stalled for good:
a range that timed out "on the free tier" was a rate limit, and so was BSC's refusal of `eth_getLogs` in a batch. A limit on topics
had no class at all. Three separate inferences existed: for unknown texts, for HTTP 500 on long address lists, and for batches.

## Options

| Option | Result |
|---|---|
| More patterns | Added, since a right first guess saves about 30 calls. They can never be complete |
| Each caller shrinks its own request after some failures | Five callers, and none can tell an outage from a limit: the first success after an outage credits the smaller shape |
| Split a filter inside the request layer, and merge the responses | Not built. One part may be cut by a hidden cap while another is not, and the merged response would seem to prove the range |
| **One experiment below all callers** | Taken. Callers only obey the limits in their permits |

After 2 to 8 sequential failures the probe sends the smallest request. If that fails, it is an outage, and the probe has cost one call.
Otherwise it minimizes batch size, range, addresses and topics in turn, and bisects the one that helps. It tests filters with values
that match no log, so a dense block is never taken for an address limit. Then a coin decides whether each further call has the accepted
or the refused size. Eight successes of the one with none of the other confirm the limit. Alternating them would not do: a token
bucket that admits every other call passes that. The refused size is tried again after 1, 2, 4 and up to 150 s.

500 searches each against a model, from 30 calls a batch, 50,000 blocks, 5,600 addresses and 25 topics:

| Limit | Requests, median and most |
|---|---|
| No batches | 20, 41 |
| 200 blocks | 29, 50 |
| 1,000 addresses | 27, 48 |
| 20 topics | 24, 45 |

Three periodic patterns of failure gave a false limit in 17 to 27 of 5,000 searches.

## What failed

- A confirmation that was refuted restarted the bisection with the same strictness. The error probabilities added up to 5.6%. Each
  further confirmation now needs two more successes.
- One block with too many logs looks like a range cap at the distance to it. The first version noticed, gave up and searched again at
  each failure: 420 calls for 2,000 blocks. Now it finds the block, which is read from receipts.
- A trial batch of the original calls blamed the batch size when one of the other calls was the cause. It now holds copies of one call.
- Retries during a search used the rate that it needed, and their "rate limit" errors lowered that rate. They now wait for it.
