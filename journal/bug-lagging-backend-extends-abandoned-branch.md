# A lagging backend brought the abandoned branch back

**Found by** an independent tester (a model). Two of three requests reached a backend that was 12 s late. After a rollback, 3 of 24 chains appended its abandoned blocks again, and served them for up to 12.6 s.

**Cause.** A poll's older [rivals](bug-stopped-backend-brings-back-its-branch.md) were dropped once its branch had grown, and a lagging backend grows with each block.

**Fix.** Growth does not excuse a return to abandoned blocks while a higher rival is served.

**Cost.** Beside a backend that has stopped on the branch in between, a real return waits until it has reached that backend's height.

**Test.** `test_lagging_backend_does_not_bring_the_abandoned_branch_back_block_by_block`.

## The same before the rollback

The tester's case still failed on 2 of 96 chains, up to 8.1 and 13.9 s after a poll had shown the new branch. Only the first has a trace.

**Cause.** There, no rollback had happened yet. Each poll of the new branch failed, because its headers or its search for the ancestor came from the lagging backend, with nulls
or the stored hashes. So its head was only a rival. When the lagging backend grew past the tip, `_list_rivals` dropped that rival, and the follower appended and confirmed abandoned
blocks. The fix above applies only to hashes that a rollback has removed. The rollback came with the first poll whose reads reached the leading backend.

**Tried.** Keeping every higher rival despite growth. In a model of the case with a random backend for each request, the seeds that confirm an abandoned block fell from 36 of 150
to 2. Both of those had a rollback that stopped too high, after the search for the ancestor had mixed the backends, as the tester once saw. They may depend on the
model's finality depth of 8, and have no test. The change was not kept:

- Two tests of stopped backends fail, since the right branch then waits until it has reached the height of a longer abandoned one.
- Without any reorg, a backend that is 12 s late and gets 9 of 10 requests nearly always has a higher rival. The model's longest time without a confirmation rose from 13 to 33 s.

**Fix.** Growth still lets a poll store its blocks, so the watermark is never held up. It confirms them only if, for each rival with a later timestamp or height,
parent hashes lead from the rival to its own head (`head/parent_links.py`). A read beside the rival as the anchor would not do, since a gateway may split batches.
A single rival that continues a branch which a rollback has removed counts as a stopped backend's, which keeps those two tests passing.

The test on real processes then showed two more ways in which the rival was lost:

- If all reads by number reach the lagging backend, the probes miss the rival. It now counts for 10 s after its poll anyway, if the URL has shown a recurring head in the last minute.
- From a latency of 0.25 s, polls overlap. The lagging backend's poll has less to prefetch and superseded the other, whose head was never recorded.
  It now waits for an earlier poll with a higher head, and a higher head that arrives too late for its step is recorded.

A second independent tester (a model) showed that all of this assumed a higher new branch. With 20 blocks replaced by 10, 5 of 8 chains served abandoned events for up to 15 s.
Behind a URL with a recurring head, a lower rival now counts too while it is new: for 10 s, or with several of them for 20 s or twice the interval between the last two.

The lower poll was at first dropped, and the [chain id call for each new head](bug-fork-with-other-chain-id.md) let a stopped backend's polls overtake those of a shorter reorg. At 0.4 s of latency, that tester
saw abandoned events on 4 of 28 chains, and on 0 of 20 before these changes. Later polls now wait for one that shows a reorg (`test_overlapping_polls_of_a_stopped_backend_do_not_hide_a_shorter_reorg`).

In the model, before those additions, with a lag of 12 blocks, 3 polls a block and 40 seeds each:

| Calls on the lagging backend | Seeds that confirm an abandoned block | Without a reorg, block intervals with a confirmation |
|---|---|---|
| 50% | 6 before, 0 after | 74% before, 73% after |
| 67% | 11, 0 | 42%, 38% |
| 90% | 37, 0 | 60%, 41% |

On real processes, 12 chains with a lag of 3 or 12 s and 50 to 85% of the requests on the lagging backend were read each second for 70 s, in one run of each kind:

| Latency | Chains that served abandoned events over 5 s after the reorg | Answered reads of `latest` |
|---|---|---|
| 0 | 3 before, 0 after | 62% before, 66% after |
| 0.3 s | 5, 1 | 73%, 46% |

That one, at 6 s and 85%, has no trace, so it is not known when a poll first showed its reorg.

**Cost.** The last columns, and up to 4 requests for headers in a poll with such a rival. Where timestamps follow from the number, the right branch stays unconfirmed
until it has reached the height of a stopped backend whose branch was never stored.

**After a shorter reorg,** the tester's case still failed on 2 of 16 chains, and the model on 4 of 400 seeds at 67% and 11 at 90% (`test_rare_interleaving_confirms_no_abandoned_block_after_a_shorter_reorg`).
In the 4, the lagging backend's higher head caused a rollback to its branch. In the 11, only one head of the new branch was polled, and it expired after 10 s.
The case with a stopped backend and 0.4 s of latency failed on 6 of 42 chains. [Disputes](bug-lagging-node-outvotes-shorter-reorg.md) fixed these.

**Limits.** If the chain returns to an abandoned branch and shows only one head there, while the lagging backend grows, every answer equals that of a stopped backend
beside a healthy one. The second head tells them apart.

**Tests.** `tests/coordinator/test_lagging_backend_simulation.py`, `test_lagging_backend_confirms_no_abandoned_block_before_the_rollback` and the three tests after it,
and `test_growing_backend_confirms_no_abandoned_block_after_a_poll_has_shown_the_reorg`.
