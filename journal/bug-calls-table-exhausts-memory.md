# Downloads of a calls table took 4 GiB

**Found by** an independent tester (a model), with `tokenURI` results of 30 KB.

**Cause.** A partition had 65,536 rows whatever their size. It was decoded and encoded whole, and stayed in memory until the client had read it.

**Fix.** A partition ends at 8 MiB of stored pages, and is decoded in batches of 4 MiB, for SQL too. Stored sizes alone would not do, since equal results are stored once. Two downloads encode at a time, into a temporary file, and send from there.

| The tester's script | Before, by the tester | Now |
|---|---|---|
| 12 slow downloads of 90 MB | 4,426 and 4,596 MiB | 286 MiB |
| One of 300 MB | 2,251 and 2,372 MiB | 414 MiB |

A page is still read whole in its compressed form.

**Tests.** `tests/query/test_call_pages.py`.
