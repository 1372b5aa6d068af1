# `WHERE chain = ...` on a calls table still needed the other chains

**Found by** an independent tester (a model): a 503 for a healthy chain while another one was stalled.

**Cause.** The union of the chains made `chain` a constant only in event tables and where the column was absent. A calls table has it as data,
so the optimizer could not remove its scans.

**Fix.** It is a constant in every table but a view, whose own column of that name can have any value.

**Cost.** None.

**Test.** `test_chain_is_excluded_from_a_table_of_calls`.
