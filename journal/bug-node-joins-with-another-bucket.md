# A node with another bucket committed segments that no other node could read

**Found by** an independent tester (a model). The only worker had another `--s3-bucket`. The status was `live`, every query of the history failed, and
the repairs went to the wrong bucket too.

**Cause.** The metadata store had no record of the bucket.

**Fix.** The first coordinator or worker writes an object with a random key, and then stores that key. Each start reads the object, and the node exits if it is missing.

**Same mistake.** A node with `--s3-bucket` could join a cluster of storage nodes.

**Wrong guess.** At first any writer marked its bucket. Another independent tester (a model) upgraded a cluster with the wrong node first, and the right ones were refused.
A bucket now needs most of 15 sampled objects of the commit logs, which the supervisor loads once for that. Until a node has them, all run with a warning.

**Rejected.** Storing the bucket's name misses an equal name on another store, refuses a copy of the bucket, and makes a mistyped name at the first start permanent.

**Cost.** At each start with a bucket, one read, and 0.3 s in which the supervisor imports the storage modules. A bucket that was emptied needs the object again, which the error names. The start waits at most 2 s for the check, so a wrong
bucket that answers later can get a few segments before the node exits. Those count as missing, and are fetched again.

**Tests.** `tests/supervisor/test_bucket_marker.py`.
