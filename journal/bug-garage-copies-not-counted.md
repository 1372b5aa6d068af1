# The migration from Garage gave up segments that Garage still had

**Found by** an independent tester (a model), in two ways.

| Steps | Cause | Fix |
|---|---|---|
| The old nodes were drained and removed during the migration. All segments were gone | `drain --wait` counted the placements that name the disk, and a segment in Garage has none | It also waits for every segment that lacks its copies on the remaining disks: all of them if it came from Garage, else a majority |
| The first upgraded node got the only direct copies, and was lost. Segments were fetched again, and a removed source's rows dropped | A read fell back to Garage only for a segment without a placement | It falls back until the leader has once found all copies of the chain |

The end of the fallback matters: Garage then stops, and its errors would pass for an outage that never ends. The leader marks that point, under
`storage/migrated/`. A mark written by the node that stops its Garage would be missing where all such nodes have been removed.

**Cost.** `drain --wait` also waits for segments that are short of copies for another reason.

**Tests.** `tests/storage/test_interrupted_migration.py`.
