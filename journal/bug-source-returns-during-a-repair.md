# A source that returned during a repair was served with its known omissions

**Found** by an independent tester (a model), from another's lead. A source was removed, a finding about an endpoint started the repair of all blocks, and an `apply` added the source again halfway.
A block that lacked one of its logs was then served for 35 s, in 3 of 3 runs. The code before [repairs kept removed sources](bug-absent-volume-deletes-removed-sources.md) did so in 3 of 4.

**Cause.** The watermark rises with the repair of the sources in use. The removed ones were marked as unchecked only when the repair ended.

**Fix**, which the tester proposed. The entry that raises the watermark's bound also marks the removed sources. Lowering the bound at their return would leave a window after the `apply`, and take back the active config's blocks.

**Test.** `test_source_that_returns_during_the_repair_of_a_finding_is_not_served_unrepaired`. The tester's script was exact in 2 of 2 runs with the change.
