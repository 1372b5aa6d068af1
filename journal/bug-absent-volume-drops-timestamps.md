# An absent volume cost the saved timestamps

**Found by** an independent tester (a model). The volume was absent for 105 s, and the provider had pruned old headers. All files returned, but `/events` got 503 for good.

**Cause.** A page that counted as lost was discarded before any replacement, so that queries could fetch the timestamps that they need first. A wide page with many rows was discarded even sooner.

**Fix.** A page is discarded only after an endpoint has served the lowest header that one of its records needs. Until then its request stays open, and ends if the file returns.

| Option | Outcome |
|---|---|
| Never discard a page | Rejected. Under a rate limit, its whole range would be refused until the last of its headers has arrived |
| Probe the page's first block | Rejected. That may be block 0, which pruning spares, or a block that no row has |

**My first version was a regression**, as another tester (a model) showed. It fetched nothing before that header, so a page that was really lost refused all of its blocks on a provider that had 97% of them, and every backup failed.
After 5 s the later headers are now fetched from the top down, in steps of at most 30 s, so that the batch across the pruning boundary saves its served ones. Queries read them from the recent timestamps, without the page. A backup lists a page whose repair was already pending, and exits with 3.

It had also asked only for the records that a config needs, so the same tester lost the timestamps of a removed source. All records count now, an unreadable one with its first block, until a `prune` removes it.

**Cost.** Those timestamps stay in the metadata store, and the request stays open, until the page returns or an archive endpoint is added.

**Test.** `test_lost_page_is_discarded_only_once_an_endpoint_has_served_its_first_header` in `tests/coordinator/test_timestamp_pages.py`.
