# Two coordinators of one node took the store from each other

**Found** in the log of a cluster with `--coordinators 2` and a single release: "A coordinator of another release has been elected". Each coordinator that has seen the first record then restarts its chains.

**Cause.** Both coordinators found no record of their release, and began a takeover. The second then read the first one's record, and took it for that of an earlier process of its node, which may be replaced at once.

**Fix.** A coordinator's takeover ends as soon as it reads a record of its own release (`shares_release`).

**Test.** `test_coordinators_of_one_node_do_not_take_the_store_from_each_other` in `tests/coordinator/test_terms.py`.
