# A rolling restart with reordered URLs swapped the audit's findings

**Found by** an independent tester (a model). Two nodes shared a file, whose two `rpc_urls` were swapped. In 2 of 6 runs events were lost, once 344 of 38,850.

**Cause.** A node paired its file's URLs with the stored ones by index if their numbers were equal. Until its restart, it called the faulty provider with the sound one's permits.

**Fix.** A URL that is stored stands for itself. For the others, each edit records a layout for every node's file, under a digest of its URLs.

**Same mistake.** A replaced URL stood for its replacement on the other nodes, and their own URLs did not follow a reordering.

**Rejected.** The existing layouts, which are keyed by the number of URLs, cannot tell a reordered file from an unchanged one. They remain for files of unknown nodes and for stored configs of earlier releases.

**Cost.** If one node replaces a shared URL with a local one, the others call that until their files are edited too.

**Limit.** Nothing verifies that different URLs at one index of two files reach the same provider. That is briefly untrue while nodes with their own URLs
replace a provider in turn. 14 such replacements, from or to a provider that omits every seventh block, all ended with exact events, and the 12 that were also read every 3 s
gave no wrong answer. Using the edited URL on every node was rejected: a node that only moves its local proxy would stall the others.

**Tests.** `tests/supervisor/test_endpoint_identity.py`.
