# Starting the processes

Every role needs NumPy, Numba, pyarrow and aiohttp, and the kernels. CPU-seconds in one process, with bytecode and kernel
caches present, on a busy shared machine:

| Step | Seconds |
|---|---|
| Interpreter, supervisor modules, config | 0.23 |
| Import NumPy, Numba, aiohttp and the RPC client | 0.47 |
| Import the worker | 0.10 |
| Load its kernels from the cache | 0.45 |
| Import the coordinator and the API, and load the API's kernels | 0.22 |
| `gc.collect()` before `gc.freeze()` (removed) | 0.26 |

Started separately, a coordinator, an API server and 8 workers would pay about 1.3 s each (extrapolated from this table), as much
as indexing several million events, and each would compile the kernels on a cold cache.

- *`multiprocessing`'s fork server* preloads modules, but cannot report a config error, and the kernels would have to load as a
  side effect of an import.
- *Forking from the supervisor* is unsafe once it has an event loop and threads, and restarts happen then.
- *Our own single-threaded fork server* (chosen) loads the config, checks the endpoints, loads the kernels and forks on request.
  The supervisor imports none of the heavy modules, and replaces the fork server if it dies.

An idle forked worker has used 0.04 CPU-seconds and has a proportional set size of 25 MB. The API's modules load after the
coordinator and the workers are running. Three starts each on an empty store with 4 workers, at a load average of 34:

| | API answers | First watermark in status |
|---|---|---|
| `chainfill run` | 1.7 to 2.0 s | 3.0 to 3.2 s |
| `chainfill cluster` | 3.8 to 3.9 s | 4.7 to 4.8 s |

## From the start to the first commit

The first commit of `chainfill run` came after 2.6 to 4.3 s, against a target of 3. A trace of one start, at a load of 68, with 30 ms of latency:

| Step | Ends at, s |
|---|---|
| The command's imports | 0.4 |
| The fork server's imports, endpoint check and kernels | 1.9 |
| Election, and three calls of the leader | 2.1 |
| Seven calls in a row that probe the endpoint | 2.4 |
| Four calls of discovery, and its commit | 2.6 |
| The first rows are proven complete | 2.75 |
| They wait for 0.5 s, and then for the leader's next heartbeat | 3.6 |

- The record at a chain's start block is now cut at its first rows, which removes the last step. On an idle machine the median
  went from 2.8 s (18 runs, with the latency tail) to 2.15 s (27 runs, without it).
- The slow starts are most likely the provider's: 1% of its responses take 0.5 to 1.5 s, and 18 calls were in a row. Independent ones now run
  together.
- `PYTHONDONTWRITEBYTECODE` was set where these figures were taken, so a checkout without `compileall` compiles all its modules at
  each start, and later commits have more of them. `make install` runs `compileall`.
- Numba imports its whole compiler before it reads a cached kernel. Our cache class skips that. On an idle machine, over 24 starts
  each, the median first status went from 1.65-1.80 s (6c52695) to 1.47-1.55 s (2303157), and the first commit from 2.14-2.23 s to
  1.92-2.02 s. The later commit has other changes too.
- 5 and 3 of those 24 starts took over 3 s. About 14 calls are in a row, so 13% of the starts meet one of the provider's slow responses.
  Not taken: hedging those calls after a few tenths of a second. Nothing is known about the provider yet, so a slow one would get
  them all twice.

### With the audit

The audit put about 25 more round trips in a row before the first commit: 14 to probe the endpoint, and 4 or 5 for each new filter shape of
discovery and of the first task. The first commit went from 1.9 s to 2.9 s, against a target of 1.5 s.

- At the initial 20 calls a second, four concurrent probes left 15 ms apart, and the first three 30 to 60 ms. Probes may now run 12 calls
  ahead until an endpoint limits the rate. Giving that burst to all calls failed three tests of rate learning, so it was not taken.
- `run` no longer imports the etcd client, which took 66 ms.
- The other imports take 0.9 s, and none dominates: Numba 0.19, aiohttp 0.16 (0.07 for its TLS contexts), the kernels 0.15, Typer and NumPy
  0.07 each. Starting the fork server before Typer is imported, and the coordinator before the kernels load, would save an estimated 0.4 s.
  Neither was built. The target also needs the audit to overlap the first fetches.

### Overlapping the imports

| Change | Before | After |
|---|---|---|
| The fork server is launched before Typer is imported, and imports Numba meanwhile; its start, s | 0.26 | 0.05 |
| Cached kernels omit their bitcode and their empty environments; CPU s to load a worker's, and then the API's | 0.22, 0.08 | 0.12, 0.04 |
| Both: the first fork, in one trace each, s | 1.19 | 0.87 |

Not taken: repaying the probes that ran ahead of the slow start at the new rate. One trace showed no clear gain, and a fixed-window limit then
rejected 2.6% of the calls, where the test allows 2%.

The first commit still misses 1.5 s. After the fork come the leader's four calls, the audit of the endpoint, the first discovery task with the
audit of its filter, and the same for the first data task, all in a row.

The first start after an installation is in [kernel-compilation.md](kernel-compilation.md).

## Installing etcd and Garage

Two installers that ran at once sometimes ended with SIGABRT and no message (once on a fresh machine, and once in 32 tries). We
did not find the cause. Both suspects are removed: installations now share one lock, since they share a download cache, and the
installer exits without shutting the interpreter down under rattler's threads.

## Orphans

Killing leftovers from `processes.json` at the next start can hit a reused process id, and a pipe that children watch does not
reach a paused child, etcd or Garage. Each child sets `PR_SET_PDEATHSIG` to SIGKILL instead, so the kernel ends the whole tree
with the supervisor. The lock on the data directory is an `flock` that no child inherits.
