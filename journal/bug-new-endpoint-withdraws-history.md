# A new endpoint's fault withdraws blocks that it never served

**Found by** an independent tester (a model).

**Symptom.** An archive endpoint had served and rechecked all blocks, and was replaced by a pruned node that uses only two addresses of a filter. Admission found that, the watermark became null, and no endpoint could fetch the history again.

**Cause.** A new endpoint inherits the served blocks of a removed one, since it may be the same provider. Only the rechecks of configured endpoints exempted blocks from a finding.

**Fix.** The recheck of a removed endpoint of another host exempts them too. The same host's does not. If one provider has moved to another host name and always had the fault, its old blocks are now left to the new name's recheck.

**Test.** `tests/coordinator/test_verification_planner.py::test_fault_of_a_new_endpoint_withdraws_no_block_that_another_host_has_rechecked`.
