# A stopped endpoint confirmed an abandoned branch before the honest one was asked

**Found** by an independent tester (a model). One endpoint was fast and had stopped, and the other was honest and slower. The leader was paused twice for 2.6 s, and abandoned blocks were served until 5.9 s after the reorg, in 4 of 5 reorgs.
The developer (a model) then found two more triggers in virtual time, neither with a pause:

- On a chain with 12 s blocks, polls are 2.9 s apart. A leader that died between the two endpoints' polls left a confirmation that outlasted the 5 s.
- Both endpoints failed for 8 s, as for a leader that is cut off. The stopped one answered first, and abandoned blocks were readable 8.75 s after the reorg.

**Cause.** A confirmation was dated by the newest poll of any endpoint, although the promise needs every endpoint that works to have had its turn.

| Option | Result |
|---|---|
| A lower limit for a pause | Not built. Any limit is passed by shorter pauses, and it covers neither of the other triggers |
| Date it by the oldest of all endpoints' last polls | Not built. One endpoint with 3 s of latency would refuse `latest` beside a healthy one |
| Date it at most 0.9 s after each other endpoint's last answer, less any pause during that request | Built. Readers accept 4 s, so that fits the 5 s, and a slow endpoint holds nothing back |

**Fix.** `_select_poll` in `fork_choice.py`. An answer counts only if its head is linked, and an endpoint that holds a confirmation back is polled within 0.9 s.
An endpoint is left out once its poll has failed, or has taken 0.9 s longer than the last one, at most 2.5 s. When an endpoint recovers, those whose absence began at the same time are polled and awaited again.
The tester's script then had no wrong answer in 5 of 5 reorgs.

**Cost.** When one of several endpoints begins to hang on a chain with slow blocks, `latest` waits once, for up to 0.5 s in the simulation. With 1 s blocks it does not wait.
With 12 s blocks, two endpoints take 17.9 calls for a block instead of 16.7, and its mean delay is 0.53 s instead of 0.39 s, since their polls no longer alternate. With blocks of 0.25 and 2 s, neither figure changes.

**A regression.** The time of an answer was first kept with its head. A head far below the stored blocks is dropped as soon as any request shows the next, and nothing was then confirmed until that endpoint's next poll.
An independent tester (a model) saw a refusal in 26 to 42 of 70 seconds beside an endpoint that was syncing. The times are kept with the endpoint now.

## An outage of all endpoints

A second independent tester (a model) showed that trigger on the real system, for the confirmation and for the second read: after 10 to 18 s without either endpoint, a block that the faster one had wrong was served as `rechecked`.
The first fix covered the usual order of events. Reading it against that report showed five more orders:

| Order | Now |
|---|---|
| A query is answered before any poll | While all endpoints are silent, all are awaited, and none becomes overdue |
| A block's deadline of 30 s has passed during the outage | It lasts for 10 s beyond the recovery |
| The other's poll began in the outage, and fails after the recovery | That failure does not mark it as silent |
| The term changes meanwhile, and inherits a mark | An endpoint that was silent under the last leader gets 0.9 s for its first answer |
| An endpoint fails the first poll of a term | It gets the same 6.5 s as under a running leader, unless it was silent before |

The six rows `new_log_is_omitted_after_*_of_both_endpoints` and the one of the last order had a wrong read before, and are exact. The tester's script had no wrong answer with dropped packets, 503 or a restart.

## A blocked event loop

A review had suspected that a blocked loop counts as an endpoint's silence, since only a pause of the whole process restarts a chain. Two unit tests confirm it: after 8 s a pending poll marked its endpoint as silent,
and after 40 s the second read passed without an endpoint whose query was in flight. Three scenario rows with the whole indexer were exact before the fix, since the mark was cleared in time, and were not kept.

Counting a blocked loop as a lapse was rejected: a block that takes 3 s to decode would restart its chain for good. All timeouts after which the head proceeds *without* an endpoint now use
`get_running_time`, which advances by at most 0.2 s between two ticks of the loop. Timers that only refuse, or that measure the chain or a node's own progress, keep the real clock.

**Tests.** `tests/coordinator/test_paused_leader.py`, and `test_second_read_awaits_an_endpoint_whose_query_spans_a_blocked_event_loop`.
The harness that polls by hand (`tests/coordinator/poller.py`) now treats the endpoint that a test does not poll as overdue, so the earlier expected failure was replaced by these tests of the whole driver.
