# Logs that are not in the standard form

One odd value, such as `"data": ""`, voided its response. A node sends the same value at every retry, so the chain stalled, even if
the log belonged to a contract that nobody indexes.

| Option | Result |
|---|---|
| Teach the kernel each form | Every form adds branches and compile time to the hot loop, and the next one stalls again |
| Parse the whole response again in Python | The parser drops the text of logs as it goes, so there is nothing to parse again |
| Keep a marked row, and fail when the matcher selects it | Exact for children too, but a row with no address or position breaks sorting, merging and the range proof |
| **The kernel sets the element aside, and Python reads only that** | Taken. Regular logs pay one untaken branch |

A log that stays unreadable is left out only if its readable address, first topic or block rules out every source. Otherwise the call
fails, so another endpoint is tried, and the stall reason names the block, the contract and the key. The request layer does not know the
children. At first, a malformed log of an unknown contract with a child's event moved the backfill to address lists, but that held the head.
Now the caller remembers such logs, and checks them against the complete children before it saves anything.

Two conventions are assumed. Digits without `0x` are decimal. An index above 32 bits keeps its low 32, unless that would reorder or merge
logs of the response. Short addresses, hashes and topics are never padded.
