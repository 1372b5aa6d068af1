# A chain's profile

A root that is not reproduced means damage on one chain and nothing on another: zkSync Era and Sei have no usable root, Avalanche's
describes earlier blocks, and test nodes invent one. A wrong guess either stalls an honest chain or passes damage.

| Option | Outcome |
|---|---|
| A table of chain ids | Mocks and forks use id 1 with synthetic roots, and would stall. Unlisted chains get no proof |
| Probe once, and store the answer | A probe of empty or damaged blocks would turn proofs off for ever |
| Let recent failures withdraw the root | A provider that damages every response would switch off its own test |
| **Evidence only adds** | The table gives only traits that make tests more lenient or add calls. The encoding is set by the first reproduced root, whenever that comes |

Reports from several workers merge in any order. Until a root is reproduced, damage that keeps the structure and the bloom is
`Consistent`, which is never recorded as proven.

A bloom excludes a filter only after a root and a bloom have both been reproduced. A matching bloom alone is not enough: on a
deferred chain with one busy token, neighbouring blocks have equal blooms. One proven block with another bloom ends all exclusion.

## Changes at a fork

- **Byzantium.** Erigon serves `status` for blocks whose root has a state root instead. The table has the heights of Ethereum and
  Ethereum Classic. A fork that only borrows the id loses the exception with its first root that is reproduced from a `status`.
- **Deferred execution.** A header with `settledHeight` has no root or bloom of its own, which finds the fork's height without a table.
  Without that field, a mismatch makes the reader look at the newest 17 blocks. If a root is that of earlier blocks which fail their own,
  the chain is marked as deferred. Damage cannot produce that equality.
- I first refused blocks of plain transfers as evidence for the encoding, since their roots repeat and may match by chance on a
  deferred chain. That left a new test chain unprovable, and the test above made it unnecessary.

## What stays undecidable

On a chain outside the table whose old blocks use another encoding, an honest node and one that alters every old block answer alike.
Both are a `Mismatch` there. I considered calling blocks below the lowest reproduced root `Consistent`, but a node that damages
only its old blocks would then pass.

Logs whose block hash is never their header's are a trait on XDC, or if the first probe finds that in both of its blocks.
A later discovery is a `Mismatch`, since a stale cache after a reorg looks the same.

The encodings of Scroll, Celo and Polygon's type 0x7f follow their sources, and were tested on no recorded block.
