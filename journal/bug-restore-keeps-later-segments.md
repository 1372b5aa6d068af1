# Nothing deleted the segments that were written after a restored backup

**Found by** an independent tester (a model). They stayed on disk after garbage collection and after `prune --inherited`.

**Cause.** A restored deployment collects only its own namespace and the keys that the backup names.

**Fix.** The catalog records the original's namespace, and `prune --inherited` deletes the objects in it that are neither needed nor pinned.

**Rejected.** Collecting them without a command. An operator who restored the wrong backup would lose the segments of the right one.

**Cost.** One listing for each such prune. A deployment that an earlier release restored has no record of the namespace, and keeps them.

**Test.** `test_inherited_prune_deletes_the_objects_written_after_the_backup`.
