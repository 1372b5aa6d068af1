# A backup included the deployment under a nested etcd prefix

**Found by** an independent tester (a model), from reading: `chainfill/staging/` lies inside `chainfill/`.

**Cause.** A backup takes every key under its prefix, so a restore would overwrite the other deployment's. The new clearing of an
interrupted restore would have deleted them.

**Fix.** A `format_version` key below the prefix marks another store. Backup and restore leave its keys alone, also those in an older backup.

**Test.** `test_deployment_with_a_nested_prefix_is_neither_saved_nor_changed`.
