# A task saved nothing while queries of its last blocks hung

**Found by** `tests/end_to_end/test_crash_recovery.py`: the watermark stayed at 49,999 of a million blocks.

**Cause.** The [check of the log index](bug-trailing-logs-of-quiet-chain.md) read the end of a task before its first query. With two endpoints it also
asked a stopped archive for blocks above its head (campaign seed 791857517).

**Fix.** A response proves the blocks below its last log, whatever the index lacks above. So the check now runs when a header is about to confirm a gap,
which always precedes that gap's last response. It ends at the last block that the endpoint may serve. Once it has found a lag, it discards the ends
of the earlier responses, and covers only the gap at hand.

**Cost.** None.

**Test.** The one that found it.
