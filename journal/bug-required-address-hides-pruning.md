# A pruned contract went unnoticed if the endpoint requires an address

**Found by** an independent tester (a model). Four contracts were declared, and the only endpoint omitted the logs of one below block 500.
The chain went `live` with 821 events missing: in 6 of 6 runs without old headers, and in 2 of 6 with them. f1caf36 has it too.

**Cause.** The history audit's windows then list three addresses. The comparison at the first header took their result for all contracts, and no bloom was compared with the others.

**Fix.** That comparison goes on with all declared contracts. With old headers, the audit looks for each unlisted contract in 128 of the oldest blooms.
It is pruned if it is in significantly more than by chance, and three of those blocks lack its logs and their receipts in 12 readings each.

**Two stalls that this caused**, found by an independent tester (a model). With 3,000 addresses, a chance match repeated in every bloom, since the same contracts emit in each block.
That stall is open. A bound on the chance of a match in the blooms' shared bits ended it, but lost events again and was undone: 0.1% with 40 addresses, and 2% with 400.
Left to try is a comparison with the newest blocks, where such a match has receipts and no log.
And a result cap refused the window of three sparse contracts for a dense fourth, which passed for an onset. A window of 64 blocks now follows.

**Rejected.** Listing all contracts in the windows. They would then share any fault of long address lists.

**Cost.** Only for such an endpoint: 128 headers, and a query for each contract that is frequent in them.

**Remains.** Children, rare contracts and blooms with so many bits that they match by chance are left to the block check.

**Test.** `tests/ingest/test_required_address.py`.
