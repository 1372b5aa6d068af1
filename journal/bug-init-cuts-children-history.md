# `init --start-block` for one more pool cut the history of a factory's children

**Found by** an independent tester (a model). 0.2.0 has it too.

**Symptom.** After `init --abi Pool.json --start-block 150` and `apply`, a child had 52 of its 200 events. Both commands exited with 0.

**Cause.** A source that only factories feed has no table for the chain. `init` took it for a source that is new there, and wrote `start_block = 150`, which limits the children too.

**Fix.** The written `start_block` is at most the one that the source has in the loaded config. Conversely, a new factory lowers that of the source of
`--child-abi`, and a higher one of any other descendant gets a warning, since it may be a deliberate limit.

**Cost.** The joining contract is queried from the children's first block.

**Test.** `test_joining_contract_never_raises_the_start_block_of_children`.
