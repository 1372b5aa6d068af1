# Public bug reports, tried after the audit was built

**Problem.** The audit and the simulator's persistent faults were written from one list of reports, so passing those says little about others.

**Method.** 29 further reports were rebuilt as mock nodes, from their descriptions; no live node was used. Each ran through `chainfill run`:
a backfill of 3,000 or 200,000 blocks, 30 new blocks, and a comparison of every event. Sources were one contract, twelve, any address, or a factory.
With variants of our own that made 172 runs, of which 131 were right at first.

## Reports

| Source | The node | At first | Change |
|---|---|---|---|
| oasisprotocol/oasis-web3-gateway#142 | Returns one log unless the filter has an address | Lost logs, stalled | The history audit compares such a response with an address list |
| NethermindEth/nethermind#1980 | Wide ranges lack some blocks | Lost logs | Narrow windows inside the audit's wide ones |
| openethereum/parity-ethereum#11005 | Filters find nothing in a tenth of the history | Lost logs | A surprising gap is always audited |
| erigontech/erigon#16339 | Topic filters omit state-sync logs | Lost logs at the head | Workarounds apply to the head, and to the blocks that it has read |
| filecoin-project/lotus#12078 | Logs are indexed after the header is served | Lost logs at the head | Empty receipts of a block with transactions prove nothing; the head audit |
| hiero-ledger/hiero-json-rpc-relay#5695 | Null receipts | Stalled at a block of 50 logs | A wider range shows that the round count is no cap |
| hiero-ledger/hiero-json-rpc-relay#268 | Some logs have no transaction hash | Stalled | Merging tolerates another hash |
| loomnetwork/loomchain#1514 | Logs and receipts differ in the transaction hash | Stalled | The same |
| aurora-is-near/aurora-engine#624 | Null for two existing headers | Stalled | Passed once finalized |
| cosmos/evm#1107 | An error for one existing header | Stalled | The same |
| XinFinOrg/XDPoSChain#229 | Logs never have their header's hash | Stalled | A request by an old header's hash shows that the chain is of this kind. The header's transactions then tie logs to a branch |

These were right at first:

| Source | The node |
|---|---|
| skalenetwork/skaled#1030, godwokenrises/godwoken-web3#522, VaultaFoundation/evm-contract#394 | Alternative topics match nothing, or only the last one does |
| filecoin-project/ref-fvm#1285, #1206, #1350 | An exclusive `toBlock`; empty wide ranges; repeated logs |
| evmos/ethermint#861, okx/exchain#619 | `blockHash` filters are empty without an address, or fail |
| ethereum/go-ethereum#31593 | Ranges lack the logs of reorganized heights |
| hiero-ledger/hiero-json-rpc-relay#5043, sei-protocol/sei-chain#1815, paradigmxyz/reth#7626 | Block receipts have one log each, fail, or are empty |
| crypto-org-chain/cronos#1263, #856 | A transaction is listed in two blocks; no header by hash |
| cosmos/ethermint#247, okx/exchain#789 | The bloom of the previous block; shortened header fields |
| erigontech/erigon#17249 | State-sync logs have `logIndex` 0 |
| erpc/erpc#424 | The stated range limit is one too high |

## Auditing the head

A response for one block was believed if it had any log. Reading every block twice would add a call to its two or three, and a busy
chain's blooms are too full to show a missing log. Instead one range query every 8 to 48 blocks recounts what was served, and a block that
lacks logs is repaired. Until then readers can see it incomplete.

That is too late for chains with system logs, where an empty response fell back on receipts that lack them. A log whose transaction index lies
beyond its header's list marks such a chain, and the head then waits for `eth_getLogs`. 39 of 39 campaign runs of that kind were then exact, including three
seeds that had failed.

## A prefix without logs

State roots or `eth_getCode` tell an idle chain from a pruned one in a few calls. Without them only blooms do, at one header a block. Ten random
headers found pruning at one log in 40 blocks only by chance, so up to 4,096 are read: seven times the spacing of the logs. An honest node of that kind pays them too,
which exceeds the audit's budget: 122 calls where 70 were allowed.

## Variants that still fail

| The node | Result | Why |
|---|---|---|
| All log queries lack a fifth of a chain that has a log in every 15th block | Timeout | It is found, but the whole history is then read from receipts |
| Serves system logs only by block hash | Lost logs | Blooms, receipts and ranges agree |
| Gives two different logs one position, and its receipts lack one | Stall with the reason | A false copy looks the same. If the receipts have both, they are renumbered from those |
| Words a limit on addresses or results as HTTP 429 | Timeout in some runs | Probably the refusals lower the learned rate |
| A head block's only log is malformed and unrelated | Stall at the head | Not diagnosed |

In the last pass 162 of the 172 runs were right, before the [bloom search](bloom-search.md).

## The fault campaign

Two batches of 500 fresh seeds, at different commits, had 5 and then 11 wrong digests. Five of the 11 were pruned contracts that the samples missed.
If pruned logs share no block with the others, only a header shows them, and at one block in ten it takes about 60 headers to miss them once in 500.
That exceeds the audit's 50 calls. Three headers in each stratum, instead of eight in the oldest, broke the budget and missed another case.
The [bloom search](bloom-search.md) gives up that budget on sparse chains.
