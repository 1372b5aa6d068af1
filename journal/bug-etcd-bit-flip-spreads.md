# One flipped bit reached all etcd disks

**Found by** an independent tester (a model). A bit in the Raft leader's database survived a rolling restart on all three disks, and a
time filter then missed events.

**Cause.** No stored value had a checksum, and each restarted member gave up its disk for an unverified copy of the leader's file.

**Fix.** Log entries, checkpoints and the config have checksums, and `EtcdStore` asks another member for a damaged item. The log's
reader also refuses a gap, on which it used to loop or misnumber entries. Before a rejoin, and every 5 minutes, a supervisor reads the
members' items at one revision (`etcd_verification.py`). A failed checksum or the majority marks a copy as damaged. The leadership
moves to an intact member before the join, and the damaged one rejoins once all are back.

**Rejected.** Having the damaged leader discard its disk first ends the quorum while the third member is down. Checksums on all values
would break old nodes in a rolling upgrade. etcd's `HashKV` is cheaper than reading the items, but can't decide between two members.

**Limit.** Items without a checksum are served until the comparison finds them. Without a quorum, the least advanced member copies the
leader unverified, so two such copies can outvote the third.

**Cost.** Store format 3, protocol 3, and 16 bytes a value. Each rejoin and each periodic check reads the whole store from every
running member. A member waits for an operator if no running copy can be trusted.

Reading 100 MiB from each of three members took 5.5 to 6.2 s on four shared cores. The first version read each member at one revision,
which etcd would have compacted during the scan of a store of some GB, so no member could have rejoined. Each page now has its own.

**Test.** `tests/supervisor/test_etcd_damage.py` and `tests/metastore/test_checksums.py`.
