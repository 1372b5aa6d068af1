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

## Installing etcd and Garage

Two installers that ran at once sometimes ended with SIGABRT and no message (once on a fresh machine, and once in 32 tries). We
did not find the cause. Both suspects are removed: installations now share one lock, since they share a download cache, and the
installer exits without shutting the interpreter down under rattler's threads.

## Orphans

Killing leftovers from `processes.json` at the next start can hit a reused process id, and a pipe that children watch does not
reach a paused child, etcd or Garage. Each child sets `PR_SET_PDEATHSIG` to SIGKILL instead, so the kernel ends the whole tree
with the supervisor. The lock on the data directory is an `flock` that no child inherits.
