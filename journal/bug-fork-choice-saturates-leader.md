# The fork choice took a whole core behind an honest load balancer

**Found by** the fault campaign, and made repeatable by an independent tester (a model): one of three backends 1 s late, 0.1 s blocks and a reorg every 0.5 s. The stall outlasted the reorgs by over 40 s.

**Cause.** After every response, each pair of branches was compared with each head, and each comparison walked the whole backlog. The samples that would have ended the conflict then came too slowly.

**Fix.** `find_fork` walks down from the lower head, so it costs the fork's depth. A branch is compared only with the highest one and the four that were shown last: a comparison can only remove a branch, so fewer of them only prolong a refusal.
An update that takes over 5 ms is followed by a pause of four times that, up to 0.5 s. Each commit still makes its own choice.

| Unstored branches | One choice before | After |
|---|---|---|
| 20 | 59 ms | 5 ms |
| 60 | 1,401 ms | 29 ms |
| 120 | 6,135 ms | 82 ms |

These are single runs on a busy machine. In the tester's case the watermark now reaches its target 9 s after the last reorg, with the coordinator at 23% of a core.

**Test.** `test_cost_of_a_choice_is_not_cubic_in_the_number_of_branches`.
