# The simulator: 2 billion logs with no storage

**Problem.** Benchmarks need a provider that is never the bottleneck, agrees across machines, and knows the right
answer. At full scale it shares 400 cores with the indexer, so the target was 1.5 million logs a second per core, with
cheap refusals, discovery and address lists.

All figures are from a 32-core AMD EPYC virtual machine with a load average between 5 and 130. Times per log are the
best of 20 runs of one kernel; figures over HTTP are CPU time of the node process. Single runs unless a range is given.

## Structure and fields are separate steps

A block is a list of operations, each from one hash. The generator turns them into rows (position, contract, event,
key) at 16-18 ns a log. Fields (80 ns) and JSON (70 ns) are computed only for rows that are sent. A refusal therefore
stops at the first row over the cap without hashing or rendering anything, and discovery jumps from one creation block
to the next.

Addresses and hashes carry their own identifier under a mask, so that a node resolves any of them without a table.

## Address lists

| Option | Cost per event in the range |
|---|---|
| Generate every log, then filter | about 115 ns (the sum of two stages; not built) |
| One loop over operations that skips unselected contracts | 17.5 ns |
| Separate branch-free loops: draw, select, number, emit (chosen; same content) | 5.3 ns |
| An invertible assignment of operations to pools, which would cost per match | not built |

We had guessed 3 ns for the single loop. The split loops made discovery faster too (1,860 to 660 ns a creation) and
unfiltered generation slightly slower (15.8 to 17.8 ns). The invertible design needs a fixed child set per window,
which conflicts with children that emit in their creation block. With 180 lists of 1,000 addresses the chosen design
costs about 1 µs a served log (extrapolated), so a benchmark of that plan at full scale needs more simulator cores.

## Serving

| Step | Logs per CPU second |
|---|---|
| First version: columns for the whole response, then SIMD hex | 1.15 million |
| Inlined helpers, all columns in one kernel, 64 rows at a time (measured together) | 1.37-1.40 million |
| Reno instead of the machine's default, BBR | 1.52-1.65 million, against 1.34-1.36 in alternating runs |

Roofline: a bare `sendall` over loopback costs 220-380 ns per 720-byte log under BBR and 150-250 ns under CUBIC. With
180 ns of computation the limit is about 2.3 to 3 million. The rest is aiohttp's time per request and cache misses.

What did not help:

- Writing 256 KB pieces that stay in the cache: 370 ns against 309 for one 5 MB write, in the bare test.
- More connections per node: 1.23-1.47 million with 1, 2, 4 or 16.
- Branch-free amounts alone: within noise (97 against 98-108 ns). Forced inlining then gave 78 ns.

Not tried: `vmsplice`, which saves the sender's copy but lets a reused buffer corrupt a response that is still queued.

gzip halves the rate, so only the dialect profiles turn it on. Nodes raise glibc's mmap and trim thresholds so that
response buffers are reused; a 5 MB response then causes about 5 page faults.

## The truth and the GIL

The first version ran nogil kernels on threads, with NumPy calls between them. For 155 million events on 8 cores it
took 34.7 s (69 CPU seconds): the threads queued for the GIL at each short call. With one kernel call per pass and
twice the rows per pass it takes 5.7 s (37 CPU seconds), with the same digest. The floor of that range went from 10.7
to 3.2 s. Extrapolated, the truth of `full` takes about 500 CPU seconds.

The digest is a polynomial over row hashes. A sum would compose too, but would not notice a wrong order.

## Agreement without messages

The head and the branches are a fold over timed actions: the script, the seeded random reorgs, and those of the control
API. Nodes of one simulator share the last kind through memory; simulators on different machines need only the seed and
the genesis time. A process that owns the chain would have cost a round trip per request.

Nodes are forked after the kernels are loaded, so Numba is imported once whatever their number: 1.5 s to start, 13.7 s
with an empty cache.

## A removed child keeps emitting

If a reorg removed a child's later logs along with its creation, an indexer that forgot to roll back its child set
would still pass. So the address keeps emitting on the new branch, as a decoy.

## Checked with other clients

On `small`, scaled down, with one V2 factory and its `Sync` events:

- Envio 3.14.0 and Ponder 0.18.9 stored 5,844 events with the truth's sum of `reserve0`. Ponder also followed new blocks
  and a 4-block reorg to the truth's 5,862.
- cryo 0.3.2 stored all 61,649 logs that were served to it.
