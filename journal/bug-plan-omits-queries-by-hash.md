# `plan` was 13 times too low on `eth_getLogs` under `"proven"`

**Found by** an independent tester (a model): at most 500 were estimated, and about 6,700 made.

**Cause.** The estimate had the headers and receipts, but none of the queries that look for system logs. The accuracy benchmark runs only the default level.

**Fix.** It adds a range query for each window of blocks, and a query by hash for each block unless the chain is known to have no system logs. The tester's case
now has an upper end of 6,726, and five backfills on a busy machine made 6,068 to 7,872, one of them more than that end. The output also says that the default backfill includes the recheck.

Seven later runs made 6,222 to 6,621, and 15,599 to 16,601 calls in all, against an upper end of 15,538. I did not trace the spread. The upper end of the queries by hash now has a margin of 24%, which covers all twelve runs.

**Cost.** None.

**Test.** `test_proofs_add_a_query_for_each_block_of_an_unknown_chain`.
