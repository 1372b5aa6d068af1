# The audit takes a hidden cap in contract order for a range limit (open)

**Found by** the provider fault campaign, seed 848845292 with `--sudden-share 0.8`. It stalled in 3 of 5 runs, with up to 366,535 calls and no `stall_reason`. No event was wrong.

**Cause.** A cap of 372 begins after responses of 10,000 logs. `AuditReader.may_be_capped` rules out a cap for a log that is missing between two others,
so the diagnosis searches for the widest range that has it. In dense blocks that gave a `max_range` of 3, 131 and 155. It then applies to 60,000 sparse blocks,
where a pruned backend makes each range take about 10 confirmations, and it outlasts the cap.

**Wrong guess.** A loop in the [check of suspect counts](bug-cap-that-drops-inner-logs.md). The trace of the slowest task showed only those confirmations.

**No fix has been tried.** One must store the count as a cap, and still fetch the served blocks again and restart running proofs, which today takes a changed workaround.

Seeds 848845298 and 971214872 have stalled beside a lagging backend. Each passed in its one traced run, so their causes are unknown.

**Test.** The expected failure `test_cap_that_drops_inner_logs_gets_no_range_workaround`.
