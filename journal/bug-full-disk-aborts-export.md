# A full disk aborted the export of a slow client

**Found by** reading the code for the cause of [two exports that a benchmark lost](shared-children.md). Its client digests in Python, so it is slow, and earlier runs may have filled its tmpfs.
Those logs are gone, so this is a cause that fits, and is not shown to be theirs. That benchmark was not run again.

**Cause.** The rest of a partition went to a temporary file, and a failed write ended the response.

**Fix.** The export then keeps its slot and sends from memory, which the slots bound.

**Cost.** While the disk is full, slow clients delay other exports.

**Test.** `test_slow_export_continues_on_a_full_disk`.
