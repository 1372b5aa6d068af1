# After a reorg, new blocks pass their second read without the honest endpoint (open)

**Found by** an independent tester (a model). On a chain without roots, endpoint A omitted a log of every third block, the honest B trailed by 0.5 or 1.5 s, and a reorg of depth 3 came every 20 s.
Blocks of the new branch were served without the log, at `rechecked_block`, for 13 to 14 s.

**Cause.** [The second read](bug-trailing-endpoint-ignored.md) does not await an endpoint on another branch, since it may have stopped there. The wrong guess was that only such an endpoint shows one.
An endpoint that trails shows the old branch after every reorg.

**Tried,** in `RecheckQueries.query_due_blocks`. With each version, one run of the tester's script saw no incomplete block.

| Version | What failed |
|---|---|
| Await an endpoint until it has shown another branch for `STOP_SECONDS` (10 s). Reset that timer once it has a block that it lacked | Beside a stopped endpoint, a return to an abandoned branch took 13.6 s (three runs), where `test_returning_branch.py` allows 5 s. A forked endpoint with a higher head failed a test of `test_head_delays.py`. Two tests of `test_wrong_network.py` failed too, and passed without it |
| The same, but only while its head is below the stored tip | The test of `test_returning_branch.py` still failed, in one run on a loaded machine, which was not traced. A reorg that does not lengthen the chain is not covered |

Neither was kept. A stopped endpoint and a trailing one answer alike at first, so the wait delays the new branch beside a stopped one. The second version is the one to continue with.

**Test.** The expected failure `test_trailing_endpoint_is_awaited_after_a_reorg`.
