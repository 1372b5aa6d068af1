# After an `apply` of other `rpc_urls`, an honest endpoint got the faulty one's finding

**Found by** an independent tester (a model). One of two endpoints omitted creation logs, and `apply` swapped the two in mid-backfill. In 10 of 16 runs the honest one became a last resort that read single blocks, and all that it had served was fetched again.

**Cause.** Permits and reports name an endpoint by its index. A worker therefore cancels its tasks before it joins a chain with other endpoints. But admission's probes and the searches for limits run in the background of the transport, and outlived that.
They went on with the old URL, and reported to the new leader, where the index was another URL. A passed probe could have admitted a faulty endpoint in the same way.

**Fix.** Each background task of the transport belongs to an endpoint. The worker ends those of the old list before its join, and a leader at the end of its term, where it had ended only the searches.

**Test.** `test_probe_ends_before_the_worker_joins_with_other_endpoints`. The tester's script then had no such finding in 6 runs of 16 to 18 swaps.
