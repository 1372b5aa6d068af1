# A `?` in a `WINDOW` clause shifted the parameters

**Found by** an independent tester (a model): 59 rows instead of 3.

**Cause.** DuckDB numbers each `?` as its parser visits it, and visits `WINDOW` first. chainfill used those numbers.

**Fix.** The numbers are reassigned in the order of the locations in the text, for every clause. A window that is used twice
has two nodes with one location. The same change counts a parameter's length in characters, and no longer in JSON escapes.

**Cost.** None.

**Test.** `test_values_are_constants`.
