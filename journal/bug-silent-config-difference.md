# A start could ignore its file without a log line

**Found by** a review (a model) of the known issue "A restart can misjudge a config file".

**Cause.** The merge logged only the edits that it found superseded, and only a coordinator compared the result with its file. So a node without that role
was silent about a file that a new node brought, a key of an endpoint that an `apply` had removed, or any skipped edit at its second start. No node, and no
`apply`, reported another order of sources or factory rules, which decides the names of rows.

**Fix.** Each start ends by comparing its file with the config in use on its node, whatever the merge has done. `describe_changes` includes the orders.

**Tests.** The last four of `tests/supervisor/test_config_differences.py`.

## What no merge can decide

A start knows the store, its data directory and its file. In each row, both histories give it the same three, and require different results. A, B and C are
configs, and `k0` to `k2` keys. Each row has an expected failure in `tests/supervisor/test_known_limits.py`, which is the history marked *.

| The file is right | The store is right | Chosen |
|---|---|---|
| * Start A, stop, apply B, apply A, edit the file to B, start | Start A, stop, edit the file to B, apply B, apply A, start | The store |
| * A container starts with A, and is deployed again with B, which lacks a source | A machine starts with A. Its replacement has B, from an image that is older than the cluster | The store, since `prune` would delete a removed source's events |
| * The same, and B also has a new source | The same, and that source had been dropped before the first start | The store. A mix is wrong for both |
| A container is deployed again without one of its endpoints, and there was no `apply` | * The replacement's old image lacks that endpoint | The file, since the provider may have been removed for wrong answers |
| Start and apply `k1`. The container is deployed again with the rotated key `k0` | * Start and apply `k1`. The replacement's old image has the revoked key `k0` | The file, since a rotation is routine, and an image that is older than the cluster is not |
| * In format 2: start and apply `k0`. After the upgrade, a container brings the rotated key `k1` | In format 2: start `k0`, apply `k1`, apply `k0`. After the upgrade, a replacement brings `k1` | Both keys, one of which works |
| In format 2: start `k0`, apply `k2`, edit the file to `k1`, upgrade | * In format 2: start `k0`, edit the file to `k1`, apply `k1`, apply `k2`, upgrade | The file, as in that format's release |

Format 2 stores only the result of the last `apply`. The file's modification time is no evidence: an image or a mounted file gets one without an edit, and a variable has none.

**Rejected.** Refusing to start in these states turns a machine's replacement into an outage. Letting only `apply` change the config has no ambiguity, but ends
"a restart with a changed file has the same effect" for every deployment. Always adding a key beside the stored one leaves a failing endpoint after each rotation in a container.
