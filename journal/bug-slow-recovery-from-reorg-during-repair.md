# A reorg below finality during a repair stalled a chain for 147 s (partly fixed)

**Found by** the checker of an independent tester (a model), once in 7 deep reorgs under node and endpoint faults. A repair of the reorg's blocks had just started.
The rollback came after 106 s. For 40 s more the reason was "no endpoint has blocks ... of the stored branch". Then the chain was live. No answer was wrong.

**Cause.** The first 106 s are not traced. The last 40 s fit the repair's backoff: a record that a rollback cuts keeps its id, and so it kept the delay and the
`stall_reason` of its attempts on the abandoned branch. A rollback now clears both.

**Test.** `test_rollback_ends_the_backoff_of_a_record_that_it_cuts`. The whole run was not reproduced.

**Tried again.** A reorg of 100 blocks, below finality, came 1 to 5 s after the start of a `repair` across it, at 150 ms of latency. Some runs also had a killed leader, or a tenth of the responses empty.
In 8 runs, the rollback came after 2 to 5 s, the chain was live after 4 to 12 s, and all events were right. The first 106 s remain untraced.
