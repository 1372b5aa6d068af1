# An added endpoint is not awaited for saved blocks

**Problem.** Endpoint A has omitted a log from both reads of a block, and the block is served. `apply` adds B, which is honest. Until B has read that block, the answer still lacks the log, at or below `rechecked_block`.

**No answer can be both available and exact then.** Take two deployments that differ only in whether the chain has that log. A's responses and the store are equal in both, and so is every response of B
until B is asked about that block. So until then a query of the block gets the same treatment in both: an answer, which is wrong in one, or a delay or refusal, also where nothing is wrong. That holds for each unread block, and most queries span the history.

| Option | What the user gets | |
|---|---|---|
| Lower the level to what B has read | No lookup and no `latest` for one read of the history at B's rate: 5.6 hours for the brief's 200,000 calls at 10 a second (computed). Streams and sinks stop too | Most additions are a fallback for availability, and would cause the outage that they are to prevent |
| Keep the watermark, but lower `rechecked_block` | The same answers. The watermark lies above the level that it requires, and `rechecked_block` falls without a rollback | It breaks two promises and corrects no answer |
| Read first what a query needs | A lookup by address or hash needs the whole history | The first option, with more code |
| Let `apply` wait for B | The same answers, and every later change of the config waits for hours | It corrects no answer |
| **Keep serving, read all of it on B, and say how far that is** | No answer is worse than before the `apply`. Each wrong block is withdrawn and repaired when B reaches it | Chosen |

A user who distrusts A waits until `verification_warning` is null. That makes the warning a promise, and it was not kept: [bug-warning-ends-before-added-endpoint.md](bug-warning-ends-before-added-endpoint.md).
Blocks that are saved but not yet served do wait for B.

The known issue stays, with its expected failure `test_level_of_saved_blocks_waits_for_an_added_endpoint`.
