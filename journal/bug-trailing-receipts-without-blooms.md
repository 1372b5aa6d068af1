# Events were lost if logs and receipts both trailed on a chain without blooms

**Found by** the provider fault campaign with `--head`, seed 223340219, in one of 40 runs. During a downtime the chain grew by 100 blocks, whose logs
were missing from `eth_getLogs` and from the receipts. All blooms were zero. Two of the 30 compared ranges then lacked events.

**Wrong guess.** That no response contradicts the empty blocks. Their headers list the transactions. The seed also passes at times, if the fault ends before a worker gets the blocks.

**Causes.** Each took receipts for whole without comparing them with that list. The seed hit the first two. A search for the same mistake found the others.

| Where | Cause | Fix |
|---|---|---|
| Catch-up | A block with only some of its receipts passed, unless its bloom showed more. With blooms, that lost repeated events of the last block | It is awaited if the block of a reference log has all its receipts |
| Catch-up | Any receipt of a later block showed that the node had passed a suspect one | On such a chain, all of them must be there |
| Head | Until a leader had seen a receipt, `[]` for a block with transactions verified it as empty | It counts as `null` |
| Head | Only an older block with a bloom could show that the endpoint has receipts at all | Any with transactions does, on a quiet chain that of a reference log |

**Cost.** One or two calls for a task's last block with logs, if no later log is known and its last transaction has none. If a transaction of a quiet chain's
last block never gets a receipt, and the reference blocks have all theirs, a catch-up waits for a later log or a later block with all receipts.
The head waits for the same. A block for which `eth_getBlockReceipts` answers `[]` costs 5 more queries if no transaction has a receipt either.

An independent tester (a model) saw the watermark trail by 3 to 6 blocks behind an endpoint that always answers `[]`, on a chain whose blocks all end with a transaction without logs.
It is now treated like [one without receipts](bug-head-block-without-receipts.md), which trailed by 4 to 14 blocks before this fix too. Accepting `[]` again would save partly indexed blocks.
The expected failure is `test_last_transaction_without_logs_delays_no_block_if_receipts_are_always_empty`.

**What can't be fixed.** A node that [has no receipts](bug-head-block-without-receipts.md), or that
[indexes a block long after later ones](bug-expired-head-refusal.md), answers like an honest one. So does one whose reference blocks lack receipts too.

**Tests.** `tests/ingest/test_trailing_receipts.py`, of which 11 cases failed before, and `test_catch_up_without_blooms_waits_for_trailing_receipts`.
