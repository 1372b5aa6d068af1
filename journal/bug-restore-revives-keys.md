# `restore` revived revoked keys

**Found by** an independent tester (a model). A backup from before a revocation has the key as active, and the store that knew better is the one that was lost.

| Option | Why not |
|---|---|
| Restore all keys as revoked, or ask for each | Every documented restore would lock out all clients, and scripts would break. Tokens cannot be shown again, so each client would need a new one |
| Record revocations in the object store | `keys revoke` would need the bucket's credentials and a healthy storage. An object that no chain names is neither replicated again nor moved by a `drain` |
| **Chosen:** record them in each node's data directory | It needs one surviving directory |

An API process creates an empty file for each revoked key before it confirms the new keys, so a `keys revoke` that has succeeded is on the disk of every API node. The command does the same in its own directory.
The same function works in the other direction: an active key with a file is revoked in the store, before the process accepts it. `restore` calls it too. A revocation is final, so the two sets are simply united.

**Left.** If every data directory is lost, nothing knows of the revocation, and `restore` can only list the active keys. If the restoring node's is new, a node without the file accepts the key until one with it has started.
A later review found no default left to try. Both histories, with and without the revocation, leave the same bytes, so any default either revives the key or locks out every client.

**Tests.** `test_key_that_was_revoked_after_the_backup_stays_revoked` in `tests/cli/test_backup.py`.

## A restore whose segments were pruned

Another tester saw reads refused after such a restore, and did not wait. Each segment is fetched again once a read or the scrubber has found it missing, and its range is refused until then.
`restore` now requests the repair of the first 256 that a config needs, at the cost of one listing. Not of all: the leader lists the open requests every second, and a forgotten `--segments` would make that one for every segment.
`test_segments_that_were_pruned_after_the_backup_are_fetched_again` now waits, and compares the result with the ground truth.
