# Behind two proxies, `export` wrote a short file and exited 0

**Found by** an independent tester (a model), behind two default nginx servers. A stop of the indexer left 139 of 3,000 rows, and a reorg during `export --sql` 1 million of 9 million.
Behind one nginx, `export --sql` failed after a reorg instead of starting again.

**Cause.** Over HTTP/1.0 only a [TCP reset](bug-cut-body-behind-proxy.md) marked an abort. The inner nginx passed it on as FIN, and the outer one added the final chunk.
The reset also ruled out the line with the error.

**Fix.** The command sends a random `Chainfill-End-Marker`. The server repeats the header and appends its value to a complete body, and the command requires and removes it.
With a marker, a failed SQL export ends with its error over HTTP/1.0 too. Another client of CSV or NDJSON behind such proxies has to send the header itself: these formats have no end that the server could leave out.

**Cost.** 32 bytes an export.

**Tests.** `test_export_command_detects_a_cut_that_a_proxy_hides`, `test_export_command_gets_a_late_error_through_a_proxy`.
