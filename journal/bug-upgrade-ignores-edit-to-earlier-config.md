# The first start after an upgrade ignored an edit back to an earlier config

**Found by** an independent tester (a model), as a regression of [another fix](bug-upgrade-reverts-apply.md).

**Cause.** The current definition was removed from the log's history before the history was cut at the node's last start. If both were
the same, nothing was cut, and every earlier definition counted as a later `apply`.

**Fix.** The history is cut first.

**Test.** `test_upgrade_applies_an_edit_back_to_an_earlier_config`.
