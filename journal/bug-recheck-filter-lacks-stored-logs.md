# The recheck crept because its filter omitted stored system logs

**Found by** the provider fault campaign, seeds 915006 and 7100026.

**Symptom.** The first read had scanned by topics. The recheck asked by address, and the endpoint omits system logs from such queries. Task after task failed with "its queries lack stored logs" for 200 s.

**Cause.** Admission examines an omission only once the endpoint has shown the log, and the recheck asked for the single block with the same filter.

**Fix.** It also asks without the addresses, and without the topics. If that shows the log, admission finds the workaround. Both seeds are right, 7100026 with 4,816 calls instead of 34,897.

**Test.** The row `recovery/recheck_by_address_lacks_the_stored_system_logs`.

## The same mistake in its checks

In seed 7100303, both endpoints omit logs from queries with exactly one address. So the recheck's checks for a known log failed, and it crept with "nothing shows that it has the logs".
The fetch has admission examine such a check, and now the recheck does too, once in a task. The seed takes 2,204 calls instead of 54,847.

**Test.** The row `recovery/checks_of_the_recheck_omit_logs_for_one_address`.
