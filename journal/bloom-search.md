# Finding pruned contracts on a sparse chain

**Problem.** A node keeps the logs of some contracts and prunes the others. If few blocks have logs, the two share no block,
so only the bloom of a block without served logs shows the loss. Eight campaign seeds gave wrong digests that way.

| Option | Result |
|---|---|
| Eight headers in the oldest window | Missed 3 of 28 sparse chains, in all 8 audits of each |
| A fixed number of blooms in each stratum | Not built: every sparse chain would pay, even one with a single contract |
| Headers only in strata that lack the contracts of other samples, counted from those contracts' spacing | No miss on 17 chains, but most honest sparse ones paid 490 to 1,020 calls |
| The same, ending after 24 compared blooms, with a third as many in each later stratum (chosen) | No miss in 224 audits of the 28 chains. Honest: 22 to 1,165 calls, median 280 |
| `eth_getCode` to tell a late deployment from pruning | Not built for the strata: a factory's children are too many. It is used for a prefix without any log |

The chains had 10,000 events in 60,000 blocks, with 50% to 99% of the contracts pruned. The two costs above 1,000 were on a node that refuses
batches with an unknown text, and include the refused calls. On three more chains of that node the measurement did not finish; the one examined was waiting in the limit search.
Chains with logs in most blocks, or with the same contracts throughout, stay within 50 calls. The eight seeds are now right or stall with the reason.

## Found on the way

- A log index that stops growing leaves a suffix without logs. It is searched like a stratum.
- At a gap in all logs, the audit read the last block with any bloom. That block usually had only unrelated logs, so the filter lacked nothing there.
  A bloom that matches the filter now comes first.
- A prefix shorter than four spacings was believed without headers. Up to 512 blocks are now read: three pruned logs were found in 8 of 8 runs, and in 4 before.
