# Wrong answers and losses that have no fix

These were examined for 0.2.1, by reading unless a test is named, and an independent tester (a model) has checked the arguments. [undecidable-branches.md](undecidable-branches.md) and [undecidable-omissions.md](undecidable-omissions.md) have those of the head and of omitted logs.

## Open

| Case | What would fix it, and why it is not built |
|---|---|
| A call by number gets another branch's state, behind a gateway that splits batches | The block probe can't help, since it would be routed apart from the call. Calls only at finalized blocks need state that is older than most nodes keep, and a stopped backend has another finalized block too. Refusing endpoints without EIP-1898 would end it, and every table on such a chain. Expected failure in `tests/ingest/test_call_evidence.py` |
| An endpoint alters a transaction's fields, or a call's value | Derived rows are read once. The transaction hash commits to `to` and `value`, and its signature to `from`, but that takes an encoder for each chain's transaction types, and the full transaction for each row. A second read doubles the calls and helps only with two endpoints. `verify` finds it. Expected failure in `tests/ingest/test_transactions.py` |
| A row with `at = "latest"` has the value of an abandoned head | The setting is for values that never change, which every branch shares. To roll it back, each row would have to store its head. The event's own block would be safe, and is what `"first_event"` uses |
| Abandoned finalized blocks are read while there is no leader | Finalized blocks stay readable then by design, and nobody asks the provider. To refuse them would end all reads with etcd's quorum, and API nodes have no provider URLs |
| Nodes' own URLs at one index reach different providers | No JSON-RPC method names the backend. Differing answers could be detected if each node's URL had its own findings and its own recheck, which multiplies the calls by the nodes |

## No program can tell

| Case | The twin that must be accepted |
|---|---|
| A URL serves a recent fork with the same chain id | A reorg |
| `--allow-missing-peers` with an old disk, or two old disks of three | The same disks, when the missing peer had nothing newer. The flag is the operator's word for that |
| An external etcd has lost its data, and the node's directory is new | A first start |
| Two clones of one virtual machine's memory | One machine. Each clone has the member's id, key and log |

## Not a wrong answer

- **A creation event that does not decode** names no address, so there is no child. The event is stored with its `decode_error`.
- **`timestamp_rules = true` on a fork** is the operator's statement that it is the public network. It is off by default.
- **A flipped bit in an etcd item without a checksum.** The log, the config, the keys, the endpoints' state and all requests have one, and a failed checksum is never outvoted. The other items are the elections, which the fences make safe, statistics,
  values that are only compared for equality, and the list of storage nodes. A wrong address or disk id there fails requests, which is never taken for a missing copy. A checksum for that list was considered and dropped: a storage node
  of this release may register while nodes of 0.2.0 still read it.
