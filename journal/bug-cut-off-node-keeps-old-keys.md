# A node without etcd served revoked keys

Found by an independent tester (a model). `keys revoke` and the first `keys create` exited with 0, while a node that was cut off from etcd served the old access without a time limit.

**Cause.** The commands only slept, and a process kept its last keys for ever.

**Fix.** A read of the keys is valid for 1 s. On etcd, a process also stores a lease with the revision that it applies, which is valid for an hour.
That write is conditional on the revision, so no lease on old keys appears after a command has listed the leases.
The command waits out the second, then up to 10 s for every lease, and fails with the names of the rest.
Other processes delete a lease that they have seen unchanged for 66 minutes, so no clocks are compared.

**Rejected.** A short lease alone would let the command always succeed, but would end the reads of finalized ranges seconds into any outage of etcd.
Confirmations alone would let one lost machine fail the command for good. Stored leases on SQLite would fail it after each crash, and no partition exists there.

**Cost.** After an hour without etcd, a node serves only `public` clients and local commands. For 66 minutes after a node is lost, `revoke` saves the change
but exits with 1, and `create` takes 10 s. Each API process writes once a minute. The commands wait 0.35 s longer.

**Tests.** `test_commands_fail_and_name_a_process_that_is_cut_off`, `test_process_that_is_cut_off_refuses_before_its_lease_is_deleted` and `test_process_that_cannot_read_sqlite_refuses`.
