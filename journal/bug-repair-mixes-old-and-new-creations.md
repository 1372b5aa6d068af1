# During a repair, answers mixed the old and the new creation of a child

Found by an independent tester (a model), once in 2,098 checked reads. A repair moved a child's creation from one factory to another, and
a response with HTTP 200 lacked 45 events that the store had both before and after. The final state was exact. An earlier tester had
reported that "during a repair, the watermark passes a creation event".

**Cause.** A creation shows in several records: the events of each part of the factory, those of any source that matches the same log,
and the children of each part of the child's source. A repair replaces them one by one. `InvalidateSources` lowered the watermark only
until the one part that it named was fetched again. The commit log of that run has three invalidations of block 266, each for other
fingerprints. The read fell between the second (a false child) and the third (a missed child), while the watermark was at the head.

The same mistake showed a creation event twice or not at all, a creation event without its child's events, and the reverse. One case was
permanent: if a lost segment of a factory was replaced with a further creation event, nothing fetched the children again.

**Fix.** Before a commit changes a creation event or a child, the leader adds those blocks to the `creation_changes` of the repair, and
saves them. The repair then includes every record that can show a creation in these blocks. From the lowest of them on, the watermark stays below
the blocks that the repair has yet to fetch, through the same `first_pending_block` as for suspect ranges. It waits for the lower blocks too, since a
creation may have moved there. The repair of an object ends with the object, so it starts a repair of the block range instead.

**Cost.** `RepairProgress` has one more optional field. After such a change, the blocks from it on are refused for as long as the repair needs to reach
them, also while it is stalled, and the PostgreSQL sink copies them again. A lost segment of a factory or of children that has no digest counts as changed,
so all sources are fetched again for its blocks. Repairs that change only other events lower no watermark, and still take effect one record at a time.

**Test.** `tests/end_to_end/test_repair_isolation.py`. All 7 cases fail without the fix. With the tester's fuzzer, reading more often and with kills and
reorgs, 45 of 2,672 reads equalled neither state before the fix, and 0 of 5,695 after it, on the same seed. Two further runs that deleted segments had 0 of 6,974.

**Not covered, by reading.** `backup` reads the repair requests before the log. If a creation changes between the two reads, the restored repair lacks
that entry of `creation_changes`, and does not hold the watermark for it. [A later fix](bug-backup-mixes-revisions.md) covers that.

**Wrong guesses.** The log lines "missed", "false", "missed" for one child looked like a repair that undoes itself; they name no part. A suspect range for
the block would have needed no new field, but it fetches unrelated sources again and may not remove a false child.

A later review suspected that streams ignore the hold, since it causes no `rollback` by itself. They read only through the watermark, so a subscriber above it keeps the old answer
until one of its rows changes. In 6 slowed repairs, streams, polls, pages in both orders, exports, `/children`, `/rpc` and SQL gave only old or new answers.
