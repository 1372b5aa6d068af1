# One worker with a bad link held the calls of all new blocks

**Found by** an independent tester (a model). With over 32 calls a block, the leader gives them to a worker. When that worker lost its large packets, or had 0.9 s of delay, `call_frontier` trailed by 17 to 50 s
beside idle workers. With 128 blocks of state, results were lost for good.

**Cause.** The leader chose the same worker whatever its last task had done, and waited 120 s for a silent one. The worker's small calls succeeded, so it never counted as cut off.

**Fix.**

- If a worker has no result for a new block for 2 s, the leader makes the remaining calls too (`coordinator/call_hedge.py`). Each output is taken from the side that has it first. Transaction fields are hedged alike.
- A node whose task has failed or was overtaken is avoided for 60 s. If all have failed, they take turns, so that a retry never repeats the same choice.

| Other option | Why not |
|---|---|
| Cancel the worker's task after 2 s | A slow provider would lose 2 s in each step, and a leader with the bad link would replace a worker that is only slow |
| The leader makes all calls of new blocks | A catch-up has tens of thousands, and the leader's core is the limit of a chain |
| Hedge while the worker waits for a permit | Both sides would share the rate, and a step would take twice as long. For that reason a hedge without spare rate also ends with the worker's next result |
| Hedge only with spare rate | The first version. Beside a backfill that takes the whole rate, the bug remained |

**Cost.** A provider that becomes slower than 2 s gets the calls of one step twice. The delay then rises to twice the worker's wait, up to 16 s, and halves with each fast step. A bad node delays one step by 2 s each minute.
Behind a provider with 1.2 s of latency, a minute at the head took 593 requests, 13 of them the leader's, against 606 before, with the same lag (one run each).

The history is not hedged, since its state is not about to be pruned. There a worker is left after an error, or after 120 s of silence.

**Checked.** In the tester's script with lost packets, 0.3 s blocks and 128 blocks of state, no sample of the 70 s trailed by more than 2 blocks.
With 0.9 s of delay, HTTP 403 or no connection, none trailed by more than one block of 1 s.

**Tests.** `tests/coordinator/test_call_hedge.py`.
