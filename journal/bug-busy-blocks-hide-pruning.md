# A pruned contract went unnoticed in blocks with 16 or more other logs

**Found by** an independent tester (a model). The only endpoint had all headers, no old receipts, and omitted one contract's old logs.
The chain went `live` with 25,473 of 29,984 events, in 11 of 11 runs. With 15 served logs a block it stalled rightly. f1caf36 has it too.

**Cause.** A block whose log count may be a hidden cap gets no verdict. That count was compared with the largest response of any task, which is 0 during the first history audit.

**Fix.** The audit's own responses count too. That costs no call.

The tester then lost events at 300 logs a block, but not at 150. A result cap of 1,000 refused the recent window of 8 blocks, so every window had one block.
The history audit now also reads the two newest blocks in that case, which costs one call, or up to three if it is refused. The tester's case then stalled rightly in 2 of 2 runs.

**Remains.** A block with over three quarters of the logs of the largest response still gets no verdict without its receipts, nor does one with a round count.
That applies if the result cap is below two blocks, or if the newest blocks have far fewer logs than the pruned ones.

We first blamed the same cause for the expected failure with 301 logs. A trace showed another: its newest blocks have no logs, so no sampled bloom is exact, and unexplained bits prove nothing. No fix was tried.

**Test.** `tests/ingest/test_busy_pruned_blocks.py`.
