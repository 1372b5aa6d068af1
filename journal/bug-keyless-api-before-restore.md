# An API node served without a key while the store awaited its restore

**Found by** an independent tester (a model), who left an API node running during `--stores-only`.

**Cause.** The API took the empty store for one in which no key was ever created. A store of an earlier release also had no
[id](bug-process-outlives-restore.md), so no process could tell it from an empty one.

**Fix.** Changed keys count only if the store still has its id. A supervisor gives an id to a store without one, before it starts its processes.

**Test.** `test_api_keeps_its_keys_when_an_upgraded_store_is_lost`.
