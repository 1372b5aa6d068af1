# A pruned contract went unnoticed in blocks with 16 or more other logs

**Found by** an independent tester (a model). The only endpoint had all headers, no old receipts, and omitted one contract's old logs.
The chain went `live` with 25,473 of 29,984 events, in 11 of 11 runs. With 15 served logs a block it stalled rightly. f1caf36 has it too.

**Cause.** A block whose log count may be a hidden cap gets no verdict. That count was compared with the largest response of any task, which is 0 during the first history audit.

**Fix.** The audit's own responses count too. That costs no call.

**Remains.** A block with over three quarters of the logs of the largest response still gets no verdict without its receipts, nor does one with a round count.
The tester lost events again at 300 logs a block, but not at 150. Reading a window of at least two blocks first is left to try.

**Test.** `tests/ingest/test_busy_pruned_blocks.py`.
