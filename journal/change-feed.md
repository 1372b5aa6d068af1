# The change feed

## Problem

A cursor learned only of reorgs. After a `repair`, or an `apply` with another address, it continued above events that it
had never seen. A restore reused epochs. After 4,096 rollbacks, the oldest were merged into one with the lowest ancestor, so a
finalized anchor was told to discard everything since the first reorg.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Epoch | Raise the branch epoch for every change: each repaired record would cancel the other repairs and reload the child sets | A second counter for consumers. In format 1 the two are equal, so old cursors keep their meaning |
| Config changes | An entry at the switch. It is wrong for a cursor that was served from a pending config, which may be withdrawn | The state retains 16 definitions, and a cursor's is compared with the one that answers. The entry serves only anchors, which name no config |
| Ancestor of a config change | The source's start block. For an added address that is the whole history | One indexed lookup under each definition finds the first row that differs. An address without events causes no rollback |
| Restore | Random epochs: a server could not tell a future epoch from a lost one | The epoch jumps to the time in milliseconds |
| Changes after the backup | They are lost, so roll such cursors back to the start. Ordinary reorgs would make that the usual case | A cursor carries up to three (epoch, ancestor) pairs of the changes below finality |
| Bound | Merge the oldest entries: the false 409 | Drop the oldest changes above finality. A cursor carries the finalized block of its time, which they cannot reach |

An anchor carries no finalized block. No bounded state is exact for both finalized and unfinalized anchors, so an anchor counts
as finalized, as the API asks, once its epoch is 16,384 reorgs old.
