# A pruned node beside an archive that requires addresses stalled a nested factory

**Found by** an independent tester (a model).

**Symptom.** "blocks from 0 can only be fetched by address", although the archive alone finished in 2 s.

**Cause.** The scheduler planned topic scans because the pruned node allows them, but only the archive could serve those blocks. It leased the same task again and again.

**Fix.** Where an endpoint requires addresses, topic scans are planned only if another is eligible for all blocks.

**Cost.** Such a chain runs separate discovery passes also for the blocks that the pruned node has.

**Test.** `test_pruned_endpoint_allows_no_topic_scans_beside_one_that_requires_addresses`.
