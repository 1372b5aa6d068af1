# An `apply` that another had replaced never returned

**Found by** an independent tester (a model), with two applies while the node restarted.

**Cause.** The first command waited for its version in the commit log, where no leader would ever put it, and counted each commit of the head as progress.

**Fix.** It also reads the stored config, and exits with 1 once that has another version. It costs nothing.

**What failed.** I also made `--wait` give up after 30 s in which only the active config had advanced. An existing test showed a pending config that waits 90 s for a lost object and then recovers, so I undid that.

**Test.** `tests/end_to_end/test_config_commands.py::test_apply_ends_when_a_later_one_replaces_it_before_a_leader_has_seen_it`.
