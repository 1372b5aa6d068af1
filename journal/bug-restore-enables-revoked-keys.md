# `restore` silently enabled revoked keys

**Found by** an independent tester (a model): backup, revoke, restore, and the key worked.

**Cause.** The revocation is lost with the metadata, so no restore can know of it.

**Fix.** `restore` lists the keys that are active afterwards, and says so if there is none.

**Test.** `test_restore_lists_active_keys_and_drops_prune_requests`.
