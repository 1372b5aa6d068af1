# One worker with a bad link held the calls of all new blocks

**Found by** an independent tester (a model). With over 32 calls a block, the leader gives them to a worker. When that worker lost its large packets, or had 0.9 s of delay, `call_frontier` trailed by 17 to 50 s
beside idle workers. With 128 blocks of state, results were lost for good.

**Cause.** The leader chose the same worker whatever its last task had done, and waited 120 s for a silent one. The worker's small calls succeeded, so it never counted as cut off.

**Fix.**

- If a worker has no result for a new block for 2 s, the leader makes the remaining calls too (`coordinator/call_hedge.py`). It starts with 4, and goes on with four times as many only while the worker has no result. Each output is taken from the side that has it first.
- A node whose task has failed or was overtaken is avoided for 60 s. If all have failed, they take turns, so that a retry never repeats the same choice.

| Other option | Why not |
|---|---|
| Cancel the worker's task after 2 s | A slow provider would lose 2 s in each step, and a leader with the bad link would replace a worker that is only slow |
| The leader makes all calls of new blocks | A catch-up has tens of thousands, and the leader's core is the limit of a chain |
| Hedge while the worker waits for a permit | Both sides would share the rate, and a step would take twice as long. |
| Hedge only with spare rate | The first version. Beside a backfill that takes the whole rate, the bug remained |

**Cost.** A provider that becomes slower than 2 s gets a few calls twice. The delay then rises to twice the worker's wait, up to 16 s, and halves with each fast step. A bad node delays one step by 2 s each minute.
Behind a provider with 1.2 s of latency, a minute at the head took 593 requests, 13 of them the leader's, against 606 before, with the same lag (one run each, before the chunks).

The history is not hedged, since its state is not about to be pruned. There a worker is left after an error, or after 120 s of silence.

**A regression.** At first the leader sent all remaining calls at once. A second independent tester (a model) showed that on a node that executes 64 calls a second, they lengthened the queue that had caused the silence:
`call_frontier` trailed by 16 blocks after 100 s, against 7 without the hedge. With the chunks it trailed by 7 against 8, and 4,600 of 6,340 executed calls were saved, against 4,500 of 6,323.
The tester still saw 14 blocks in one run. That also happens without the hedge: at 62 to 65 calls a second, the lag after 80 s was 13 to 15 blocks in 1 of 8 runs with it and in 2 of 8 without, and otherwise 6 to 9.
In both versions such a node executes 27 to 43% of its calls for no saved result. That was not traced.

Transaction fields were hedged too, and no longer are. A worker returns them in one message, so nothing tells a busy node from a bad link. They need no state, so a late worker only delays them. That is a known issue.

**Checked.** In the tester's script with lost packets, 0.3 s blocks and 128 blocks of state, no sample of the 70 s trailed by more than 3 blocks.
With 0.9 s of delay or HTTP 403, none trailed by more than one block of 1 s.

**Tests.** `tests/coordinator/test_call_hedge.py`.
