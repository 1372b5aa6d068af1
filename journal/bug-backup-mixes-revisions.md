# A backup held a state that the store never had

**Found by** a review (a model), from reading. The test below reproduced it on SQLite and etcd: one backup had keys of four revisions.

**Symptom.** With real processes, a proxy delayed a backup's reads of etcd by 8 s, while a `repair` added an omitted creation. In 2 of 10 runs with different
latencies of the provider, the restored deployment served the child and its events without the creation event, still after 15 s. After the fix, none of 6 runs did:
two at the same latencies, and four in which a compaction made the backup start again during the repair.

**Cause.** `create_backup` read the keys before `log/`, the keys after it, each commit log and the storage nodes, each at its own revision. The leader orders its
writes so that a crash at any instant is safe. Nothing makes a log safe that is newer than the other keys:

| Older than the log | After a restore, by reading |
|---|---|
| `repairs/` | The log has half of a repair, and no request completes it. Or the request lacks the creations that the log already has, so their children's events are never fetched |
| `endpoints` | The log has blocks that no endpoint is known to have served, so a later finding does not repair them. A workaround or pending recount is forgotten |
| `config/current` | The leader proposes the earlier config, which removes a source that the backup has |

**Fix.** `MetadataStore.open_snapshot`: a read transaction in SQLite, and a fixed revision in etcd. A restore then finds a state that a crash could have left.

**Rejected.** Reading the requests last loses one that is completed in between. Reading them twice pairs progress with a log of another time. Repeating the reads
until nothing changed does not end under load, since `endpoints` changes every second.

**Cost.** The bundled etcd keeps a minute of history. A backup whose reads take longer starts again, and fails after three attempts. The copying of segments does not count.

**Tests.** `tests/metastore/test_backup_consistency.py`.
