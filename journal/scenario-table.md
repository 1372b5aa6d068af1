# The table of provider scenarios

Written by an independent tester (a model), who wrote none of the verification.

## An undecidable row

`pruning/receipts_are_emptied_and_blooms_are_full` without a root: below block 2,400 every transaction has a receipt with `logs: []`, every query is empty,
and every bloom is all ones. An honest node of a chain with such blooms and no usable root, whose transactions began to emit logs at block 2,400, gives the
same answer to every call. With a root, or with a second endpoint, the row is decided.
