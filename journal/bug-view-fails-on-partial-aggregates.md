# A view failed on the aggregates of a single block

**Found by** an independent tester (a model): a view of an average price got a 400 after a block with only a swap in the other direction, while its SQL succeeded.
`HAVING sum(amount0In) > 0` did not guard the division.

**Cause.** The engine computed all columns from the new blocks alone, and again once it had the previous state. `HAVING` was a further column.
The tests' views had no expression that can fail on an aggregate.

**Fix.** A column is computed only from the whole state of its group, and only if `HAVING` includes the group. The engine first merges keys and states,
then reads the previous states, and then computes the rows.

Reading the callers showed three more ways in which a failure at one block failed another: the first layer ends at the finalized block,
a failure was remembered for all later blocks, and a read took the error of an earlier build that it had waited for. So the engine now tells a failure on
aggregates, which holds for one block, from one on an event, which holds from its block on.

**What failed.** Wrapping each item in `CASE` in place makes an alias refer to itself when `HAVING` uses it. The guarded copies are appended instead.

**Cost.** A block with only new groups takes two queries instead of one. CPU time for a block, in three alternating runs on a busy machine: 36 to 41 ms
against 29 to 33 ms for hourly candles, and 23 to 25 ms against 25 to 29 ms for balances. The first layer runs the same single query as before.

**Test.** `tests/query/views/test_single_blocks.py`, which compares written and generated views with their SQL after each block.
