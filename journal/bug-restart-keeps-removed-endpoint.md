# A restart kept a provider that was removed from the node's file

**Found by** an independent tester (a model). A node started with provider A. Its file was edited to B and applied, then edited to C. After the restart, B and C shared the requests.

**Cause.** The merge's base was the file of the last start, so B looked like an endpoint that another file had applied.

**Fix.** The base also gets the stored endpoints that the observed file had, and that the files of both starts lack.

**A regression of that fix,** found by another tester. If the last edit brought A back beside another change, B was removed, but A was still in the base and so no addition.
The base now loses the endpoints that the current file has, and that both the observed file and the stored config lack.

**Rejected.** The observed file as the whole base. It is read with the current variables, so a key that was rotated in a variable would be no edit.

**Cost.** None. A file that is edited back to that of the last start still counts as unchanged, as documented.

**Test.** `test_restart_removes_an_endpoint_that_was_applied_from_its_file`.
