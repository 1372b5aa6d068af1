# `verify` trusted the stored children, and needed `blockTimestamp`

Found by an independent tester (a model). After an `apply` during which the provider added one creation log, `verify` passed the false child's events. For an omitted one
it printed a repair that changed nothing. A reference without `blockTimestamp` made every event `different`.

**Cause.** Children are fetched apart from the factory's own events, so they can be wrong alone, and the reference's matcher started from them.
An absent timestamp was compared as 0.

**Fix.** Within the checked blocks only the reference's children count, and they are compared with the stored ones. A difference adds its creation block to the repairs.
Missing timestamps come from the reference's headers. Skipping them would have hidden a wrong stored time.

**Cost.** One header call for each block with events, for such a reference.

**Tests.** `tests/cli/test_verify_references.py`.
