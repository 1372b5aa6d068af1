# The block check passed a block without reading its receipts

**Found by** an independent tester (a model). Every `eth_getLogs` omitted one block, and 14 events stayed missing after the check had passed it.

**Causes.** Without `eth_getBlockReceipts`, the check used the audit's sample of the last four transactions. And the parser gives no bloom for all ones as for
all zeros, which on a chain with exact blooms was taken for a block without logs.

**Fix.** A block with transactions and no usable bloom is read, and so is the receipt of every transaction if the endpoint has none for whole blocks.
Such an endpoint has no workaround, so the chain then stalls below the block until another endpoint is added.

**Cost.** On such an endpoint a matching block takes a call for each transaction, so the check advances more slowly at the same rate. Elsewhere, one more call for
a block whose transactions have no logs.

**Test.** `test_every_receipt_of_a_block_is_read`.
