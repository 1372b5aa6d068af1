# HTTP 429 for one machine paused all nodes

**Found by** an independent tester (a model).

**Symptom.** The provider answered every call of one of three nodes with 429 and `Retry-After: 20`. A catch-up of 1,500 blocks had not ended after 75 s.

**Cause.** Each refusal paused the shared limiter, and [`Reachability`](bug-node-without-provider.md) ignored refusals.

**Fix.** If all calls of a node have been refused for 8 s, and another node has been answered by the same endpoint since the first `Retry-After` ended and
not refused since, the limit is that node's own. Its `Retry-After` then delays only its own permits. After 8 s in which another node is answered without a refusal,
it is cut off like a node without a route. The catch-up took 30 s.

**Rejected.** Counting a refusal as a failure: under a shared quota, the node that loses the race after each pause would be cut off, and its
`Retry-After` ignored. For the same reason a response to a call that was in flight at the refusal is no evidence.

**Cost.** All nodes still pause for the first one to three `Retry-After` periods. If the limit is shared after all, each other node sends requests until its own first refusal.

**Tests.** The last three in `tests/coordinator/test_reachability.py`.
