# The audit discarded omissions whose log matched no header

**Found by** a review, and by an independent tester (a model).

**Symptom.** On a chain whose logs never have their header's hash, as on XDC, a provider read only the first 50 addresses of a filter. The chain completed with
5,969 of 5,995 events. If the omitted contracts were busy, it repeated the range forever, without a `stall_reason`.

**Cause.** The diagnosis took a log with another hash than its header's for one of another branch, and gave up. It also gave up if the endpoint had no header.
The history audit made the same comparison, and so would have declared every such omission cured.

**Fix.** A log belongs to a header if a request by that header's hash returns it. Without a header, the diagnosis accepts only a workaround whose query
returns the log significantly more often than the original, which a backend on another branch cannot cause. A range that keeps failing its audit has a `stall_reason`.

**Cost.** One or two calls for each comparison on such a chain.

**Tests.** In `tests/ingest/test_diagnosis.py`: `test_omission_is_worked_around_if_no_log_has_the_hash_of_its_header`,
`test_fault_of_a_filter_is_diagnosed_without_the_header_of_the_omitted_log`.
