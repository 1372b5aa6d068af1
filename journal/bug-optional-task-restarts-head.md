# An optional task restarted the head, and some tasks died unnoticed

**Found by** a design review (a model). Fourteen tasks of a chain's leader shared one fault boundary. A repeatable exception in scrubbing, a table of calls or the portal restarted the head each time, with up to 30 s of backoff.
And nobody observed a connection's writer, a watch of the metadata or an endpoint's probe.

**Fix.** The committer, the head, the repairs and the verification still share the chain's boundary, since the watermark needs them and they hold workers' requests. Every other task has its own, and so has each derived timeline.
The last such failure is in `last_error`. A task whose result nobody awaits is started by `spawn_task`, which requires a boundary.

**What separate boundaries broke.** A component that fails cancels its other tasks, and one of those may be in the middle of a commit. The write then has an unknown outcome, the next one fails on its sequence number, and the term restarts after all.

| Option | Result |
|---|---|
| Repeat the interrupted write before the next one | The first may still wait in a batch, and etcd refuses a transaction with one key twice |
| Run each whole commit in a task of the committer | Other code would run between the change of the state and the caller's own bookkeeping |
| **Chosen:** only the write is a task. Its caller applies it, or after a cancellation the next holder of the lock | Two more iterations of the event loop for each commit |

The reverse matters too: an exception while an entry is applied must end the term, also if an optional task was the caller. The committer keeps it, and raises it in every later commit.

**Tests.** `check_failing_optional_tasks_do_not_restart_the_head` in `tests/end_to_end/status_cases.py`, `tests/coordinator/test_committer.py` and `tests/runtime/test_fault_isolation.py`.
