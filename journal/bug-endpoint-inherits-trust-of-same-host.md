# An endpoint inherited the trust of another on its host

**Found by** an independent tester (a model). Of two URLs behind one proxy, the second had a workaround. An `apply` removed the first, and the backfill ended `live` with 35,352 of 38,850 events.

**Cause.** The saved state was keyed by the label, `host` or `host#2`, which is numbered by position.

**Fix.** The key is the host and an HMAC of the stored URL and headers. Only an equal key gets passed audits, `checked_block` and learned caps. A new URL takes the faults of a
removed one on its host, and answers for the blocks of all of them. Keys of earlier releases fall under that rule too.

**Rejected.** A plain hash, since the state is not encrypted and would confirm a guessed password. An empty state for every new URL, since a rotated key would lose a workaround that sampling may not find again.

**Cost.** The upgrade, a rotated key and a new secret repeat the audit and the search for caps. The last two also restart the block check.

**Tests.** `tests/supervisor/test_endpoint_identity.py`.
