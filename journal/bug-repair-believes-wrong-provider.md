# `repair` replaced right events with those of a wrong provider

**Found by** a review of the limits that the manual admits. If `eth_getLogs` omitted or altered logs in the same way twice, `repair` removed the saved events, even proven ones, and exited with 0.

**Fix.** The comparison names a removed log for up to 16 blocks of a segment. The worker reads those blocks' receipts from every endpoint. If a `receiptsRoot` proves such a log, the task fails,
the stored segment stays, and `stall_reason` says why. It costs a header and receipts for each of those blocks and endpoints, and nothing if no log is removed.

An independent tester (a model) broke the first version with 25 s of errors for receipts: a failed read counted as no objection. The second version objected to errors and to its own timeout of 10 s. Another tester passed it with `null` receipts, and stalled it with slow ones and with a dead second endpoint.
Now the chain decides, and not the kind of failure: where roots are usable, a removal needs the receipts, with no overall timeout. An endpoint without any then needs `history_start_block`.

**Rejected.** Refusing to remove any event of a `proven` block. 0.2.0 has labeled wrong blocks as proven, and a stored branch may have been abandoned. `repair` is the remedy for both, so only fresh evidence may overrule it.

**A refused removal stalled the chain for good**, since no command cancels a repair. The leader now gives up once nothing else has been left for 60 s, as it does for pruned blocks,
and the stored events stay. Other failures still wait, or an outage would cancel a repair. `test_command_is_abandoned_once_only_refused_removals_are_left` shows both.

**What remains.**

| | Why |
|---|---|
| The chain has no usable root, or all endpoints forge the header too | Their answers equal those of an honest provider that corrects false stored logs, which is the command's purpose. A strict xfail shows it |
| Only one removed log in each of a segment's first 16 changed blocks is checked | That bounds the calls. If all of those are false, later right ones can go with them |
| `prune --inherited` beside an original that is only switched off | Nothing in the bucket tells it from one that is gone. The option is the operator's statement of that |

**Test.** `tests/end_to_end/test_proven_removal.py`.
