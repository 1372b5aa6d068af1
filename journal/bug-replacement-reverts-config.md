# A replacement machine's outdated file reverted the config

**Found by** an independent tester (a model), from reading.

**Cause.** A machine that takes over a name counted as a restart, so the differences between its file and its predecessor's counted as edits.

**Fix.** At the first start of a data directory, the file removes no chain and repeats no value that was ever published. Ignoring the file
altogether would keep nodes without a lasting disk from ever contributing an edit.

**Test.** `test_replacement_machine_with_an_outdated_file_reverts_nothing`.
