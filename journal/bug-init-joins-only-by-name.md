# `init` joined a source only by its name

Found by an independent tester (a model). A second factory with the same ABI file got a source of its own, without the child rule, if the first had another name.

**Cause.** The name was always derived from the file's name.

**Fix.** Without `--name`, the source that has the ABI file is used, unless it has factories: joining one failed for a `--start-block` above the factory's. If several have it and none has the derived name, `init` asks for `--name`.

**Test.** `test_contract_joins_the_source_that_has_its_abi_file_under_another_name`.
