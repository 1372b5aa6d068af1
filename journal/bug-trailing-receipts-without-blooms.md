# A catch-up loses events if logs and receipts trail on a chain without blooms (open)

**Found by** the provider fault campaign with `--head`, seed 223340219 at 1307c04, in one of 40 runs. During a downtime the chain grew by 100 blocks, whose logs
were missing from `eth_getLogs` and from the receipts until after two restarts. All blooms were zero. Two of the 30 compared ranges then lacked events.

**Cause.** Not analyzed. Probably no response contradicts the empty blocks while the fault lasts, and only the block check reads them again afterwards.

**No fix has been tried.** A catch-up could read its last empty blocks again once a later block has logs.

**Test.** The expected failure `test_catch_up_without_blooms_waits_for_trailing_receipts`.
