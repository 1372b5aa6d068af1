# A reorg below finality during a repair stalled a chain for 147 s (open)

**Found by** the checker of an independent tester (a model), once in 7 deep reorgs under node and endpoint faults. A repair of the reorg's blocks had just started.
The rollback came after 106 s. For 40 s more the reason was "no endpoint has blocks ... of the stored branch". Then the chain was live. No answer was wrong.

**Cause.** Not traced. The last 40 s fit the repair's backoff, which a reorg does not reset. No fix was tried.

**Test.** None: it was not reproduced.
