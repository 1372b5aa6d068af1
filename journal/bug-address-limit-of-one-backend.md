# One backend's address limit lost events, or was stored as a range limit

**Found by** an independent tester (a model), in the [diagnosis by shares](bug-range-limit-beside-result-cap.md). 25 to 30% of the calls reached a backend that reads only 50 of 60 addresses.

**1. Lost events**, in 3 of about 65 chains, and in 11 of 18 before that diagnosis. The fault leaves no gap, so the shape passed with one response.
Longer lists now get 19 more queries, of at most 64 blocks. Lists that only sentinel events have lengthened do not.

**2. A `max_range` of 1 to 30**, in 2 of 12 chains at 25%. A narrow query with the same fault passed by chance, so the search blamed the range.
A variant with the whole filter now has to pass four comparisons. Six for every variant took about 3,000 calls in each concurrent task, and left 12 of 12 chains unfinished after 50 s.

The comparison's threshold fell from a sixth of the calls to 9%. With a sixth, 1 of 12 chains at 25% still lost events without a workaround, and three stored a limit of 51 or 52.

**Cost.** Concurrent tasks each search for the limit, which took up to 18,000 calls in all.

**Remains.** A backend with a share p of the calls escapes 20 queries with a probability of (1 - p)^20: 0.08% at 30%, but 12% at 10%.
No count covers every p, since a URL whose audit queries all reach sound backends answers them like a sound one.

**Tests.** Those with `address_limit` in `tests/ingest/test_backend_faults.py`. The expected failure shows what remains.
