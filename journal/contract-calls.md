# Contract calls

Nothing here was measured on a real provider. What nodes answer comes from their source code and issue trackers, and from anvil.

## Tying a call to its block

| Node | A block hash as parameter (EIP-1898) | So |
|---|---|---|
| geth, Nethermind, reth, anvil | Supported | It is the default |
| Erigon | Needs `requireCanonical` | That is always sent |
| Ganache, IOTA's EVM, Axon | Refused | Numbers, with the last block's header in the same batch |
| fabric-x-evm | Ignored: it answers for the head | A probe with a random hash must fail. If it succeeds, numbers are used |

Pruned Erigon nodes have answered `0x` instead of an error (its issues 3152 and 5274), which is also the output of an address without code.
The contract that emitted the log had code in that block, so `eth_getCode` for it tells the two apart.

## What is a result

A stored result is never asked for again, and a stall can be cured. So only known wordings of reverts and halts are results. `out of gas` is one, as
in graph-node: any token could otherwise stop a table for good with an endless loop.

## Batches

Some providers run a batch's calls in parallel, and a plain node runs them in turn. With 200 ms for each call, a batch of 100 would take 20 s.
So the batch size follows the latency, between 4 and 100, and the number of requests makes up for small batches.
15,000 calls that run in turn took 10.8 s with 512 open requests, and 9.2 s with 1,024.

## `first_event`

| Option | |
|---|---|
| Call for each range's first event, and keep the lowest at read time | Ranges need no order, but a token that is in every range is called in every range. Not built |
| Fill the timeline in block order, behind the watermark (chosen) | One call for each key. A change of a block removes all later rows, and the same rule repairs them |

The cost is that the table reaches the head only after its history, and that the leader holds the keys. They are cached by page, not in one set: a set would have to
notice a rollback that steps without logs have already refilled.

## Workers

The leader reads the logs and stores the rows. A worker only gets a list of calls and streams the outputs back, so it needs no lease and no preconditions.
A step has up to 32,768 logs and commits its finished blocks every second. Steps that are committed whole would have to start small and grow, and 200 ms for each call leaves no time for that.

## What the tests found

- The repair of a lost page of a `first_event` table read that same page for its known keys, and never ended.
- The sink asked for a repaired range of event tables and call tables in one request, and for blocks that the calls had not reached again.
- A tester created a pair with a precompile as its token, and the unknown error stalled the table. Those addresses are no longer called.
- A gateway that answered the probe with HTTP 500 stalled every table, although numbers worked.
- After a reorg, the calls for an abandoned block were retried for 2 s before the new block got its turn. A step now ends when its logs change.
