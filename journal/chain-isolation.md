# One chain's exception

## Problem

All chains shared one task group in each process. `test_chain_isolation.py` makes one method raise for one of two
chains. All five faults that were tried on that code (chain leader, progress, dispatcher, task, a worker's view) failed
the test: no status named the cause within 60 seconds.

## Choices

- **Restart within the term.** A new term would interrupt every chain. A delayed commit of the failed run is safe,
  because each commit compares the chain's sequence number; at worst the term ends.
- **Load the state again.** The exception may have interrupted an update. The coordinator discards the replica and the
  children, and a worker its view, which costs it one reconnection.
- **Publish the reason with the progress**, not in the commit log: the log may be what can't be read or written.
- **A worker backs off by itself.** Restarting the chain on the leader would let one faulty worker cancel the tasks of
  all others.
- **An API server restarts single components.** A failing cache or index is logged and stalls nothing, since no answer
  depends on it.

The backoff doubles from 0.5 to 30 seconds. The endpoint pool's dispatch loop is still shared by all chains, because
their rate budgets can be.
