# A worker wrote to the previous bucket after a move

**Found by** an independent tester (a model). After the documented move to another bucket, a worker with the previous options committed 13
objects that only the previous bucket had. Queries of their blocks were refused.

**Cause.** The copy duplicates the marker, so both buckets passed the check.

**Fix.** Each coordinator or worker that starts writes a new marker, and replaces the stored key in a transaction. The first to start after
the copy decides, and a node with the other bucket exits.

**Rejected.** Renewing the marker only if the location differs: a worker with the previous bucket that starts first would keep running.

**Cost.** One object of 49 bytes for each start. They are kept, since an etcd that is recovered from an older disk names an older one.

**Test.** The end of `test_node_is_refused_with_another_bucket_of_the_same_name_but_not_with_a_copy`.
