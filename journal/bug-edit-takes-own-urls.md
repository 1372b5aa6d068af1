# One node's edit took the other nodes' own URLs away

**Found by** an independent tester (a model). After one node restarted with an added source, all called its proxy, and the chain
stalled when that machine was lost.

**Cause.** A node used its own URLs only if its whole definition, and its number of endpoints, equalled the stored ones.

**Fix.** The chain's name and id suffice. Processes exchange endpoints by index, so an edit that changes their number stores which old
index each one had. Only an added endpoint has the editor's URL.

**Test.** `test_nodes_keep_their_own_urls_after_the_edit_of_another`.
