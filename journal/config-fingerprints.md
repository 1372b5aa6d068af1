# Config fingerprints

## Problem

Progress is stored under a source's fingerprint. A fingerprint that covers too little reuses wrong data. One that
covers too much turns a small edit into a backfill of billions of logs.

## Decisions

| Option | Verdict |
|---|---|
| Hash the source's table | Renaming an argument would fetch everything again. |
| A child includes its parent's fingerprint | Adding `OwnerChanged` to a factory would fetch all its pools again. |
| A child includes only which contracts its parent stands for | Chosen. The child's records hold their own creation logs, so the parent's other events don't matter. |

- Logs are stored raw, so names and types matter only through the first topic. The topic count is included only where
  matching uses it: under `"*"`, and for anonymous events. Correcting an `indexed` on a declared address fetches nothing.
- A factory rule includes the whole layout of its event, since that decides where the child's address is.
- `block_timestamps` is included, or switching it on would leave old rows without a time.
- Two sources that differ only in name have one fingerprint, and share one part.
- A source has one `start_block`, and discovery starts there. A value above the parents' would skip creations, so it
  is refused.

A test pins two fingerprints, because a change to the encoding would discard every user's progress.

## Extending a source

One more address or event changed the fingerprint, so the source and its children were fetched again. That is the
most common edit.

| Option | Verdict |
|---|---|
| Coverage per address and event | 45,000 addresses don't fit a row's 64-bit mask, and children have no fixed list. |
| The new source inherits the old one's records below a block | A repair or a deep rollback must then fetch under a fingerprint that no definition has. |
| Reuse a stored superset, and filter when reading | Removal would fetch nothing, but row counts would be wrong, and one missed filter returns removed events. |
| A source is a union of parts, each an ordinary source | Chosen. The scheduler, follower, commit rules and repairs don't change. Readers map several bits to one source. |

The fold of the commit log chooses the parts, because an entry with the parts could be several times the 1 MB of a config.
A later version that chooses otherwise would fetch more, but can't answer wrongly: a part's fingerprint is that of its
own match rule.

Events that the simulator served for each step of `tests/end_to_end/test_extended_source.py`, in three runs:

| Change | Stored before | Added | Served | Both together, which a whole fetch needs |
|---|---:|---:|---:|---:|
| Two more factory addresses | 34,323 | 23,591 | 24,154 | 57,914 |
| One more event of the pools | 57,914 | 34,082 | 34,988 | 91,996 |
| One more factory rule | 91,996 | 9,918 | 10,918 | 101,914 |
| A lower start block | 101,914 | 96,676 | 97,557-97,733 | 198,590 |
| All four at once | 34,323 | 164,267 | 165,324-165,494 | 198,590 |

What went wrong on the way:

- Taking the largest stored subsets first let another source's part displace a factory's own, and with it all its
  children. The property test found it. Each source's previous choice is now a candidate, and a part's weight includes
  its children's rows.
- With parts alone, "all four at once" served 199,804 events: one filter had the addresses of one new part and the topics
  of another, which is the stored part. Separate filters gave 166,975.
- Two filters then made a topic scan look cheaper, and the first step rose from 24,156 to 38,432. A part whose
  addresses fit in one list is now never scanned beside a stored one.
- Dividing 40,000 addresses at the limit of 64 parts took 7.5 s, and 2.5 s once subset tests built no sets. The fold runs
  on the leader's event loop, so that could cost an election. Each part above the limit repeated all set operations.
  They are now cached for one division, and stored regions are merged before they are subtracted. The chosen parts are the same.

| Worst division of 40,000 addresses, CPU seconds, one run on a busy machine | Before | After |
|---|---:|---:|
| One large part and 66 additions of one address | 0.20 | 0.22 |
| 66 additions of 600 addresses | 0.57 | 0.17 |
| 32 sources that all grow at once | 1.72 | 0.23 |
