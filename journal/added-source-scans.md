# Adding a source that shares its events with a saved one

**Problem.** Under a range cap, a second factory whose pools have the same events as the first was read by one topic scan, since that takes the fewest calls. The scan returned 93% of the saved logs again.
Only the parts of one source were protected from that.

**Change.** If a saved source of children shares an event with an unsaved one, discovery runs separately and the children are listed, in up to 16 lists. A sentinel is not taken from a contract that has such an event,
since the filter's own topics apply to it too.

| On 77,000 saved events, 160 ranges | Saved logs served again | Calls |
|---|---|---|
| One scan | 93% | 781 |
| Discovery and lists | 10.5% | 1,567 |
| And no such sentinel | 8.2% | 1,519 |

It doubles the calls, and saves the provider's bandwidth and the parsing of the whole saved history. Above 16 lists the scan stays.

The rest is mostly fixed: admission's samples, which look for pruning of the new contracts, the samples for sentinels, and the unfinalized blocks. It was 0.2 to 1.0% of 450,000 events
in `benchmarks/added_source.py`, and 4.5% of 30,000 in a run without shared events. **Wrong guess:** that the usual case has a proportional cost. Its backfill returned 10 to 185 saved logs.
