# A node's earlier file reverted an `apply`

**Found by** an independent tester (a model). After an `apply`, all nodes were restarted with the new file. Then one started with its previous file, as after the rollback of an image, and the new source was removed on all nodes.

**Cause.** A file that is older than the last `apply` was refused only at a node's first start after it.

**Fix.** A start records its file's time. A file that is older than both that and the last `apply` is no edit. Refusing every file that is older than the `apply` would ignore a rotated key: the applied file is itself older, and a variable does not change its time.

Another tester (a model) rolled back only an ABI, under an unchanged config file. A start now records the time of each ABI too. Their newest time can't stand for the file's: a compiler that rewrites an ABI would make an outdated file an edit.

**What remains.** An outdated file with a new time is an edit, as documented. So is one from images that give all files the same time.

**Tests.** `test_config_starts.py`: "file from before the apply returns", and two cases that must still count as edits.
