# A proven block keeps a wrong timestamp

**Found by** an independent tester (a model).

**Symptom.** One endpoint's logs have a wrong `blockTimestamp` in a few blocks, and the honest one's logs have none. The wrong ones stayed, at `proven_block`, and a time filter missed those events.

**Cause.** The recheck compares timestamps only with those of a response. The block check has each header, and never compared it. A settlement wanted a query whose logs have the header's timestamp, since on some chains none has.

**Fix.** The block check settles a block whose rows differ from its header. The header wins if a query's logs have its timestamp or none, or if another block of the task agrees with its header.

**Limit.** Until the block check arrives, the timestamp is served as `rechecked`. Closing that takes a header for each block with events.

**Cost.** On a chain whose logs never have the header's timestamp, the block check settles each block with events.

**Test.** The rows `second_read/block_check_corrects_a_timestamp*`.
