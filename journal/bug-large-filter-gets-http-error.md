# A large `eth_newFilter` got an HTTP error, so viem missed every reorg

**Found by** an independent tester (a model): viem's `watchEvent` with 1,500 addresses started while its key was over its rate, and polled by block number from then on.

**Cause.** A refused `eth_newFilter` gets an id that is not found, so that viem tries again. But the body of a refused request was read only if it stated a length of at most 64 KiB.
A refusal by the scheduler, which only such a body can get, was not converted either.

**Fix.** Every refused JSON-RPC body is read, within the budget of unread bytes. A chunked one counts as the largest allowed. Reading only its start was not enough, since the `id` may follow the addresses.

**Cost.** A refused body of up to 1 MiB is now held until its response. While the key's or the process's budget is full, one over 128 KiB still gets the HTTP error.

**Test.** `test_large_filter_gets_an_id_in_place_of_a_refusal`.
