# Each block of a slow minority fork refused finalized blocks again

**Found by** an independent tester (a model), as a regression of the [disputes for heads below finality](bug-disputes-exempt-three-kinds-of-head.md). The second of two URLs forks at the tip and mines every 65 s.
Long after the fork was finalized, each of its blocks got the blocks above it refused for about 32 s: 203 of 456 reads.

**Cause.** Each new head counted as a move away from the stored branch. An overruled conflict is forgotten after 60 s, so the next block began another dispute.

**Fix.** A head at or below the finalized block disputes nothing once the stored branch has grown more than 30 s after the endpoint moved to that fork.
Another ancestor, an agreement or a rollback restarts the 30 s.

**Rejected.** Keeping the overruled conflict for as long as the endpoint disagrees. The fork's first block would still cause a refusal, and a move from the fork to a real reorg would dispute nothing.

**Cost.** No calls. If the chain later moves to that same fork, a late endpoint confirms the abandoned blocks until it follows, the fork passes the finalized block, or [only the fork grows](bug-overruled-fork-hides-next-reorg.md).

**Test.** `test_slow_fork_below_finality_disputes_blocks_only_if_its_ancestor_changes`.
