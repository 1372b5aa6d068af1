# A worker with a wrong secret erased the applied URLs

**Found by** an independent tester (a model). On an existing etcd, a worker ran with another secret while the only coordinator was down. The cluster went back to the revoked key of its file, and stalled.

**Cause.** Without a running leader, any node took a config that it could not decrypt for a change of the secret, and overwrote the encrypted part.

**Fix.** A node without the coordinator role waits until the stored config has its secret.

**Cost.** After a change of the secret, the other nodes start only after a coordinator.

**Open.** A coordinator with a wrong secret still does it, since nothing tells that from a lost secret. A refusal would leave no way to change the secret but a restore.
Keeping the old record would leave the provider keys readable with a secret that was replaced because it leaked. Neither was built.

**Tests.** `test_worker_with_a_wrong_secret_keeps_the_applied_urls`, and as an expected failure `test_coordinator_with_a_wrong_secret_keeps_the_applied_urls`.
