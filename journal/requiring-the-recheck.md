# Requiring the recheck by default

**Problem.** 0.2.0 served a range after one read, and took it back if the second differed. Beside an honest second endpoint, an independent tester (a model) got a first answer without 37 and 267 events in 2 of 10 runs. Under `"rechecked"`, 10 of 10 were exact.

**Decision.** A chain without `required_assurance` requires `"rechecked"`, unless it has `recheck = false`. The calls are the same, since the second read was already made. [performance.md](../docs/performance.md#at-the-providers-floor) has the time.

## Stores of earlier releases

They store `"fetched"` as an unset field, whether the file named it or not.

| Option | |
|---|---|
| Read the unset field as `"rechecked"` | The watermark of a store of 0.1.0 would fall to nothing, and stay there without a provider |
| Leave it to the file | An unchanged file then fast-forwards, but not after any `apply`. Most clusters would keep the old level |
| The first start gives each such chain the default, as a config change (chosen) | The old config answers until the saved blocks have the level, which those of 0.2.0 mostly have. A file that names `"fetched"` keeps it, and is now stored by name |

Blocks that the provider no longer has [are waived](bug-pruned-blocks-hold-the-default-level.md). Falling back to `"fetched"` would silently drop the second read of all later blocks too,
and marking the pruned blocks as rechecked would overstate them.

## What the change showed

- Stalled chains took all verification slots of a worker: [bug-stalled-chains-take-all-verification-slots.md](bug-stalled-chains-take-all-verification-slots.md).
- A repair now lowers the watermark until its changed blocks are read again. Log filters and the sink took that fall for a rollback, and repeated or reloaded all later rows.
- The block check starts as soon as the recheck ends, instead of 45 s after the backfill.

Tests that fill a chain by hand, count a provider's calls or need a wrong store name `"fetched"` or turn off the block check, and keep their bounds.
