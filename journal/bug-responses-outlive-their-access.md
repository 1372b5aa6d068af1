# Exports went on after their key was revoked

Found by an independent tester (a model). A revoked key read 204 MiB more of an export, and a stream without a key outlived the first key.

**Cause.** Only the stream's loop checked for a revocation, and only if it had a key.

**Fix.** Every admitted request is registered. A change of the keys cancels those that have lost access, before the process confirms the change.
A response that has begun is aborted, and any other gets 401. That covers waiting requests and SQL too.

**Test.** `test_open_requests_end_with_their_access`.
