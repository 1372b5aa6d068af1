# A header's rotation was lost if two endpoints had one URL

**Found by** an independent tester (a model). Rotating the first endpoint's key was ignored without a log line. Rotating the second one's removed the first endpoint.

**Cause.** [An earlier fix](bug-restore-reverts-released-key.md) kept endpoints that differ only in their headers, but `pair_endpoints` was still keyed by URL.

**Fix.** Endpoints are paired one to one: by URL and headers, then by URL, then by host.

**Same mistake.** Adding a stored URL with other headers replaced the stored headers. It now adds an endpoint, unless the cluster has replaced those headers.

**Cost.** If one edit changes the headers of several endpoints with one URL, they are paired in the file's order.

**Test.** `test_endpoints_with_one_url_are_edited_separately`.
