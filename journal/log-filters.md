# Log filters and subscriptions

**Problem.** A bot with viem's `watchEvent` kept an abandoned event and never got its replacement. Without `eth_newFilter`, viem and ethers poll `eth_getLogs` by block number.

## What the clients do

From the sources of viem 2.58.15, ethers 6.18.0, web3.py 8.0.0 and geth's `eth/filters`:

| Fact | Consequence |
|---|---|
| After any error of `eth_blockNumber` or `eth_newFilter`, viem polls by block number for good, without `onError`. ethers keeps the failed promise | Both work during a backfill and with a stale head, and wait under overload. A creation that still fails for a passing cause returns an id that is not found. An independent tester (a model) showed that the first version had left out `eth_blockNumber` |
| `watchContractEvent` without `eventName` sends no topics, and its fallback lists the ABI's events, which may all be covered | Refusing that filter would be silent. It is created, and each poll is refused |
| viem creates a filter again only after -32000, and expects it to send the logs from `fromBlock` on. geth sends none of them | A numeric `fromBlock` replays |
| A web3.py bot calls `get_all_entries` and then `get_new_entries` | `eth_getFilterLogs` before the first poll consumes the replay |
| ethers polls only after a new block, and never creates a filter again | The expiry is an hour, where geth has 5 minutes |
| None of them needs `newHeads` or a block filter for logs | There are none |

Two wrong guesses, which the test with the real libraries showed. ethers does not pass removed logs to the listener, and the event of its `log.removedEvent()` never fires.
web3.py's decoded entries drop `removed`. No server can change either.

## The removed logs

A removed log must be whole, and the store has dropped it by then.

| Option | Why not |
|---|---|
| A filter id that encodes a cursor | The id can't change, and the cursor must |
| One archive of abandoned logs for each node | Every API process would have to see each state before it is replaced, also while it is dead, and a repair can replace any record |
| Filters in the metadata store | A write to etcd for each poll |
| One SQLite file for each node | A paused process that holds its lock stops all filters |
| **The sent logs of each watch:** a file with `flock` for a filter, shared chunks in memory for a subscription | Chosen. It is bounded, so a deeper change ends the filter |

The others were rejected on paper, and not measured.

A repair names a superset of its rows. Sending only the difference would put an old log after newer ones, which breaks a bot that keeps the last value.
Removing everything above the ancestor would make it undo events that have not changed. So the sent logs are compared with the stored ones, and removed from the first block that differs.

geth also removes logs from before a filter's creation. The same tester showed that a bot which reads them with `eth_getLogs` keeps abandoned ones here. The first answer
was to document that, since a bot may not expect the removal of a log that it lacks. But the replacements were sent, and a rollback below finality, which goes back to a stored hash,
sent about 1,500 old and unchanged logs as new. Ending the watch at every such reorg would stop ethers for good after a reorg of one block. So a watch without `fromBlock`
reads one page of the unfinalized logs at its creation and counts them as sent, and a deeper reorg ends it. A repair below the start went unreported at first, and is now treated as a reorg is.
A config change counts there only if it fetched the filter's logs again: otherwise renaming a source would end every watch.

## A lost response

The file is marked before a response is written, and unmarked once the kernel has all of it. That was not enough: a client that closed its connection during a response of 50 KB
lost those logs. The lock is now kept until `tcpi_bytes_acked` has passed the response. Keeping the mark that long was rejected: a delayed ACK takes 40 ms, and a kill in that time would end a filter whose response had arrived.

Over a WebSocket a timeout closes nothing. With the API process paused for 13 s, viem repeated its poll, discarded the first response and lost 15 of 43 logs without an error.
A poll now consumes nothing 8 s after its earliest possible arrival, which a tick of the event loop bounds. Cancelling a poll when the next one arrives was rejected: it misses a response
between the timeout and the retry. A message that was read after a wait for one of the connection's 16 slots counts from the start of that wait.

**Undecidable: a response that is lost after its acknowledgment.** Take two clients behind one proxy. Each sends `eth_getFilterChanges(id)`, and the proxy acknowledges
both responses. It delivers the first and drops the second. Four seconds later each sends `eth_getFilterChanges(id)` again, byte for byte as before, since the method has no other parameter.
The server has seen the same from both. Repeating the logs gives the first duplicates, not repeating them gives the second a gap, and refusing ends every filter at its second poll.
The same holds for a WebSocket poll that the network delays past the client's timeout. Only the client knows that a poll has failed, and it has to create its filter again then.
`/stream` and `/events` have a cursor for this reason. A subscription that reconnects is a new `eth_subscribe`, equal to that of a client which has no logs.

## Refusals that viem hides

A refusal of `eth_newFilter` over a key's quota made viem poll by block number, and so did one of `eth_blockNumber`. Waiting for the quota was rejected: the wait needs a bound, and
past it the fallback is back. Now `eth_newFilter` returns one of two fixed ids, whose polls say `filter not found` with the cause, and `eth_blockNumber` returns the stored watermark.
Neither costs more than the error did. The price is that other clients see the quota error one call later.

## Measurements

1,000 clients with about 410 distinct filters on one API process, 2 s blocks, on a host with a load average of up to 41. docs/performance.md has the command.

| | Median delay | p99 | API cores |
|---|---|---|---|
| Streams at 311ec84, two runs | 0.50 to 0.64 s | 0.92 to 1.04 s | 0.26 |
| Streams, while each step computed the watermark, seven runs | 0.52 to 0.65 s | 0.81 to 1.67 s | 0.30 to 0.35 |
| Streams, with that of the cached snapshot, three runs | 0.57 to 0.66 s | 0.78 to 0.88 s | 0.21 to 0.24 |
| Subscriptions, five runs | 0.39 to 0.66 s | 0.69 to 0.97 s | 0.16 to 0.19 |
| Filters polled every 4 s, three runs | 2.4 to 2.5 s | 4.5 to 4.6 s | 0.38 to 0.43 |

What failed: 1,000 simultaneous `eth_subscribe` calls got "overloaded", which no client retries, so WebSocket messages now wait. 1,000 polls a second overloaded the one process.
One more run at 250 a second had a poll refused, after which the benchmark counted that as a delay.

On a local cluster with a block every 0.3 s, 40 filters and 40 subscriptions on another node ended exact after 35 reorgs, 24 kills of the filters' API processes and two of all coordinators. No filter was lost (one run).

## A child's logs from block 0

A child matches from its creation block, and a token that a factory announces has older logs.

| Option | Result |
|---|---|
| Derive the address with CREATE2 | It needs a table of init code hashes, and shows who deployed the contract but not when |
| Ask the provider for the earlier logs | Range caps refuse it, and a pruned node answers `[]` |
| **`eth_getCode` in the creation block and the one before** | Chosen: two calls and two checks of the endpoint for each child that is asked for, through the leader's permits. Code that could have destroyed itself is refused |

It needs an archive node. Alone it missed other code that once was at the same address and destroyed itself, so the same endpoint must also answer the second option's
query with `[]`, in at most 16 ranges. Under a smaller range cap the read is refused, with the block from which it is covered.
