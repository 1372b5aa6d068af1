# An endpoint stayed pruned for good after its fault had ended

**Found by** `benchmarks/provider_faults.py`, seed 41200125, in 1 of 3 runs.

**Symptom.** `its log history starts at about block 59944`, without a cause, also 40 s after the provider had recovered.

**Cause.** The ledger had a `history_start` but no omission, and only the retest of an omission lowers it. From reading the code: a history audit reports the `history_start`
that it began with, although another audit or a rollback of the findings may have removed it meanwhile. The reverse could happen too: an audit that began before an omission
reported 0, and so let the endpoint serve pruned blocks.

**Fix.** A `history_start` without an omission leads to a new audit of the whole history. While there is an omission, no report lowers `history_start`.

**Tests.** In `tests/ingest/test_transient_pruning.py`: `test_history_start_without_an_omission_is_audited_again`, `test_audit_that_began_before_an_omission_does_not_lower_the_history_start`.
