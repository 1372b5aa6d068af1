# One large transaction or block stopped a chain for good

**Found by** an independent tester (a model), with an honest provider:

- A receipt of over 64 MiB, of an undeclared contract, stalled the head for good.
- A new block of 240,000 logs deposed every leader in turn, and a block of 110,000 transactions expired every worker's lease.

**Causes.** The limit on a response also applied to requests that cannot be divided. Receipts above it were read by transaction, decoded into Python objects, and converted log by log on the event loop.
A receipt that was refused made its block "partial", which a root refuses without a deadline. And the bound on the logs of one read, 750,000, refused a single larger block for ever.

**Fix.**

- A lone call for one block or one receipt may have 2 GiB. Requests that can be divided keep 64 MiB.
- Single receipts stay JSON text, and the scanner reads each batch in a thread (`blocks/transaction_receipts.py`). Both readers of single receipts share that.
- A refused receipt is no evidence about its block. If it is refused for its size, `eth_getLogs` serves the block at once, without a proof. Other errors wait like absent receipts.
- The bound on a read's logs applies only to several blocks.

**What failed.** The first version joined all receipts of a block and parsed them in a thread. The join held the GIL for seconds at 1.5 GB, and 2.4 million logs still took 7 terms.
With a limit of 1 GiB, 1.1 million transactions took a call each, for every read, and were not done after 200 s.

**Measured** at ten times the reported sizes, once each, on four shared cores with a local mock. At the head, the time includes 20 s of mining. Event counts were exact.

| Block | Where | Provider's cap on receipts | Seconds | Peak of the reading process | Terms lost, leases expired |
|---|---|---|---|---|---|
| An undeclared receipt of 1.1 million logs | Head | None; 10 MiB | 21; 21 | 1.7 GB; 0.1 GB | None |
| A declared one | Head; history | None | 20; 16 | 2.4 GB; 3.7 GB | None |
| 2.4 million logs, read by transaction | Head of a cluster | None, under the earlier limit of 1 GiB | 50 | 3.2 GB | None |
| 1.1 million transactions | Head of a cluster; history | None | 30; 36 | 4.9 GB; 4.2 GB | None |

**Limits.** A declared transaction whose logs exceed the provider's caps for both `eth_getLogs` and its receipt cannot be read. A response has to begin within 9 s.
The reported stall at a block of 60,000 logs on a slow mock is a cost, and still open. That block had the chain's only logs, so it was the reference of every check of an empty range, and each check downloads it whole.
One run requested it 58 times and took 69 s, and another was not done after 100 s. The watermark moved meanwhile. A header as the reference would be cheap, but shows neither a pruned backend nor a trailing log index, so I kept the checks.
`tests/end_to_end/test_dense_reference_block.py` has the expected failure.

**Tests.** `tests/ingest/test_large_blocks.py`.
