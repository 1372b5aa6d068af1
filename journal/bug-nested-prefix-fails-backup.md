# A deployment under a nested etcd prefix failed the outer one's backups

**Found by** a review of the [fix for nested prefixes](bug-nested-etcd-prefix.md), whose test had no value with a checksum.

**Cause.** A checksum depends on the key. The outer deployment sees a longer key, so its etcd client took the item for damaged.

**Fix.** The client verifies only keys under the prefixes that have checksums.

**Test.** `test_deployment_with_a_nested_prefix_is_neither_saved_nor_changed[etcd]`.
