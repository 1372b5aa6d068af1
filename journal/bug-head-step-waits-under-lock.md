# A step that could not succeed held up all polls

**Found by** independent testers (models) as two leads, and then reproduced by the tests below. The follower handles one poll at a time, so each wait in a step delays all endpoints.

| Symptom | Cause | Fix |
|---|---|---|
| The chain was stalled with "the head block changed during the poll" | A shorter reorg had removed the poll's head. The anchored read took that for a gateway whose `latest` is ahead, and retried for 7.5 s plus 40 round trips | It gives up once the endpoint shows another head that is no higher |
| A hanging `eth_chainId` of one endpoint refused `latest` for 19 s | Only if that endpoint was on another branch: its step repeated the call that had just timed out, and waited for it | After a failed check, a step does not wait for the next one |

**Cost.** In both cases the step fails, and the next poll repeats it.

**Tests.** `test_head_that_a_shorter_reorg_has_removed_is_not_requested_again_and_again`, `test_hanging_chain_id_of_a_forked_endpoint_does_not_stop_the_polls_of_the_other`.
