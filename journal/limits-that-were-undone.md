# A SQL process for each key, and views within `--cache-gib`: built and removed

Both are in fa589dfd. An independent tester (a model) showed that each was worse than the limit that it removed, so both are known issues again, with strict expected failures.

## A SQL process for each key

**Problem.** Engines and fragment processes serve one key after another, so an exploit of DuckDB could see and falsify later queries.

**What was built.** A client bound its socket to an abstract address that ended in a hash of its key's name. The dispatcher got that from `accept`, reused only a process of the same owner, and otherwise
closed the oldest idle one and forked. Shared layers of views were built under no key's name.

| The tester's figures: 24 keys in turn, one API process, 3 cores | Shared processes | One for each key |
|---|---|---|
| A small query, p50 | 13 ms | 117 ms |
| `GROUP BY` of 20,000 rows, p50 | 88-102 ms | 234-258 ms |
| The same, 10 a second: p50, highest | 98 ms, 0.2 s | 1,330 ms, 18.4 s |

`benchmarks/overload.py` at 5 queries a second from 100 keys agreed: a p50 of 139 instead of 42 ms.
I had expected the 30 to 60 ms of [the first estimate](sql-confinement.md), and had landed it before measuring. A pool has four engines, so from five keys on every query starts cold processes.

| Not built | Why |
|---|---|
| A warm spare | It hides the delay at a low rate. The third row is CPU time, which stays |
| A larger pool | 4,000 keys exceed any |
| Forking after DuckDB has opened its database | Its threads do not survive a fork. A single-threaded fragment process might, which is the next thing to try |

## Views within `--cache-gib`

**Problem.** A view's layers are outside the cache's limit.

**What was built.** The layers counted against the capacity and displaced cached segments. A write beyond it failed, and merges and reads of old blocks stopped at seven eighths.

**What failed.** A view of 41% of the limit stopped for good. A catch-up layer must fit beside the old stack, only a merge shrinks that, and a merge needs room for a second copy. Layers that are kept for 30 s took up to ten times the view.
Deployments have sized the limit without their views, so an upgrade could stop one that worked. A fix has to delete retained layers on demand and rebuild a stack that it cannot merge.

The same test showed that a failed write of a layer was reported as "The SQL process stopped". That is fixed: `test_full_disk_is_named_as_the_cause`.
