# One function chooses the head

**Problem.** Six classes could each veto a branch, and each had its own memory of the polled heads. Every new fault got a further rule in one of them. One lock covered a whole step,
so each poll waited for the calls of every other. Four refusals hit honest providers: behind a load balancer with a late backend, beside a hanging endpoint, in a catch-up of unfinalized blocks,
and behind a provider that is barely faster than the chain.

**Design.** Shown heads are candidates in a `BlockTree`, and `choose_head` drops them by three rules ([architecture](../docs/architecture.md#choosing-the-branch)). Polls, links, reads and commits are separate tasks.

## Options

| Question | Option | Result |
|---|---|---|
| When is a head gone? | After 10 s, as before | Each reorg behind a late backend refuses `latest` for its delay plus 10 s |
| | After 32 or 128 responses without it, requested at once | Chosen, but with the 10 s where a late backend may replay the new branch. A reorg costs 32 calls and a round trip on one node, and about 200 behind a late backend. A backend with a tenth of the requests is missed by 128 with a calculated probability of 1 in 700,000 |
| What is served in a conflict? | `latest` falls to the common ancestor | Rejected: `latest` means a head that a provider has reported |
| | Nothing is committed for 3 s, so the last confirmation stands | Chosen. It was valid for 4 s anyway, and most conflicts end before |
| A backend that is later than that | Trust the later timestamp | Rejected: many chains derive it from the number, and a chain can return to an older block |
| | The backend was seen below the old head after a longer branch had appeared | Removed: a third backend can be the source of that branch |
| A catch-up | Link down from the head first | Chosen, with the logs fetched meanwhile. 600 headers take 24 s at 25 calls a second |
| | Confirm below a block that a read beside the head names | Removed: it served the fork of a stopped backend |
| A first poll that hangs | Wait 5 s | [Served abandoned blocks](bug-hanging-endpoint-holds-up-the-head.md) |
| | Wait until the chain grows, and not at all if the endpoint was silent under the last leader | Chosen. A node that grows has not stopped, and a running leader would not wait either |
| The chain id of each new head | Check it once a second | It would save 0.07 calls a block at 0.2 s blocks, and serve the blocks of [another chain](bug-fork-with-other-chain-id.md) for that second. Rejected |
| | Poll a chain with blocks below 0.22 s once in 3.75 blocks | Chosen. At 0.2 s, the median delay is 0.49 s and the p99 0.85 s, where polls of 0.6 s had 0.45 and 0.74 s |

## Results

`tests/coordinator/test_head_simulation.py` runs the real driver in virtual time. These are 20 seeds of 60 s for each row (30 s with the subscription), with a reorg of up to 4 blocks every 15 s unless the row differs.
A read waits up to 2 s. No run had a block readable that was abandoned over 5 s before. Behind a load balancer, the check adds the time of 8 polls for each prompt backend's turn, since until one is reached nothing shows the reorg.
That allowance hid a fault, which an independent tester (a model) found: an ancestor that only a search had found was confirmed. `test_shown_reorgs.py` counts from the first response that shows a reorg.
The old follower cannot run in this harness. An independent tester (a model) had seen it refuse up to 131 of 156 reads behind a backend that was 1 s late.

| Provider | Reads of `latest` answered |
|---|---|
| One node, also with failovers, shorter reorgs or a subscription | 100% |
| One node with 1 s of latency | 96% |
| A second node that is 1.5 s, or 12 s late, with failovers | 100%, 99% |
| One of four backends is 1.5 s late, with a reorg every 6 s | 60% with timestamps that follow the clock, and 21% with those that follow the numbers (4 seeds). It was 100% while 128 responses replaced the 10 s |
| One of two backends is 12 s late, and the new branch is longer | 83% and 72% (4 seeds). It was 99.9% with the removed rule |
| One of two is 8 s late, batches are split, and half of the reorgs are shorter | 94% |
| Nine of ten are 12 s late | 26% |
| A node, or a backend, has stopped on an abandoned branch | 55%, 54%: the first block after 30 s ends it |

With real processes behind 1 s of latency and a reorg every 15 s (`python -m benchmarks.head_freshness --latency-ms 1000 --block-time 2 --reorg-interval 15 --seed 1036044415`, one run each on a busy machine),
311ec84 refused 18% of the reads, the old follower with today's reads of logs 13%, and this one none.

With a subscription and a round trip of 150 ms, a block is committed 225 ms after it was mined, which is half a round trip and one for its logs, at 1.17 calls a block.

## What went wrong

- **A burst counted as clean if all its responses had one hash.** A late backend shows another head of the same branch, so the bursts backed off, and 40% of the reads were refused. They now go on while the contested head is absent.
- **A head that reappeared always got 10 s.** A late backend that was still below it reaches it later, which is no sign that samples miss a backend.
- **Responses counted as absence while their own head was not linked.** After an outage, a healthy endpoint's higher head made its stored tip vanish, and the chain was rolled back to another endpoint's fork.
- **A rollback dropped all shortcuts.** The catch-up then appended a stopped backend's blocks again, and rolled them back once a second.
- **A shortcut outlived a handover.** It led into blocks that were no longer stored, which looked like a fork below finality in one test and caused an endless search in another.
- **An empty store started on the highest head that had a finalized block.** That was a forked endpoint, since the leading one lacked the tag.
- **The follower became fast enough to read new blocks before the first admission**, and so with a filter under which the endpoint omits system logs. It now waits for that.
- **Responses that overtook each other looked like a load balancer.** At 1 s of latency, each reorg then waited for 128 samples, and 15% of the reads were refused. Starting the samples a round trip earlier did not help by itself.
- **A head was dropped only in a conflict.** A URL showed block 5,000 of another network, and was then corrected. That head passed for a descendant of the tip, and the follower waited for its blocks.
- **Any head that a worker had seen first, or that had once returned, got 10 s in every later conflict.** An independent tester (a model) had one honest node refused for 10 to 15 s at a time, and its workers stopped too.
- **Only growth dropped a stopped backend.** A store that had started on its fork stayed refused on an idle chain, although the `finalized` tag was 980 blocks above it.
- **A catch-up fetched its last 128 headers in one round.** At 14 calls a second the watermark stood still for 12 s. A round now queues half a second of calls.

## Limits

- **The package is not as small as planned:** about 4,200 lines instead of 2,500. It had 5,236, of which 717 were moved to `record_checks`. The choice itself takes 720. Skipped numbers, broken links, handovers, disputes below finality and polling kept their size.
- The first version served four faults that 311ec84 refused, since each looks like an honest provider: [cases 6 to 9](undecidable-branches.md#6-all-samples-miss-a-backend). Both are refused again. The other rows of the table with a late backend were measured before that.
- An empty store still waits for the timeouts of an endpoint that hangs. A wait of 3 s was built and removed: beside a slow endpoint, the store could start on another history for good.
- A reorg that needs `accept-reorg` names that command only once no endpoint has the stored blocks.
