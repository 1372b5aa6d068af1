# A discovery pass against one scan with a commit gate

Events can be filtered only when the children created before them are known. Both ways to get there are built:

- **Separate pass.** Discovery asks for the factories' creation events alone. Data tasks follow below its frontier, and may use
  address lists.
- **One scan.** A task scans by topics for both, spools its rows, and commits when the frontier has passed. It cannot use address
  lists, so it also fetches the decoys.

`Scheduler._should_combine` chooses for each task: one scan where a range cap makes discovery cost more than
`MAX_DISCOVERY_SHARE`, 8%, of the calls measured nearby. For this comparison it was made to return a constant. Seed 777, 60
calls a second, two workers, single runs with exact digests; each cell is all calls, then time, over the floor.

| Chain | Floor | Always separate | Always one scan | Chosen per task |
|---|---|---|---|---|
| `range-cap`: 2,000 blocks, about 1,000 logs a range | 2,001 | 2.69, 2.73 | 1.11, 1.18 | 1.12, 1.19 |
| `full` at scale 0.01, with the same cap | 2,090 | 1.40, 1.49 | 1.58, 2.28 | 1.32, 1.38 |
| `decoys` at scale 2, no cap | 802 | 1.37, 1.47 | 5.85, 6.02 | 1.39, 1.48 |

- Where the cap binds, a separate pass doubles the calls, and its empty ranges need confirmations on top.
- Without a cap discovery takes a few dozen calls, and one scan loses by the share of decoys: it fetched 4.9 logs per event. The
  choice is then always the separate pass, so the two figures differ only by chance.
- The middle chain is sparse early and dense late, and the choice per task beats both. One scan also leaves the rate unused there,
  probably because tasks wait at the gate once the spools are full.

The threshold of 8% was not tuned. The mistake found on the way: before the first refusal no cap is known, so the first task was
always a separate pass, and cost 9% of the floor on `range-cap`. It is now cancelled when the cap turns up.

## Decoys under a range cap

The choice above was wrong wherever a range cap met many decoys, a combination that no benchmark had. It compared discovery with
the calls measured nearby, and ignored that address lists would remove most of those calls. A scan could not even tell: until the
frontier arrives, all of its logs pass for matches.

A scan now counts its decoys as its rows leave the spool. The planner prices both ways, and discovery is also separate where the
difference exceeds one call per range. A running scan ends once it has lost 16 calls that way, so that a short burst does not end it.
Cells are `eth_getLogs` over the floor, seed 1, single runs:

| Chain | Before | After |
|---|---|---|
| `decoys` with a 2,000-block cap | 3.13 | 1.78 |
| The same with `density_ratio=3` | 4.57 | 2.27 |
| `demo,infura`, 20% decoys | 1.44 | 1.36 |
| `demo,unknown`, 20% decoys, seeds 11 and 12 | 1.43, 1.40 | 1.51, 1.45 |

- The second row cannot get below 2: the floor knows the children in advance, and needs one call per range.
- The last row loses. Its cap of 700 addresses shows only after the choice, and the lists are then no cheaper than the scan.
  Charging lists 10% more reduced that loss but did not remove it. Pricing the range cap and the result cap with a smooth maximum
  changed nothing (1.48, 1.46).
- The first version worked on some seeds only. A split rebuilt the task's demands, which were compared by identity, so the new
  ones were measured as free of decoys: 2.86 instead of 2.3.

| Related change | Without | With |
|---|---|---|
| While the rate is in use, a data task waits until the frontier has passed its end. Before, tasks followed it in pieces of a few calls | First row, two seeds: 1.85, 1.63, with 24 tasks | 1.83, 1.56, with 10 |
| A task is split where the children of its upper half add lists, each of which costs a call per range | `demo,infura,address-required` with 20,000 children: 1.59. `decoys` at scale 2 with 60,000 and a 10,000-block cap: 1.53 | 1.41; 1.47 |
| The planner counts a cap that truncates silently, as it does one that refuses | `decoys,nested,hidden-cap,stray-logs,item-errors,reorgs` at scale 0.15 with a 1,000-block cap, two seeds: 4,927 and 2,471 `eth_getLogs` calls | 2,030 and 2,041 |
