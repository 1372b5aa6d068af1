# A command or a restart initialized a store that was lost, or awaited its restore

**Found by** an independent tester (a model), three times. `keys list`, a restarted API process, or a node's start wrote the format version. The API then served
without keys, `restore` was refused, and the next `backup` replaced the good file.

**Cause.** Whoever opened an empty store initialized it. `has_metadata` guarded only SQLite and the founding of the bundled etcd.

**Fix.** Only a supervisor initializes a store, and only if its directory has neither joined one nor run with `--stores-only`. With the bundled etcd it must be a
peer. Other supervisors wait, through a restore too, since that needs their etcd members. Commands and indexer processes refuse an empty store.

**Limit.** With an existing etcd, a node on a new data directory has no evidence of the lost store.

**Cost.** During a node's first start, a command waits up to 20 s for the store. Indexing again under a new `--etcd-prefix` takes deleting `has_metadata`.

**Test.** `tests/supervisor/test_empty_store.py`.
