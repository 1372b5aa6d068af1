# Reads below a watermark that the status had shown

**Found by** independent testers (models), and by a review of the documented limits.

| How it showed | Cause |
|---|---|
| A view's `latest` stayed one block below the status for up to 3 s | The response cache kept the request's `Selection`, in which a wait for transaction fields had bounded the tag |
| After a `restore` with fewer API processes, `eth_getLogs` up to `latest` was refused until the log had its old length | An unused slot of the `.reported` file kept a sequence number of the lost log |
| After a bit flip in that file, 5 to 8 of about 6,000 queries lay below the status | The damaged value stayed the maximum, and a process waited only once for each maximum |
| A process that could not read the metadata for 1 s answered from its older state | Only `eth_getLogs` was refused |

**Fix.** The cache keeps a fresh copy of the query. A slot now has a checksum, the watermark and the config, and is only a hint: the first read of the log that starts after the process has seen
the slot settles it. That one rule covers a lost log, a removed chain, damage, a torn write and the file of 0.2.0, without any further read. Until then the process refuses
`latest` and `watermark` if its own is lower, and everything if its config differs. Numbered and finalized ranges stay readable without a quorum.

Putting the store's id into the file was the first idea. It does not cover a log that loses entries under the same id, nor a damaged slot.

**Cost.** The file is opened for each request instead of mapped, so that it survives a deleted or truncated cache: 9 µs for each query, and 11 µs for each status. A stale slot delays requests once, by up to 0.5 s.

A review also noticed that cached event counters kept a child index that had been replaced after an exception. They are dropped with it.

**Tests.** `tests/api/test_reported_state.py` and `tests/api/test_view_reads.py`. Three tests of views read `latest` again, as they did before they were loosened.
