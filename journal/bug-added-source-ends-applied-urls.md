# A restart with an added source sent the other nodes back to a revoked key

**Found by** an independent tester (a model). A key was rotated with `apply`, and that node later restarted with one more source. The other node went back to the
revoked key of its own file, and the chain stalled on HTTP 401.

**Cause.** A chain no longer counted as applied once a file with a new definition had the stored endpoints. That says nothing about the other nodes' files.

**Fix.** The rule is gone. A chain stays applied until a file removes it or changes its `chain_id`.

**Same mistake.** One edit that both added a source and rotated the applied key.

**Wrong guess.** [An earlier fix](bug-restore-reverts-released-key.md) met this rule during an upgrade, and avoided it only there.

**Cost.** After an `apply`, an edit of the sources no longer gives the nodes their own proxy URLs back.

**Test.** `test_added_source_keeps_the_applied_urls_in_use`.
