# The original deleted a restored deployment's segments

**Found by** an independent tester (a model). On a shared bucket, the original pruned between the restore and the first start. Another
tester lost a removed chain's segments even after that start.

**Cause.** Only the leader of a configured chain wrote the pin.

**Fix.** `restore` chooses the namespace and pins every log's objects before it completes. A repeated restore reuses the namespace, or
its first pin would stay for good. The leader pins removed chains of earlier restores. The original's pending prunes are dropped, since
one with `--inherited` would run beside it.

**Cost.** `restore` needs the bucket's credentials.

**Test.** `test_restore_pins_shared_objects_before_the_first_start`.
