# Exact arithmetic in SQL

An independent tester (a model) had to rewrite ported SQL: `amount0 * -1` and `amount0 * fee` were refused, and `WHERE amount0 > 0.5` failed with
DuckDB's own type error. DuckDB 2.0 has only `+`, `-` and comparisons for `BIGNUM`, and no common type for it and `DECIMAL`.

## Finding the types

| Option | Outcome |
|---|---|
| Overloaded macros | Failed earlier, see [sql.md](sql.md) |
| Match the plan's calls to the tree by location, as `abs` did | Failed. `a * b` in `a * b * c` has no location, nor has a lambda's body, and an expression has that of its alias's reference. And `a > 0.5` has no plan |
| A macro that selects a struct field by `typeof` | Not built. Each level repeats its operands, so a chain grows exponentially |
| Bind a copy in which each operand is wrapped in a labeled `CASE`, and comparisons compare `IS NULL` | Chosen |

The copy is bound only if the query would be refused, has `abs`, or rounds within a comparison or a cast. The checks of the plan still run on the result, so a
missed expression is refused. In a `SELECT` with groups equal expressions share a label, or `GROUP BY` would not match them. A label makes its operand
non-constant, which broke `round(x, k - 1)` with a constant alias `k` beside an `abs`; a second attempt labels only `*`, `//`, `%` and `abs`.

## Fractions

An expression of integers and decimals is an integer expression over a power of ten. Comparisons and casts use that form. As a result column, `a * 0.5` stays a
`DOUBLE`: that was documented, `DECIMAL(38)` would turn working queries into overflows, and text can't be summed. I first left `/` out, but then
`a / 1e18 > 1` was false for 10^18 + 1, and `(a / 1e18)::DECIMAL(38, 18)` had wrong digits.

`a * 1e18` was a `DOUBLE` and is now a `BIGNUM`, since `a * 1e18 // b` is how fixed-point values are divided.

## Computing

| Step, a million rows of 80 bits on one thread | Nanoseconds a row |
|---|---|
| `BIGNUM` to text, which the first functions needed for each operand | 330 |
| An Arrow function that returns its argument, in DuckDB's own encoding | 70 |
| A product through `HUGEINT`, summed | 130 |

So the functions get the encoding and use Python's integers, and cheap operands first try `HUGEINT` behind a range check. A Numba kernel was not tried: the
confined processes don't load Numba. DuckDB can't cast `'1234…e-20'` with over 38 digits to `DECIMAL`, so a function writes the point.

`python benchmarks/sql_arithmetic.py`, 4 threads each on a shared machine at load 10, medians in ms of 25 and 5 alternating runs, equal results:

| Aggregate of | 805 rows: before, after | 593,420 rows: before, after | PostgreSQL 15 |
|---|---|---|---|
| `amount0` | 69, 69 | 190, 203 | 127 |
| `abs(amount0)` | 76, 77 | 222, 202 | 132 |
| `amount0 > 1e18` | 72, 71 | 171, 175 | 120 |
| `amount0 / 1e18` | 68, 69 | 193, 170 | 139 |
| `amount0 / 1e18 > 1.5` | 72, 84 | 194, 199 | 122 |
| `bignum_multiply(amount0, amount1)` | 81, 71 | 881, 413 | |
| `amount0 > 0.5` | -, 76 | -, 165 | 104 |
| `amount0 * -1` | -, 81 | -, 178 | 132 |
| `amount0 * tick` | -, 93 | -, 203 | 142 |
| `amount0 * sqrtPriceX96` | -, 80 | -, 524 | 138 |
| `amount0 % 1000003` | -, 81 | -, 280 | 143 |

A comparison of a quotient costs 12 ms more, for its two further binds. Products beyond 127 bits take 3.8 times as long as in PostgreSQL.

## Found on the way

`list_reduce([a, b], lambda x, y: x * y)` was silently a `DOUBLE`, because DuckDB converts the accumulator without a cast in the plan. It is refused.
`n = 10 ** 18` for a `BIGINT`, and `(10 ** 30)::HUGEINT`, were rounded too, and are exact.

**Tests.** `tests/query/sql/test_arithmetic.py` compares generated queries with PostgreSQL's `numeric`. `CHAINFILL_SQL_SEEDS` sets their number.
