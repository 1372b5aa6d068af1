# A saved `prune` deleted the results of a table that was removed later

**Found by** an independent tester (a model). `prune --yes` was saved while the indexer was down. A `[calls]` table was then removed and added again, and its 300 results were gone.

**Cause.** The request named its sources, but the leader deleted whichever derived rows were unused when it carried the request out.

**Fix.** The request also names the timelines and blocks that the command has listed, and the leader deletes only those that are still unneeded. It costs nothing.

**Test.** `tests/coordinator/test_derived_retention.py::test_saved_prune_deletes_only_what_its_command_has_listed`.
