# `stalled` appeared near the end of a slow backfill

**Found** while measuring [the remaining time](remaining-time.md) at 10 calls a second.

**Cause.** The follower's last error counts until its next commit. A reorg gives an error for a second or two, and at that rate a catch-up commits only every 10 to 20 s. So the status said "cannot confirm the head" while the logs were being read.

**Fix.** In a catch-up, errors are a stall after 10 s without a commit only if they have spanned 5 s. Otherwise they are after 28 s.

| The demo chain with a reorg every 15 s, 20 seeds in virtual time | Before | Now |
|---|---|---|
| Runs with a stall | 11 | 5 |
| Stalled seconds in all | 81 | 21 |
| Most in one run | 18 | 9 |

**Tried first.** A conflict's error ended with the conflict. The same reorg then showed as "its head has changed" for up to 16 s.

**Cost.** A catch-up whose only error is followed by a call that hangs gets its reason after 28 s instead of 10.

**Left.** Two reorgs between two commits, and a refusal of `latest` while the last 32 blocks take over 10 s. Both are true statements about a chain that goes live seconds later.

**Test.** The last one of `tests/coordinator/test_head_stall_reasons.py`.
