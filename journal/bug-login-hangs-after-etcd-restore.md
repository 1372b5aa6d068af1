# A node with a login never reconnected to a restored etcd

**Found by** an independent tester (a model). After `etcdctl snapshot restore`, every call timed out until the node was restarted.

**Cause.** The client logged in again only after an error. By the tester's inference, a simple token names a Raft index, and the restored member waits to reach it instead of refusing the token. That was not traced in etcd, but a new login ends the hang.

**Fix.** A timeout discards the token that the call has used. The node then indexed again after 12 s.

**Cost.** One bcrypt hash on the member for each process that has had a timeout.

**Test.** `test_client_logs_in_again_after_a_timeout`.
