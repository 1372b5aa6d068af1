# `latest` stayed refused after a low rate limit had ended

**Found** by an independent tester (a model): after 75 s at 30 calls a second, with a reorg or a burst every 3 s, nothing was answered for 45 s. `stall_reason` said to point the URL at the right network.

The same workload in virtual time, with the follower's state printed each second, showed three causes.

| Cause | Fix |
|---|---|
| The learned rate rose from 32 to 111 calls a second in 40 s. Once it jumped, the head was live within 2 s | The limiter leaves a limit sooner once its refusal is overdue |
| The link of an abandoned head fails, and after 10 s without a commit that dropped the 330 headers which a catch-up had fetched. A round of 128 headers also kept the polls waiting | A further link counts as progress, and the failure of a head that is gone counts for nothing. A round has 2 s worth of calls |
| After a reorg below finality, the check of the base block fails until the rollback | Its text now says that such a reorg ends by itself |

| | Before | Now |
|---|---|---|
| First answer after the limit, five seeds | Over 50 s once, and 30 to 45 s (the first after only 60 s of the limit) | 6, 16, 32, 35 and 37 s |
| Handover of 600 blocks at 20 calls a second, a reorg every 4 s, eight seeds | 36, 39, 71, 103, 167, 180 s, and twice over 200 s | 50 to 110 s |

**Cost.** The two seeds that never had a reset take 11 and 19 s longer, probably because polls now get their turn.

**Wrong guess.** I expected the follower's fix to shorten the recovery. Alone it did not: three of five seeds still had no answer after 50 s.

**Not changed.** Under the limit, abandoned heads pile up: none may be dropped while a later head of its endpoint is unlinked, and linking them takes all calls. Dropping them sooner [has served abandoned blocks](review-of-head-tests.md).
The same stalls a chain with 12 s blocks, a reorg every 15 s, and 2 or 3 calls a second. It goes live without the reorgs. Linking one head at a time, the newest first, changed nothing in six such runs, and was not kept.

**Test.** `test_frequent_reorgs_do_not_restart_a_catch_up_under_a_rate_limit`.
