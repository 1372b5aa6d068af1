# PostgreSQL had a view and the event tables on two branches

**Found by** an independent tester (a model), three times:

| How it showed | Cause |
|---|---|
| After a `restore` with a reorg of 3 blocks, they differed for 2 to 6 s | Views went back only for a reorg in the feed, and a restored log has none. Blocked tables had the same gap |
| A paused sink committed a view's abandoned block after a second sink had moved the events | Only a lock within the process ordered the two |
| With a full cache on the API node, a reorg stopped all tables on the abandoned branch | A view that could not be read at the ancestor was emptied only for two error codes |

**Fix.** `reorg_block` is now the first block whose hash may have changed, whatever cut the chain back, and 0 for a cursor of another log.
The row of the chain's cursor orders the commits of all sinks. A view's transaction locks it last, and commits only if that cursor has the branch of its rows. A transaction that saves a cursor with
a `reorg_block` checks under the same lock that no view has that block. Equal epochs answer the first question without a request. Otherwise the sink asks the server whether it still accepts both cursors.

A rollback gets 3 s for all views together. A view that can't be read by then is emptied. Each view has a thread, and waits for the server between two transactions, so it holds no lock meanwhile.
A long transaction of a view gives way to a reorg at its next page.

**Rejected.** Checking the fencing token in the view's transaction: two live sinks take it from each other twice a second, so a long load would never commit. Taking the lock first would hold the event tables for a whole load.
A probe before the transaction, which only makes the server compute the view, failed the test with a server that never answers, since a later request still ran under the lock.

**Cost.** One short transaction that is rolled back, and one locked read, for each update of a view. Two views followed the event table after a median of 20 ms, against 23 ms before (20 blocks, one run each). After a `restore`, or a reorg while the server is overloaded, a view's table is empty until it is loaded again.

**Left open: abandoned rows while the sink is down, blocked or without a confirmed head.** A sink that does not run can't delete anything. Deleting all unfinalized rows whenever the head is unconfirmed for 5 s
would cover the last case only, and would empty every view and send deletions downstream at each failover, for rows that are nearly always right. A row security policy on `updated_at` would hide them without the sink,
but does not apply to a table's owner, and would show a table with fewer rows than its watermark promises. So `updated_at` remains the signal, and a strict expected failure shows the gap.

**Tests.** `tests/sinks/test_view_branches.py`, in which a deferred trigger checks every commit, and `tests/api/test_changes.py`.
With that trigger, one run of 75 s with two sinks that were paused at random had 43 reorgs and no mixed commit.

**What a later tester (a model) found in this fix.** A view that could not be read after a repair kept its old rows at the head's watermark. It is now emptied. After a config change its rows still stay until the reload
commits, since they are right under the previous config and a large view may take hours. And a table that the server refused for good stopped every view, because views were told of an update only after its loads had succeeded.
It also stopped the event tables that shared its request. After two such failures in a row, the tables of a request are now retried one by one, like blocked ones.
