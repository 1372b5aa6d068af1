# The audit took a hidden cap for shard boundaries

**Found by** the provider fault campaign, seed 637703141.

**Symptom.** An endpoint served a range from the shard of its first block, and began to cut responses at 100 logs. The audit found up to seven boundaries,
none of them the real one, and each finding restarted the repair. Nothing was saved for 80 s.

**Causes.**

1. The bisection for a range's start counted a trial that the cap had cut as a failure. So it found the width that holds 100 logs, and stored its start as a boundary.
2. `check_width` assumed that a sample is one response, so that no cap could remove a log between two others. But `read_sample` adds a narrow window from the gap after a cut.

**Fix.** A trial passes if its log count looks like a cap, the omitted block lies beyond its logs, and it has over twice the logs of the faulty response.
The last condition keeps a fault that cuts ranges by width from passing with a round count. `check_width` repeats the wide query, and ends if a cap explains that response.

**Wrong guess.** That the provider's `removed` logs hid the cap's count. They are added after the cut.

**Cost.** One more query when `check_width` sees a difference.

**Tests.** `tests/ingest/test_capped_diagnosis.py`.
