# A false log excludes the honest endpoint

**Found by** a run of the scenario table under `"rechecked"`, and by an independent tester (a model) with real processes.

**Symptom.** One of two endpoints invents a log in a few blocks. They were served at `rechecked_block` without a warning, and the honest endpoint had a `history_start` above all blocks.

**Cause.** The range proof unites the responses of both endpoints, so the honest one "omitted" the false log. Admission found no route of it with that log, and excluded it.
Its recheck was then not awaited, and its own ranges were fetched again from the faulty one. Our first guess was the settlement's rule for system logs, which was not involved.

**Fix.** A log that the proven receipts of its transaction lack is no witness. The stream then starts a new proof: without that, it stalled on the false log once the other endpoint was excluded.
Without a root nothing refutes the log at that point, so an endpoint that is excluded for a log which none of its own routes has is still awaited in the recheck, where the receipts of both decide.

A second tester found that a false log stayed after its endpoint was replaced by two honest ones, since a log that no query shows "may have been pruned everywhere".
It is now removed if the receipts of all endpoints have another event of its transaction. Otherwise, and with one endpoint and no root, it stays: nothing tells it from a pruned one.

**Cost.** An endpoint that was rightly excluded delays the level once, by up to 20 s.

**Tests.** The row `verification/second_endpoint_has_false_logs`, now exact in both variants, and `tests/verification/test_settlement.py`.
