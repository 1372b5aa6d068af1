# Who decides that a fraction has been rounded

**Problem.** `amount / 1e18` is a `DOUBLE` as a result, and exact within a comparison or a cast. The rewriter alone knew which
was which, from lists of syntax and of type names. Five kinds of wrong answer came from gaps in those lists.

| Option | Result |
|---|---|
| Longer lists | Ends the known cases. Macros such as `nullif` and `cast_to_type` compare or cast without any such syntax, so no list can be complete |
| Refuse every comparison of a `DOUBLE` that comes from a `BIGNUM` | Simple, but refuses `HAVING volume > 100` on an alias, and `amount / 1e18 > (SELECT avg(...))` |
| Compare a fraction with any `DOUBLE` exactly | `amount / 1e18 = (SELECT max(amount / 1e18) ...)` would match no row |
| **Classify each operand in the bound plan** | Chosen. It needs no further binding, and runs only if the plan converts a wide integer |

An operand is *exact*, *rounded* (it has an exact form with a `BIGNUM`, and the plan has a `DOUBLE`), or *floating point* (the
query has asked for a `DOUBLE`, or reads one from a column or an alias). An expression whose bound type is a boolean or an exact
number must not have a rounded operand, unless another one is floating point. A finding starts the rewriter, and is an error if that
changes nothing. So a gap in the rewriter is now a refusal.

**What went wrong on the way.**

- DuckDB puts an alias's expression in place of its reference, so `WHERE x > 1` looks like a direct comparison. Only the
  location tells them apart. It also folds `1/3` and `0.5::DOUBLE` into constants that look like `1e-6`, with the same remedy.
- `nullif(a / 1e18, 0)`, `a / 1e18::BIGINT` and `BETWEEN 0 AND` a `DOUBLE` were refused at first. Each got a rewrite.
- A comparison with `NULL`, as in `$minimum IS NULL OR a / 1e18 > $minimum`, was refused. The rewriter had misspelled the kind of that literal, so
  `IN (1, NULL)` had always rounded. 900 random queries on both releases showed it.
- `> ALL (SELECT 1e0)` passed, since DuckDB plans it as a comparison with `max`.
- The check first refused every `DOUBLE` with exact sources, which is much ordinary SQL: [bug-sql-refuses-double-operand.md](bug-sql-refuses-double-operand.md).
- The rewriter took any arithmetic in the select list for a group key unless it had one of five aggregates, and left its copies
  alone. The new check turned that silent rounding into refusals, which is how it was found.
