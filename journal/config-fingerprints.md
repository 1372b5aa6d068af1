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
- Two sources that differ only in name would share a fingerprint, and records key their bits by it. An occurrence
  number separates them. Swapping them is harmless, since their rows are equal.
- A source has one `start_block`, and discovery starts there. A value above the parents' would skip creations, so it
  is refused.

A test pins two fingerprints, because a change to the encoding would discard every user's progress.
