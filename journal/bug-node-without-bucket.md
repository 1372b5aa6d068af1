# One start without the bucket made the cluster reject every segment

**Found by** an independent tester (a model). One of three nodes was restarted without `--s3-bucket`, led for a few seconds, and was corrected.
Every later segment was rejected with "has 0 of 3 copies", also after restarts. f1caf36 did the same.

**Cause.** Only a node with a bucket compared its object store with the cluster's. The other one registered its disk, and as the leader
committed a replication factor, which never falls.

**Fix.** The bucket's marker and the replication factor exclude each other in their transactions, and a leader commits no factor beside
a marker. A node without a bucket exits when it sees the marker.

**Wrong guess.** The first fix let no storage node register beside a marker. But those that cache a bucket register too, which
`test_existing_etcd_with_a_login_and_existing_bucket` showed.

**Cost.** None. A store that has already committed a factor needs a backup and a restore, as CHANGELOG.md says.

**Test.** `test_node_without_the_bucket_is_refused_and_stores_no_replication_factor`.
