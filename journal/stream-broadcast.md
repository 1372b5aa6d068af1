# One task for the streams that have caught up

## The problem

Each stream was a task that woke at each block and each heartbeat, took a snapshot, checked its cursor against the change feed and filtered the block.
4,000 streams of one API process took 0.74 cores on a chain with 2 s blocks, and a block reached the last one about a second after the first.

## Options

| Option | Outcome |
|---|---|
| A cheaper step in each task | Not built. 10,000 streams in 250 ms leave 25 µs for each, which one write to a socket uses up. Streams without an event in the block must not run at all |
| One task that also handles rollbacks, repairs and config changes | Not built. It would repeat the cursor checks for a group, and those are where wrong answers come from |
| One task for appended blocks only | Chosen. Any other change releases the members to their own loops, which then rejoin |

## The design

- A stream joins when its cursor is at the group's block. Its own task then sleeps, and keeps its key, quota and account.
- `FilterIndex` maps an address, a transaction hash or an argument's value to the filters that need it. A block's values select the candidates, which get the exact filter as before.
- Equal filters share their JSON. Events are encoded once for each distinct filter that matches, not once in all: filtering and encoding together were 1% of the profile.
- The cursors of the other members move when they get their next heartbeat. Those messages are sent in slices of 1 ms between blocks, so they delay no event.
- The history version is compared at each slice, and the confirmation before each write.
- A member is released if its socket does not take a message whole, or if the message is large. The limits on slow readers then apply unchanged.

With 10,000 streams, half of the profile is the kernel's `write`, for about 16,000 heartbeats and `finalized` messages a second.

## What it leaves

The target of 250 ms for 10,000 streams is missed: on an idle machine the p99 was 0.74, 1.23 and 1.87 s. In those runs the slowest block took 0.46, 0.97 and 1.84 s to reach its *first* client, and the slowest delivery of each run took at most 0.3 s longer.
So most of the tail lies before the broadcast. It was not traced. The process was 75 to 87% busy with status messages, and reading a block takes many turns of the event loop, each behind a 1 ms slice: pausing those slices during a read is the first thing to try.

A rollback takes every stream through its own loop, at the old cost. `eth_subscribe` keeps a task for each subscription, since each records the logs that it has sent.

## The tail, traced

Timestamps in the API process, with 10,000 streams on four cores of a busy machine, showed three parts:

| Part | Time | Change |
|---|---|---|
| Reading the commit log during a sweep of status messages | Up to 0.27 s, against 1 ms. The loop was never idle, which probably starved the store's thread of the GIL | Slices pause for 1 ms while the sweep is ahead of its schedule. A large group has one sweep for each heartbeat, and none for `finalized` alone |
| Garbage collection | 0.54 s for a full one, and 30 to 70 ms for a young one | Cursors are untracked and share their position. No collection of over 20 ms was then seen while blocks arrived, but a full one still takes 0.7 s |
| Sending a block to about 3,500 streams | 0.1 to 0.5 s | Equal filters share the encoded message, and CPU time is charged by the millisecond. No gain was measurable |

I had suspected the read of the block, which took 2 to 5 ms.

| Three alternating runs | 4f4c0cae | Now |
|---|---|---|
| p99 | 0.49, 1.80, 0.48 s | 0.38, 0.56, 0.26 s |
| p99 of each block's first client | 0.11, 1.50, 0.30 s | 0.10, 0.11, 0.09 s |
| API cores | 0.54-0.59 | 0.46-0.48 |

The tail before the broadcast is gone, and **the target is still missed**. Two further runs with tracing, at a load of 70, had 0.68 and 0.80 s. What remains is the send: 41% of it is `write`, during which the clients
take the same cores, and the rest is flat. It was not measured on an idle machine.
