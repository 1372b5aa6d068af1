# Replacing one address fetched the whole source again

**Found by** an independent tester (a model): 45,181 logs were fetched for 228 new ones.

**Cause.** A stored part was reused only if the source matched all of its logs, and a part was copied only if stored ones had all of its logs. A source that both
lost and gained an address met neither condition.

**Fix.** Such a source gets one part for the listed addresses that it keeps, which is copied, and one for the rest. Every replica divides
the sources while it replays the log, so a flag in the proposal keeps the old division for old entries.

**Test.** `test_replaced_address_fetches_only_its_own_logs` in `tests/end_to_end/test_refetched_rows.py`
