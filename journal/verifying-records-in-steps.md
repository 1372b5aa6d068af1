# Verifying the hashes of records in steps

**Problem.** The leader checks the block hashes of a worker's record against headers before it commits it. Under a rate limit those headers took 0.06 to 0.17 of the floor's time.
Each task had its own batch with its own anchor, a step came every 250 calls, and each filter sent a new highest block with every record.

## Changes

| Change | Why it is safe |
|---|---|
| All records of a step share one batch and one anchor | The verdicts are still per task |
| A step comes after 1,000 calls or 20 s, not 250 calls. The first ones come sooner, and all come at once while the rate is not used up | Nothing is served before its step |
| A filter that runs ahead names the same block until the records have passed it | The leader remembers verified hashes for their branch epoch |
| Filters that share a block at or above the record's end share a header | A verified block verifies all lower ones of its response. A shared block below the end still counts for nothing |

Headers of the check, divided by the floor, on scaled-down rows of `benchmarks/provider_floor.py` in virtual time (50 calls a second, floors of 2,500 to 3,400 calls, one seed). The changes were not measured separately.

| Row | Before | After |
|---|---|---|
| `results-1000` | 0.061 | 0.023 |
| `children-180000` | 0.169 | 0.050 |
| `blocks-2000` | 0.100 | 0.091 |
| `blocks-10-quiet` | 0.128 | 0.126 |

## Wrong guess: the cost is per record

Under a range cap it is per *isolated log*. Where a range has one log and the next range none, no other response contains that block's hash. The `blocks-2000` run had 213 such runs of responses in its
nearly empty epochs, which is 0.065 of the floor. A header for each is a lower bound:

- Honest: a node whose block n has one matching log, with none within the range cap around it.
- Faulty: a URL that sends the queries for that range to a backend on a fork, or on another network, which has a log in its block n.

All other responses are equal, so only a call about block n tells them apart. Three cheaper designs were rejected without being built:

| Option | Why not |
|---|---|
| One header for each step, whatever the runs | A response of another network would be served until the recheck. `test_backfill_saves_nothing_of_a_network_that_is_served_between_two_checks` has that case |
| Send the gap's second query in one batch with an anchor | A URL that reroutes only `eth_getLogs` passes, and so does a gateway that splits the batch |
| Accept a hash that the gap's second query repeats | A stopped backend can answer both. [That exemption](bug-unverified-responses-of-another-branch.md) has saved abandoned events before |

Other contracts' logs link the responses, so the cost needs a chain that is nearly empty, not only quiet sources.
