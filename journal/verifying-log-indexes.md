# Verifying `logIndex` and `transactionIndex`

**Problem.** Verification compared transaction hashes and content, but no indexes, since honest nodes differ in them. A wrong index therefore survived beside an honest endpoint,
and with it a wrong order. Sources that were fetched separately could also give one block two numberings: `apply` compares a sample, and a backfill or a repair compared nothing.

## The rule

The recheck and the block check now compare the position of every stored event, which costs no call and 8 bytes a row. A block that differs is settled, over all its records at once.
No root commits to an index, so `verification/numbering.py` ranks the numberings:

1. It counts the header's transactions and the logs of complete receipts, from 0. Counting within each transaction ranks equally if a query and receipts both do that.
2. A query and receipts agree on it.
3. Some read has it.

Stored rows are replaced only by a numbering that ranks higher and that a query serves. Rows in two numberings match no read, so they always lose.

| Option | Why not |
|---|---|
| Always take the counted numbering | Users compare with their provider's `eth_getLogs`, which on some chains also counts system logs |
| Take the numbering of the endpoint that rechecks | Two endpoints would overwrite each other until the chain stalls |
| Compare only the order | An index that is 40 too high in every log of a block keeps the order |
| Settle every block that differs | Beside an honest endpoint that counts within transactions, that is 8 calls for nearly every block |

So once a quarter of a task's blocks differ and the stored numbering has prevailed in 8 of them, the task settles only blocks with events in several records. The row
`added_endpoint_numbers_by_transaction`, in which 779 blocks differ, takes 379 calls in all. `all_indexes_are_wrong` repairs 78 blocks with about 4,300, the block check included.

## What stays undecidable

- Honest: a node whose `eth_getLogs` counts a block's 40 system logs, which belong to other contracts and are in no receipt.
- Faulty: a node whose `eth_getLogs` adds 40 to the indexes of that block.

Queries for the sources, receipts and headers are equal, so with that one endpoint its query's numbering stays. Without receipts, two endpoints that differ are such a pair too: either
can be the honest one. The stored numbering then stays, if one of them serves the whole block in it.

An index is only corrected by verification: in history after the backfill, and in a new block once it is finalized. The only endpoint does not read proven blocks again.

**Tests.** The rows `numbering/` of `tests/scenarios`, and `test_recheck_gives_one_numbering_to_a_block_that_the_sample_has_missed`.
