# A chain's first block was taken for pruning

**Found by** the provider fault campaign (seeds 328954668 and 376914908, both with a late first block and a lagging backend), and by a
review with a chain whose block 1 has the `parentHash` `"0x"`.

**Symptom.** The chain stalled for good with "its log history starts at about block N: it has no header for block N - 1".

**Causes.**

1. An empty `parentHash` made the header invalid, so the chain's first block counted as missing.
2. The proof that a chain starts at N is a zero parent hash in N and another one in N + 1. It came from one search upwards from
   block 1, which ends at its first failed call. The audit then recorded an omission at N - 1. Later audits looked for a header of
   that block to clear the omission, and a block that does not exist never has one.
3. Found while reading, and worse: if that search succeeded, the number of the first block came from a separate bisection. A lagging
   backend that answers one probe twice makes it end too high. The result was stored as the chain's first block, and no range was
   requested below it. In the test it was 15,001 instead of 12,000.

**Fix.** `""`, `"0x"` and `"0x0"` are read as the zero hash, and so is null in block 1. The result of the bisection counts as the chain's
first block only if its own header and the next one prove it; if the block below it has a header, the bisection goes on. Each later audit
repeats that proof for the omission's block, so a stall that is already stored ends too.

A pruned node is trusted no more than before: its lowest header names a parent. Null above block 1 stays invalid, since it may stand for a
parent that the node has dropped.

**Cost.** Three more headers and their retries, in each audit of an endpoint that lacks block 1.

**Tests.** `tests/ingest/test_first_block.py`. The seeds are races: each passed once before the fix.
