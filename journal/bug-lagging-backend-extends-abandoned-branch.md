# A lagging backend brought the abandoned branch back

**Found by** an independent tester (a model). Two of three requests reached a backend that was 12 s late. After a rollback, 3 of 24 chains appended its abandoned blocks again, and served them for up to 12.6 s.

**Cause.** A poll's older [rivals](bug-stopped-backend-brings-back-its-branch.md) were dropped once its branch had grown, and a lagging backend grows with each block.

**Fix.** Growth does not excuse a return to abandoned blocks while a higher rival is served.

**Cost.** Beside a backend that has stopped on the branch in between, a real return waits until it has reached that backend's height.

**Test.** `test_lagging_backend_does_not_bring_the_abandoned_branch_back_block_by_block`.

## Still open: the same before the rollback

The tester's case still fails on 2 of 96 chains, up to 8.1 and 13.9 s after a poll had shown the new branch. Only the first has a trace.

**Cause.** There, no rollback had happened yet. Each poll of the new branch failed, because its headers or its search for the ancestor came from the lagging backend, with nulls
or the stored hashes. So its head was only a rival. When the lagging backend grew past the tip, `_list_rivals` dropped that rival, and the follower appended and confirmed abandoned
blocks. The fix above applies only to hashes that a rollback has removed. The rollback came with the first poll whose reads reached the leading backend.

**Tried.** Keeping every higher rival despite growth. In a model of the case with a random backend for each request, the seeds that confirm an abandoned block fell from 36 of 150
to 2. Both of those had a rollback that stopped too high, after the search for the ancestor had mixed the backends, as the tester once saw. They may depend on the
model's finality depth of 8, and have no test. The change was not kept:

- Two tests of stopped backends fail, since the right branch then waits until it has reached the height of a longer abandoned one.
- Without any reorg, a backend that is 12 s late and gets 9 of 10 requests nearly always has a higher rival. The model's longest time without a confirmation rose from 13 to 33 s.

**Not tried.** Reading this poll's block with the rival as the anchor would tell a lagging backend on the same branch from one on another, and a rival that grows is not a stopped backend's.

**Test.** `test_lagging_backend_confirms_no_abandoned_block_before_the_rollback` is an expected failure. It passes with the change that was tried.
