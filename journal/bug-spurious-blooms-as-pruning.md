# Blooms with extra bits pass for pruning

**Found by** the provider fault campaign, seed 791857450. **Open.**

**Symptom.** Half of the blooms had bits of logs that don't exist. The only endpoint counted as pruned below block 42,559, and the chain stalled until the blooms changed.

**Cause.** An unexplained bloom counts against an endpoint if the block has a successful transaction without logs. Many blocks have one, so with frequent extra bits
a fifth of a region could look pruned.

**Attempt, undone.** Commit eac03bf ignored such a block if its log indexes were contiguous, and three recent blocks had extra bits although every transaction had logs.
The seed was then right in 5 of 5 runs. But a node that removes one contract's logs from every route, and renumbers the others, gives the same answers to every call.
Its omissions would have been accepted, so the stall stays.

**Test.** `tests/ingest/test_spurious_blooms.py`, an expected failure.
