# A restart ignored an endpoint that returned with a new key, and the removal of an applied option

**Found by** an independent tester (a model). A node started with `[A, B/key1]`, applied `[A]` and restarted with `[A, B/key2]`. B was not used, so the chain stalled when A failed.
Likewise, an option that was applied from the file stayed after a restart without it. f1caf36 has both.

**Cause.** The base of the merge had the endpoints of the last start. So B/key2 was a rotation of an endpoint that was not stored, and the option had never been there.

**Fix.** The base takes the observed file's entry wherever the stored config has its URL and headers. It loses the entries that both lack.

**Wrong guesses.** We first left out the entries that the current file has too. The tester's model of random edits then still failed in 1 of 2,506 sequences.
And an entry whose variable is unset looked removed, which `test_revert_counts_although_the_replaced_file_no_longer_loads` showed.

**Cost.** None.

**Tests.** `test_restart_removes_an_endpoint_that_was_applied_from_its_file` and `test_restart_removes_an_option_that_was_applied_from_its_file`.
