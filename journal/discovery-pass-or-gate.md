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
