# A SQL table without a chain added up a source that was moving between chains

**Found by** an independent tester (a model). One `apply` moved a source from one chain to another, and the first had to backfill something else.
Meanwhile `SELECT count(*) FROM Token_Transfer` gave 390. The old config has 196, and the new one 194. The tester also found that the fix in
[bug-sql-union-drops-chain.md](bug-sql-union-drops-chain.md) refused `WHERE chain = 'fast'`, which reads only a chain that has no change.

**Cause.** A name that one chain was yet to drop was refused only if another chain lacked it. A chain that had just gained it passed. The check ran on
all chains, before the engine knew which of them a predicate excludes.

**Fix.** The check runs when a chain is pinned, and asks only whether a pinned chain has a name that the cluster's config lacks for it. A definition does
not show whether another chain has just gained that name, so the other chains are not consulted.

**Cost.** A query over several chains that reads such a chain gets 503 until the switch, now also if every chain still has the name. A table with its
chain, the request's `chain`, and a deployment with one chain are not refused.

**Test.** `test_table_of_a_moved_source_is_refused_only_if_it_reads_the_old_config` in `tests/end_to_end/test_sql_during_apply.py`.
