# Derived data took the whole rate limit, or ignored it

**Found by** the promise checker, and an independent tester (a model).

## The recheck never started

With 30 calls a second, 4 blocks a second and 40 events in each, the head took 12 calls and the new blocks' calls and transactions all the rest. In 280 s of virtual time the background recheck made no call,
and both frontiers stayed null, with no reason. The history of derived data also came before the background recheck, however long it was.

| Option | Why not |
|---|---|
| Lower the priority of new blocks once they are behind | On a node with little state, that turns a minute's overload into a permanent gap |
| Pause them for some seconds | Each table has its own steps of up to 15 s, and takes the rate that another leaves |
| **Chosen:** after 7 grants in a row, the chain's other work takes the next | Costs new blocks at most an eighth of the grants, and only while something else waits |

The history now queues behind the verification. In the same run the recheck is done within a minute, and the frontiers move. They still crawl, since the rate cannot serve this chain,
and `derived_stall_reason` says so after 30 s at one block. `derived_warning` names the tables that are far behind.

**Wrong guess.** The first version ranked the yielding requests last of all chains. On a shared account, a chain without other work would never have got its turn back.

## A rate limit that only the text names

A contract chooses the text of its errors, so that of an `eth_call` decides nothing. An endpoint that refused single members of a batch with code -32000 therefore got 1.6 times its limit, and the table kept reporting failures.
After such a text, batches end with a header call for 10 minutes. If that is refused for the rate, so are the calls with an equal error. A contract that imitates the text costs one header for each batch.

At 2 calls a second a table is still slow: the head needs half of the rate, and a batch of two finds the provider's bucket with room for one.

**Tests.** `tests/rpc/test_derived_priority.py`, and two cases of `tests/end_to_end/status_cases.py`.
