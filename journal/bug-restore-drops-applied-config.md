# A restore on a new machine dropped the applied config

**Found by** an independent tester (a model). The applied source was gone, and `prune` offered its events for deletion.

**Cause.** The new directory has a new secret. A config that did not decrypt counted as absent, although only its endpoints are
encrypted. An existing test asserted that.

**Fix.** The definitions stay, and the node's file supplies the endpoints. For a store of 0.1.0, which encrypted everything, the
definitions come from the commit logs. A running process that can't decrypt the config now follows its definitions too. A chain that
the file lacks first crashed in the scheduler; it now stalls with a reason, and its events are served.

**Cost.** With a new secret, edits of the file's sources need an `apply`. A chain that was removed under 0.1.0 comes back as stalled.

**Test.** `test_restore_on_a_new_machine_keeps_applied_sources_and_chains`, and its neighbours.
