# A node that had a new URL before the stored config never used its own

**Found by** an independent tester (a model). In a rolling restart, two nodes could not fast-forward, and the third stored the edit. All then used the third node's proxy, through any further restart, and the chain stalled when that machine was lost.

**Cause.** A URL without a stored endpoint got a random id. Later starts kept it, like the id of a removed endpoint, which must not be bound to that endpoint's successor.

**Fix.** A new id that the start does not store is saved as `UNBOUND_ID`, and the next start binds that URL by its index. Until then the node uses the editor's URL, and warns. Earlier releases read the id as one that binds nothing.

| Binding without a restart | Why not |
|---|---|
| By index, whenever the lengths are equal | The next edit of the same length would give the URL another provider's permits and trust |
| Ids that are a hash of the stored list and the index, so that the editor arrives at the same ones | It misses a new node, whose old entries the editor does not renumber, and ids would recur |
| The editor rewrites the other nodes' records | A transaction of etcd has at most 128 operations |

Another tester (a model) showed a side effect with shared URLs: a provider from a refused edit took the place of one that was stored later. So a URL is bound late only if its list has no stored URL.

A node to which an earlier release has given such ids keeps them until its list is edited.

**Tests.** Four sequences in `test_config_starts.py`, from `start y: y1; start: x1 x2` on.

## A rollback in the reverse order

The same tester changed each node's URL and rolled that back, last node first. The first node's old URL stayed among the removed ones, since only a fast-forward took one out, and another node had made it. So that node used the other's URL for good.

**Tried and undone** (f8dcf073 to 6df2ceaf): a start took its file's URLs out of the removed ones if the node looked up to date. A removed provider that returns without a warning is worse than this bug, which has one.

| The node's previous file had to have | What failed |
|---|---|
| No removed URL | A node that had missed both the addition and the replacement of a provider brought it back on all nodes. Another tester (a model) showed that |
| Also the stored endpoint ids | The same with a replacement at one index, which keeps the id. That tester showed it too |
| Also no stored URL | By reading: the URL of a refused edit looks like an own one |

Nothing stored says whether a URL is one node's own or another provider's. The bug has a strict expected failure.

**Left open:** an own `websocket_url` beside a shared `url` is ignored. If it counted, the other nodes would keep a shared one that an edit has replaced, because removed URLs are recorded by `url` and headers only.
