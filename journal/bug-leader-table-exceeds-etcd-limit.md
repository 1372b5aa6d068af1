# Coordinators crashed when many fell silent together

**Found by** an independent tester (a model). With about 28 silent coordinators and 100 chains, etcd refused the leader table's transaction, and the remaining coordinators crashed in turn.

**Cause.** One transaction had up to 100 fences and a deletion for each silent member, and etcd accepts 128 operations.

**Fix.** It removes only as many members as fit. The next rounds remove the others.

**Test.** `test_table_stays_within_the_operation_limit_of_etcd_when_many_members_fall_silent`.
