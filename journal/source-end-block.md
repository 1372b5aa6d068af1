# A source's `end_block`

## Problem

An independent tester (a model) upgraded a proxy so that `indexed` moved to another parameter. The old ABI swapped two arguments without an error, both ABIs together
decoded nothing, and no config could say which applied when.

## Options

| Option | Result |
|---|---|
| Several ABIs in one source, each with its blocks | One table, but every decoder, filter and column would depend on the row's block. Not built |
| A source ends at a block (chosen) | Rows already name their sources, so pages, SQL, exports, the stream, the sink and `verify` needed no change. Parts already had an end. Only `/rpc` had assumed that coverage is open-ended |

A position inside a block was not built either: records, coverage and rollbacks all count whole blocks. Both sources take that block, and SQL divides it.

## Children

Wrong guess: that an end would be enough. Raising the end of a child source adds a part whose events begin at the old end, while its children were created
long before. So a part's events and its discovery needed separate first blocks. That also lifted the rule that a source with factories cannot start above them, without which
proxies that a factory has created could not be upgraded.

A child's fingerprint contains its parent's blocks, so ending a factory would have fetched all events of its children again. The copy planner now also accepts the children of the
same contracts with more blocks. The same would work for a removed address, but five tests use that case to force a second fetch, and it was left as it is.

## What the tests found

The simulation of consumers, whose provider drops a tenth of the logs from each fetch, failed for 8 of 40 seeds with moved block ranges. A late part discovers its children from the
factory's start, and consumers were told of differences only from the part's own start. After the fix 100 seeds passed.
That simulation also had no step for the repair of a source that returns after a prune, which one new history reached. It now clears those marks.

An independent tester (a model) found that `verify` missed the events of children that were created after an upgrade. The fetch plan listed the addresses of two sources with equal factory rules only once,
which an end makes wrong. A rule now stands for its children through a block.
