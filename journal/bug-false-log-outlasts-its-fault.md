# A false log of the only endpoint outlasts its fault (open)

**Found by** an older tester's script, which repairs a range with and without a false creation log. It passes under `"fetched"`, and stalls
under `"rechecked"`, in 0.2.0 too (2 of 2 each). So the new default exposes it.

**Symptom.** The only endpoint adds a creation log on every route, a verification stores it, and the endpoint becomes right again. Then `repair` has one of two results:

- The chain stalls with "its queries omit a log ..., and no other query has that log", and has no watermark. It was still stalled after two minutes.
- The command exits with 0, and the false child and its events stay.

**Cause.** `WrongBlocks` keeps the settled logs of a block, and each later fetch inserts them, also that of an operator's repair.
Once one record has the false log and another lacks it, the settler lets the shown log win, and reports a contradiction of the endpoint.
`examine_contradiction` finds the log on no route, takes that for pruning, and sets `history_start` above all blocks. `has_expired` waits for the log to return.

**Why it is not fixed yet.** That rule also keeps a pruned endpoint from erasing saved events. Dropping the settled logs at a repair seems insufficient, since
a recheck can run between two replaced records; that was not tried. An operator's repair has to overrule both, and a finding should know which endpoint showed its log.

**Test.** `test_repair_removes_a_false_child_that_a_verification_has_added`, a strict expected failure. It stalled in 10 of 10 runs.
