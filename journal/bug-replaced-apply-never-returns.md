# An `apply` that another had replaced never returned

**Found by** an independent tester (a model), with two applies while the node restarted.

**Cause.** The first command waited for its version in the commit log, where no leader would ever put it, and counted each commit of the head as progress.

**Fix.** It also reads the stored config, and exits with 1 once that has another version. While `--wait` waits for the switch, only the pending config's progress counts, so 30 s of a stall end it too. It costs nothing.

**Test.** `tests/end_to_end/test_config_commands.py::test_apply_ends_when_a_later_one_replaces_it_before_a_leader_has_seen_it`.
