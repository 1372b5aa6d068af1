# A lagging backend brought the abandoned branch back

**Found by** an independent tester (a model). Two of three requests reached a backend that was 12 s late. After a rollback, 3 of 24 chains appended its abandoned blocks again, and served them for up to 12.6 s.

**Cause.** A poll's older [rivals](bug-stopped-backend-brings-back-its-branch.md) were dropped once its branch had grown, and a lagging backend grows with each block.

**Fix.** Growth does not excuse a return to abandoned blocks while a higher rival is served.

**Cost.** Beside a backend that has stopped on the branch in between, a real return waits until it has reached that backend's height.

**Still open.** The tester's case now fails on 1 of 48 chains, for 13.9 s. That run had no trace, so its cause is unknown and it has no test. The tester once saw the search for the ancestor
mix both backends and roll back too little.

**Test.** `test_lagging_backend_does_not_bring_the_abandoned_branch_back_block_by_block`.
