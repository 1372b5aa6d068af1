# Narrowing one source fetched the transaction fields of all sources again

**Found by** two independent testers (models). An `apply` removed an address or an event. All stored transactions and calls were requested again, and with an endpoint that had pruned them, reads got 503.

**Cause.** Rows were copied only if one timeline's parts contained the other's. A narrowed source has a new part, and one timeline holds the fields of all sources.

**Fix.** Each row has a checksum of its block hash and transaction hash, and is copied from any timeline where that matches. Rows of 0.2.0 follow the origins of copied parts instead ([design and cost](retaining-derived-rows.md)).
The tester's case now fetches 0 transactions instead of 100.

**Test.** `tests/coordinator/test_derived_retention.py::test_narrowed_source_copies_its_rows_and_those_of_other_sources`, for both formats.
