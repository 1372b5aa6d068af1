# A hidden result cap that drops logs of inner blocks lost events

**Found by** an independent tester (a model). The provider kept the first N logs by address, and returned them sorted by block. With
N = 1,000 on half of the calls, 11 of 19 backfills ended `complete` with events missing, one with 2,895 of 12,226. With N = 199 on every
call and a silent limit on addresses, 1 to 13 of 6,006 were missing.

**Cause.** `RangeProof` assumed that a cut response in block order is a prefix or a suffix. So it distrusted only the ends of a
response whose count suggested a cap, and accepted the span between its first and its last log. `HeadLogReader` did the same, which mattered while its receipt check was suspended.

**Fix.** A response is *suspect*, and proves nothing, if its count is the endpoint's largest so far, a round one, or `truncation_count`.
`CapCheck` repeats its query without the last block that had logs. A cap fills that response up to the same count, and the range is then halved.
A complete one has the same logs in fewer blocks, and is accepted even if its own count is round. A width that gave the same suspect count twice is shortened by a block.
Backfills, catch-ups, repairs and `verify` share that code. At the head, one more query reads the inner blocks. A single block with such a count was already read from its receipts.
12 of 12 runs of the tester's two cases were then exact.

**The first attempt** (96b32a0, undone in a82ab7a) had the same suspects, but requested half of the range again, and distrusted that response too if its count was round.

- A constant log rate makes every count round. One log a block took 683 calls instead of 64, and 100 logs a block 5,531 instead of 149.
- Eight end-to-end tests failed. Four count the events that an `apply` fetches, and any check of the largest response has to read it again, so they now exclude those queries.
  Three needed one response of exactly 2,000 logs to become one segment, and now have a third block of logs.

**Cost.** One call and nearly one response's logs for each suspect. One log a block under a range cap of 1,000 took 78 `eth_getLogs` calls instead of 66,
and 50 logs a block under a cap of 10 took 232 instead of 131. Responses of about 50 logs took 948 calls instead of 871. Each is from one run.

**Rejected.**

- Trusting an endpoint once it has cut only at an end, or a round count once a larger response has arrived: the cap may apply to only some calls or backends.
- Checking a few blocks of the suspect response: a cap may have dropped a single log.
- Accepting any narrower response that agrees. At a constant rate, caps of 1,000 and 500 on two backends cut a range and its half to the same logs. So it must have over half of them.
  An independent tester (a model) then lost events to caps of 1,000 and 1,024 at 50 logs a block.
- Accepting two round counts that differ by a round count. Caps of 1,000 and 1,100 at 100 logs a block still lost events.

**Two backends.** A narrower response with a round count is now narrowed once more. Of three different counts, two caps explain at most two, so one response is whole.
At the head, inner blocks with a round count are requested again in two parts. At exactly 50 logs a block, 80 ranges of 20 blocks take 304 calls instead of under 240.
No fixed number of queries closes the general case: k caps that each differ by one block's logs send the same k responses as an honest provider at a constant rate.
The expected failure is `test_caps_of_three_backends_do_not_corroborate_each_other`.

**A regression of the fix**, found in a review. Where every count is round, a range that had shrunk to two blocks never grew again, since only a usable response raised the limit
or allowed another narrower query. After a few timeouts the task read each remaining block from its receipts. A block read now resets the check, and one with a round count raises the limit to 8 blocks.

**Still open.** A cap that is not round, and that a larger response has exceeded, has no suspect count until one response is refuted.
No rule on counts closes that. An honest provider with N logs in a range, and one with N + 1 whose cap of N drops an inner log on that call, send the same response.
Only a second call that includes the log's block tells them apart. It may be any block, so every range would have to be read twice.
With N = 333 on half of the calls, 1 of 30 backfills lost events. An attempt also checked each response without a forecast, with under a third of it, or under a range workaround.
Then 0 of 24 did, but 4 of 36 campaign seeds stalled on an overloaded machine, three of which had passed before. It was not kept, and the cause was not isolated.
A second experiment made every range response of 16 logs or more suspect. `test_cap_below_an_earlier_response_loses_no_event` then passed, and 80 ranges with one log a block took 193 calls,
where the test allows 160. Each ran once.

**A third attempt** left the suspects as they are. `FilterStream` repeated every other response of 16 logs or more without its last block with logs, and made it suspect unless the counts agreed.
The second response has fewer logs than the first, so one cap cannot have cut both, whichever calls it applies to.

| | Without it | With it |
|---|---|---|
| Fetches that lost events to a cap of 77 that begins after a larger response, on a mock | 17 of 30 | 0 of 30 |
| The same, with the cap on half of the calls | 13 of 30 | 0 of 30 |
| Calls for 80 ranges with one log a block | Under 160 | 195 |
| Calls for 600 sparse ranges with sentinel events | Under 750 | 1,330 |
| Events fetched by an `apply` that adds 164,267, besides the checks of suspects | Under 175,708 | 368,028 |
| Saved events fetched again after a crash | At most 100 | 102 and 128 |

The last four rows give a test's bound, and one run. So it closes the loss in range fetches, and about doubles the calls and bytes behind every honest provider.
It failed 3 of the 667 tests of `tests/ingest` and 7 of 30 selected end-to-end tests. Nine exceeded a bound, two of them in the crash recovery test. One had a refused connection, which was not traced.
It is not in the product, since those bounds would have to be raised, and the campaign has not run with it. It changes nothing for three round caps, nor at the head, which checks a sample of such responses.

Not tried: reading again only a response whose count has occurred before, and fetching the earlier range again if it proves cut. That should cost far less, but misses a cap that cuts one response.

The audit takes such an omission for a fault of the range, and adds a `max_range` or `boundaries` workaround. That costs calls, but also fetches the served blocks again.

**Tests.** `tests/ingest/test_cap_order.py`, and the campaign's `hidden_cap_order`.
