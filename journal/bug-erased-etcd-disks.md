# Erased etcd disks stayed healthy, and the next start was empty

**Found by** an independent tester (a model). Each node's `metadata/` was erased in turn while all replicas were healthy. After a
restart there was no event.

**Cause.** etcd keeps writing to unlinked files, and nothing looked at the directory. Three empty disks then counted as a first start.

**Fix.** The supervisor compares the member's directories with those that it has seen (`etcd_disk.py`), and restarts a member that lost
them. Polling alone left a window in which a script could erase all three disks on the word `healthy`, so the health probe has the
supervisor check at that moment. A file outside `metadata/` records that a store has existed. With it, only `--stores-only` founds an
empty cluster, and `run` refuses to create an empty database.

**Cost.** One HTTPS request for each member and health probe. A member whose supervisor is paused is unhealthy. Starting anew in an old
data directory takes deleting `has_metadata`.

**Test.** `tests/supervisor/test_lost_metadata.py`.
