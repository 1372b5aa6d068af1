# ABI files as users have them

An independent tester (a model) found that one odd event made a whole ABI file fail although the config did not select it, and that
`Transfer(address,address,uint256)` under `"*"` gave no rows and no warning.

## Invalid entries

An invalid entry is kept with its name and its message, and is an error once it is selected. Dropping it was rejected: a name selects all its
overloads, so one would be missing silently, and a canonical signature would fall back to a layout with nothing indexed.
A missing `inputs` means no parameters, as in ethers, unless the entry has an unknown key: `input` would give a wrong topic.

## Several contracts in one file

solc's outputs hold every contract of a compilation. Always asking for one would refuse the common file of a contract with its interfaces. Uniting them blindly
mixes ERC-20 and ERC-721 `Transfer`, and takes parameter names from whichever comes first. So they are united, a name that two contracts declare differently is an
invalid entry, and `file.json#Contract` selects one.

## Another number of topics

| Option | Outcome |
|---|---|
| Probe the provider for events without rows | Not built. It costs calls, and can miss rare logs |
| Look at the rejected rows with NumPy | Not built. `LogBatch.topics` expands the parser's linked topics, and every log source filters by itself |
| One byte that the match kernel sets in the event's table entry | Chosen. Every path matches through a `ChildIndex`, so backfill and head need no code |

Workers send the bytes with their task status, and the leader carries them over from the previous progress record, so a restart keeps the warning.
They are not in a backup. After a restore or an upgrade, a source that has rows gets no warning until one of its events has matched again.

Matching 1,000 logs of a `"*"` source took 4.6, 4.8 and 5.6 ns a log before, and 5.4, 5.5 and 9.4 ns after (the best of 200 repeats, three alternating runs on a busy machine).
