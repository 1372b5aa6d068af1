# Changes between the builds before release 0.1.0

Three commits have called themselves 0.1.0: 182fc0e (stored format 1), f1caf36 (format 2) and 311ec84 (format 3). Only the last is the release of that name.
In the notes below, "0.1.0" is 182fc0e. Their upgrade steps still apply to a deployment of the first two, before those of [CHANGELOG.md](../CHANGELOG.md).

## Commit 311ec84

This release only corrects faults.

### Upgrade steps

- Stored format and protocol version 3. Stores, backups, cursors and PostgreSQL copies of versions 1 and 2 open unchanged. Earlier releases
  refuse a store once this one has led it, so run `chainfill backup` first, and [upgrade](../docs/operations.md#upgrades) every coordinator.
- Make a node's config file current before the restart, if you edited its URLs, applied it, and later applied another file. Removing an applied
  chain together with the upgrade takes an `apply`.
- A data directory whose metadata is gone no longer starts empty, also under a new `--etcd-prefix`. Restore it, or delete `has_metadata` to index everything again.
- A node with a coordinator, workers or an API exits if its storage peers give another number of copies than the cluster keeps. Give it the
  list of the first storage nodes. If it also stores copies, empty its data directory while all replicas are healthy.
- A node exits if its `--s3-bucket` is missing or not the cluster's. Keep the new objects under `chainfill.markers/`, also in a copy of the bucket. If the metadata store has ever
  had storage nodes with copies, a bucket takes a backup and a restore.
- Commands refuse an empty store, and one that 0.1.0 last started. Start this release on it first.
- If an etcd disk is an old copy or from before a restore, the members may wait at the upgrade and log their positions. Move that disk's `metadata/` away.
  Stop coordinators of earlier releases before a restore under a new `--etcd-prefix`, since storage nodes obey their deletions.
- `branch_epoch` of a new store no longer starts at 0, and needs a 64-bit integer. In every store it also jumps at each restart, failover and `apply`, which by itself voids no anchor or cursor. To count rollbacks, read the status's `rollback_count` or `chainfill_rollbacks_total`.
- Let a pending `apply` finish before the upgrade. Otherwise a cursor that is above the watermark gets a rollback.
- A config is refused if two layouts of a creation event fit one log and have the child in different positions. Remove the one that the factory does not emit.
  So is a rule whose `event` name has an overload in which the `parameter` is no address, now in any order of the rules. Give its signature.
- If two logs share a position, the sink adds `address` to that table's primary key. A foreign key on the old one then has to be extended or dropped.
- `restore` into a bucket needs the bucket's credentials. `drain --wait` needs a leader, also for an empty disk.
- `keys revoke` and the first `keys create` save their change but exit with 1 while an API process is cut off or has crashed, and name it. A node
  that has not reached etcd for an hour serves only `public` clients and local commands.
- Idle keep-alive connections close after 50 s, so give a proxy's upstream connections a shorter timeout. aiohttp 3.14.5 is required.
- Without `libseccomp`, SQL gets 503 unless the API is on loopback with neither keys nor `public`. Install it.
- These are now refused: a `cors_origins` value that can never match; `from_time` or `to_time` of eight digits that form a date (write `2023-11-15`);
  SQL that reads a setting; a mixed-case address that is compared with both hex and a `string` (write it in lower case); a computed string that becomes a
  `TIMESTAMP` without a cast, or an uncast time with an offset in an expression of constants (cast it to `TIMESTAMPTZ`); a value of `PIVOT ... IN` that can match no row (cast it to the column's type); `TRY_CAST` of a list or a struct
  with a computed, unreadable time; a mixed-case address in `json_each(args)` or `contains(args::VARCHAR, ...)` if an event has a `string`; a string with a fraction that is compared with a `BIGNUM`;
  a string that meets another type within a compared tuple or list, or in `INTERSECT` or `EXCEPT` ([cast it](../docs/sql.md#times)).
- A minute after the start, the [block check](../docs/verification.md#the-block-check) begins to compare every finalized block with every endpoint, also in
  existing stores. It sends each endpoint up to 100 calls a second for 50,000 calls, then 2 a second (5 million a month) until it has reached the head.
  Allow for that in your quota, or set `block_check_calls_per_second`.
- A node that starts on an empty data directory, such as a container without a disk, only adds to the config, and so does the first start after a restore. Such a file
  may be outdated. Use `chainfill apply` to remove, rename or revert anything, and to drop an applied provider key, which otherwise stays beside the rotated one.
  Changing `finality_depth` or `chunk_size` there also takes an `apply`.
- A restart does not bring back a config that an `apply` or another node has replaced after the file was edited, or while the node was down. To roll back, use `chainfill apply`.
- A URL that a restart removes from one node's `rpc_urls` is dropped on all nodes. If its replacement is local to that machine, edit the other files too.
- Once `rpc_urls` were applied, a restart with other sources no longer returns the nodes to their files' URLs. Apply URLs that every node can reach.
  A restart removes an applied endpoint only if the file had its URL and headers. Use `apply` for the others.
- If your provider's logs lack `blockTimestamp` and the chain is a well-known public network, not a fork of one, set `timestamp_rules = true` for it.
  Otherwise every further block with an event costs a header, and [time filters](../docs/api.md#timestamps) wait for all of them.
- A page ends at 4 MiB of data, so follow `next_cursor` also after fewer rows than `limit`.
- Following the head takes one more call for each block that may have events, a catch-up a few more for each gap, and a backfill about 14% more calls. A rate limit of a few calls
  a second may have to rise. [performance.md](../docs/performance.md) has the figures.

### Data that earlier releases may have left wrong

| If | Then |
|---|---|
| A proxy spoke HTTP/1.0 to the API, as nginx does by default, and the indexer stopped during a download | Repeat the export. Stop the sink, drop its tables and start it again |
| An export passed through two proxies, and the indexer stopped or a reorg occurred meanwhile | The file may be short although `export` exited with 0. Repeat it, with this release on both the client and the server |
| A PostgreSQL standby was promoted during a load | Reload the copy in the same way |
| A cursor or a sink was kept across an `apply` that fetched rows again, a source that was removed and added again, or a `repair` between two applies | Read again without the cursor, and reload the copy |
| You used a load balancer or several endpoints across a reorg, a provider served logs later than headers, or a process was left running during a `restore` | Run `chainfill verify`, and the repairs that it prints |
| The chain's logs never have their header's hash, as on XDC, a provider may be pruned without an error, or a catch-up used a provider that refused or delayed queries without an address | Run `chainfill verify`, and the repairs that it prints |
| A catch-up, as after a downtime, used a provider that omitted logs | Run `chainfill verify`, and the repairs that it prints |
| The metadata continued from an older disk or snapshot | Run `chainfill verify`, and the repairs that it prints. Read again without the cursor, and reload the copy |
| A `repair` had to correct timestamps in a range with over 256 of them | `verify` its range, and repeat it |
| A `repair` or an `apply` fetched rows again under `block_timestamps = false` | Consumers may differ in which timestamps are null. Read again without the cursor, and reload the copy |
| A provider had a hidden result cap that drops logs from the middle of a range, such as by address | Run `chainfill verify`, and the repairs that it prints |
| A provider's receipts and `eth_getLogs` give one log different indexes, and a backend lagged or answered `[]` | A block's events may be out of order. `repair` the ranges in which `verify` counts events with another index, although it says that they need none |
| An endpoint had a workaround, and you reordered `rpc_urls`, replaced an entry in a rolling restart, or removed one of several with the same host | Run `chainfill verify`, and the repairs that it prints |
| A `repair` overlapped a failover, a storage fault or the removal of its chain, or reached above a lowered `end_block` | `verify` its range, and repeat it |
| A removed source or event was added again after a lost segment had been replaced | Run `chainfill verify`, and the repairs that it prints |
| Several factory rules use overloads of one creation event that the parent's `events` doesn't all list | Run `chainfill apply` with your file, which fetches the missing children |
| The chain starts above block 0, and a backend lagged | Compare `limits.audit.workaround.first_block` in the endpoint's activity with the chain's first block. `verify` lists the missing events |
| Some backends of a URL answered `[]` for wide ranges or long filters | Run `chainfill verify`, and the repairs that it prints |
| The chain's headers count milliseconds or nanoseconds | `repair` all blocks. Time filters are refused until then |
| You indexed a fork of a well-known network whose logs lack `blockTimestamp` | `verify` the blocks above the fork point, and run the repairs that it prints |
| You restored a backup | Check `chainfill keys list` for revoked keys, and apply missing sources again before any `prune` |
| You restore a backup that an earlier release made during a repair, an `apply` or a backfill | It may lack a pending repair or a finding. Run `chainfill verify` and the repairs that it prints, and `apply` the config again |
| You keep a directory of `backup --segments` | Run the backup again, which replaces damaged files |

### Saved data

- A short storage fault drops nothing. Rows without a replacement are dropped only after their object has been missing or corrupt for 90 s.
- A source that is added again is first repaired wherever a lost segment was replaced during its absence.
- If etcd continues from an older disk or snapshot, running processes restart, and the cursors and anchors of the lost commits get a rollback.
  A worker that stayed up no longer skips a child's events.
- Copies on drained disks no longer count toward a majority, a shorter peer list deletes none, and the migration from Garage survives a lost disk or a `drain`.
- The commit log, the config and API keys have checksums. An etcd member with an erased, hung or damaged disk is unhealthy, and neither it nor a disk or a process from
  before a restore replaces the others' metadata. A corrupt copy of a segment is made again, and a scrub that missed a copy is repeated after an hour.
- A backup reads all metadata at one revision. A failed one leaves the previous file, and concurrent ones don't corrupt it. An interrupted restore blocks every start until it is repeated. A restore keeps the backup's sources, pins its
  segments in a shared bucket, lists the keys that it enables, and can rename peers. Neither `prune --inherited` nor a leader on the old etcd prefix
  deletes another deployment's segments. `prune --inherited` also frees the segments that were written after the backup.
- `prune --wait` ends only when no storage node has a copy left. A chain that is not indexed keeps its replication and scrubs.
- An edit of `rpc_urls` no longer gives a faulty endpoint the passed audits of another, which lost events.
- A restart drops an endpoint or an option that was applied from the node's file and then removed from it, and adds a removed endpoint that returns with a new key. A node without a coordinator waits if it has a wrong secret, instead of erasing the applied URLs.
- A restart no longer reverts a later `apply`, also after an edit of an ABI file or a variable, or after a restore. It leaves other nodes their own URLs, and an edited endpoint
  option brings no old URL back. After a restore or on a replacement machine, an outdated file removes nothing. Every node logs how the config in use differs from its file.
  A file with another `chain_id` brings its own URLs, and an edit of `rpc_urls` keeps the other applied endpoints of its host or URL.
  A restart that adds a source does not send other nodes back to their files' URLs. An export never replaces a file without `--overwrite`.

### Wrong answers

- A body that is cut is an error behind an HTTP/1.0 proxy too, for `export` also behind several, and a descending export is whole or aborted. An export continues after an added source and a reorg above its batch. An aborted SQL query no longer fails the next one.
- A block that is read in parts keeps the order of its events if the provider's receipts and `eth_getLogs` number them differently.
- A factory rule finds the children of every overload of its creation event, whatever rules precede it.
- Time filters no longer miss events after a merge. Streams never move backwards, and `/children` is exact across an `apply`, `prune` or `repair`.
- An endpoint or backend that has stopped on an abandoned branch, or is seconds late, causes no rollback and gets no abandoned event or timestamp finalized.
- Once a poll or a worker's call has shown a reorg, the abandoned blocks of a lagging backend are no longer served as `latest`.
  While nodes show different branches, `latest` can be refused until the first block after 30 s, since the growing one may be a lagging node's.
- A stopped or lagging node no longer keeps blocks readable that a reorg below finality has replaced, also across a restart. They get `stale_head` from the first poll that shows it.
  That includes a new head among the backfilled blocks, and an endpoint that was on another fork before.
- A header that a backend far behind lacks is requested again, so a chain with unlinked parent hashes no longer stalls beside one.
- A head that a shorter reorg has removed, or a hanging `eth_chainId` of a forked endpoint, no longer holds up the other polls.
  An endpoint that begins to hang during a catch-up holds them up for 5 s.
- `repair` compares every fetched or derived timestamp of its range with its header, at one call each.
- Without the `finalized` tag, the blocks of a reorg that awaits `accept-reorg` get `stale_head`, also those labeled finalized.
- No block is saved of a fork with another chain id that continues the stored tip. Each new head costs a call of `eth_chainId`.
- A backend far behind on an abandoned branch rolls back no finalized block that another backend has.
- A late endpoint causes no rollback to higher blocks that are older than the tip.
  While the evidence is ambiguous, `latest` is refused. A catch-up confirms its blocks only once they link to the head, so one of over 4 s refuses unfinalized blocks.
- New blocks are compared with their receipts before they are saved, and logs that contradict their header never are. A catch-up is sampled more densely, and random blocks of it are compared with their receipts.
  Pending checks and the audit's findings survive a failover. A hidden result cap loses no logs in narrow ranges. A catch-up waits for a log index that trails
  its headers, also one that advances in steps or behind a load balancer, and is audited near its end and in windows. The block check finds logs that are omitted from too few blocks for the audit's samples.
- A finding also repairs what an endpoint served before it, or its chain, was removed and added again. If an earlier release removed it, run `chainfill verify`.
- Blocks whose logs and receipts both trail their headers are awaited also where no bloom shows that, in a catch-up and after a failover.
- An `apply` that adds more contracts than one filter holds no longer fetches the source's saved events again, if 16 filters hold them. Under a range cap it takes a call for each address list and range.
- A block with a round log count no longer stalls an endpoint without receipts if a matching log follows nearby. Otherwise the stall has a reason.
- A response whose count may be a hidden cap is replaced by a narrower one, since the cap may have dropped logs from the middle of its range.
- A catch-up is compared with headers and receipts if queries without an address get no answer. The audit also acts on omissions
  if the chain's logs never have their header's hash, or the endpoint lacks old headers. A log that `eth_getLogs` returns without its topics is read from the receipts.
- The audit finds a silent range or filter limit that only some backends of a URL have, also if the others refuse large results.
- If an endpoint requires an address, all declared contracts are audited for pruning, instead of three. A pruned contract is also found in blocks with 16 or more other logs, if the result cap holds two of them.
- The audit finds pruning that skipped log indexes show, also if its first control block is pruned or one header is null. Where indexes cannot show it, it samples
  256 blooms. It also searches below a first log whose transaction has nonce 0. An endpoint counts as pruned if a declared contract's logs begin abruptly at its first header.
- A catch-up waits for trailing logs below any number of empty blocks, which costs a header for each block above the chain's last log. A first start finds a log index that trails far on a quiet chain.
- Under a range cap, a backfill no longer drops all conditions of a quiet filter, which hid the logs that a provider omits from such queries.
- A backfill saves no event of a backend that stopped on a fork, if one of 16 sampled heads shows it.
- While a repair corrects a creation event, the watermark stays below that block until all its records are replaced. A replaced segment that gains a creation event gets its child.
- Timestamps are derived from a chain's protocol only with `timestamp_rules`, and only if its block 0 is that network's. A log that fits two layouts (`args: null`) passes no `args` filter.
- Cursors, streams, anchors and the sink get a rollback after every sequence of `apply`, `repair`, `prune` and `restore` that changes their rows, and after a change of `chain_id`.
  A stream gets one as soon as blocks that it has passed are found to lack logs, and `stale` also while the watermark is below it. Anchors of a deleted deployment are refused.
  A new order of two events or factory rules that fit one log counts as a change, and so does a timestamp that becomes or ceases to be null. A cursor or stream that could never continue gets a rollback.
- SQL: `GROUP BY ALL`, repeated grouping sets, columns named like the clock, mixed-case addresses, time offsets, strings with U+0000, tuple fields that differ only in case,
  and tables of several chains during an `apply`, which now get 503 while they read a chain that has not switched, also if a source is renamed or moved.
- The sink detects a promoted standby, and lowers its watermark after an audit finding. Its `updated_at` stops while the copy does or catches up, and is never later than the copied state, and it exits on errors that no retry cures, but not at a restart of the database behind a pooler.
- `verify` compares children, stops if the config switches during its run, and accepts a reference without `blockTimestamp`. `repair`, `accept-reorg` and `apply --wait` exit with 0 only once they are done.
- `eth_getLogs` through `latest` reaches the node's last `eth_blockNumber`. The status's counts are exact, a `complete` chain shows its stall, and two deployments can't share a port.
- `ChainfillFinalizedDataRolledBack` also fires when a repair replaces finalized events.

### Stalls and access

- A fast chain with a factory goes live behind a slow provider. So do chains with unlinked parents, a late first block, or a block with over 64 MiB of logs.
- A backend on a fork stalls neither a backfill nor a catch-up. An unknown `blockHash` causes no endless fetch, and a lost segment of an earlier config holds up no cursor.
  `repair` accepts saved blocks above a lowered watermark.
- A backend whose logs trail for a while causes no permanent workaround. A hidden cap, an unrelated log with `null` data or an absent header causes no false stall,
  and an unrecognized error for too many results no longer passes for a rate limit. A shard boundary just above a query's start, two unrelated logs with `logIndex` -1,
  and a cut response with unrequested logs no longer stall a backfill.
- Logs that share a position no longer count as pruning. An endpoint that has looked pruned for a while is always audited again. A temporary pruning error no longer lowers the watermark at the next `apply` or failover.
- A pruned backend that adds the logs of a range's first block no longer shrinks all later queries. Hanging requests no longer delay later hedges,
  and an audit that keeps failing or takes long to explain an omission has a `stall_reason`. Under a range cap, extending a child source no longer scans its saved events.
- A backfill no longer stalls behind a lagging backend of an endpoint without old headers, behind a gateway with some pruned backends, or where random empty responses hide a shard boundary
  or a result cap.
- One endpoint's `Retry-After` or hanging calls or receipts, one node without a provider or with its own rate limit, and one chain's outage no longer stop the others.
- A chain whose `eth_getLogs` calls all hang gets a `stall_reason`. Under a low rate limit, a client that waits for timestamps no longer keeps them from being fetched.
- With four or more etcd peers, a machine that is lost during its rejoin no longer keeps restarted members out. etcd also starts by itself after a founding
  that split in two, and after a crash at the first election. SIGTERM stops a supervisor whose children die with it.
- Every config change within the documented limits works, also on etcd. Repairs continue across failovers, and `prune --wait` ends or names what blocks it.
- The sink works behind a transaction pooler, and its other tables follow the head during a load. It leaves a database host that has gone silent, and loads U+0000 into a SQL_ASCII database.
  SQL window frames, NaN constants and bad formats no longer end the SQL process. An export outlasts a kill of its reader service.
- Revoking a key ends its open requests. Unread responses, slow streams and idle clients stay within the [documented limits](../docs/api.md#sharing-and-overload).
- New fields: `rollback_count` in the status, `is_current` in `/changes`, and `reachable` for each replica in `/v1/cluster`. New header for exports: `Chainfill-End-Marker`.

## Commit f1caf36

- Stored format version 2. Stores and backups of version 1 open unchanged. **Upgrade:** 0.1.0 refuses a store once this
  release has led it, so run `chainfill backup` first if you may go back.
- `repair` also adds omitted children and removes false ones, keeps the watermark for unfinalized blocks, and exits with 1
  if it is stalled. A missed child no longer discards unrelated sources. A lost segment is not replaced by one with fewer events.
- `saved_fraction` and `chainfill_saved_ratio` count work instead of blocks, and the remaining time uses density samples.
  A backfill without workers or storage is `stalled`, with the cause.
- `chainfill sink postgres` keeps [a copy in PostgreSQL](../docs/postgres.md), through the new `/changes` and `format=copy`.
- `chainfill init` adds a contract to an existing config. `apply --wait` waits until a new chain is at the head.
- The watermark falls below blocks that are found to lack logs, until they are repaired.
- `chainfill prune` frees the space of removed sources. Removing an event or an address fetches no finalized block.
- Workers reach the coordinator over mutual TLS. The cluster's internal token is gone, and provider URLs have their own
  key. **Upgrade:** restart all nodes; they don't index together with 0.1.0. Stored configs and backups are migrated at
  the first start. Rotate provider keys if others could read both the cluster's traffic and its metadata.
- A restart contributes only the edits in the node's file, so a rotated provider key no longer reverts an `apply`.
  **Upgrade:** if the config was applied, the first start takes only changed URLs and headers of its providers from the
  file. Use `chainfill apply` for other changes.
- `chainfill export FILE --sql QUERY` writes a result of any size. Filters, limits and aggregates run on the storage nodes.
- SQL: new table `CHAIN.events`, which `SHOW TABLES` lists, and request field `chain`. A chain that a predicate on `chain` excludes
  is not read, and has no entry in the response's maps. Queries run in confined processes without credentials.
- An unexpected error in one chain stalls and restarts only that chain.
- `status`, `sql`, `export` and `verify` take `--data-dir`, and need no API key on the node itself.
- etcd: logins survive changes to users and roles, and the bundled member gets the options of its etcd version.
- Providers: `headers` in an entry of `rpc_urls`. Limits on range, addresses, topics and batches are learned whatever the
  error says, and a harmless irregularity no longer voids a response.
- Requests to `https://` providers now go through `HTTPS_PROXY`. To keep a direct connection, add the host to `NO_PROXY`.
- A URL that serves another network stalls its chain and no longer replaces the saved events. After the first start, a wrong
  chain id does the same instead of ending the process. A reorg over 512 blocks below finality may need `chainfill accept-reorg`.
- A failed `finalized` call no longer finalizes blocks by depth, and the status has `finality_warning`. **Upgrade:** set
  `finality_depth = 256` for a chain whose nodes always answer that tag with `null` or "block not found".
- Chains may skip block numbers, start above block 0, and have parent hashes that do not link or a stuck `finalized` tag.
- Also indexed now: XDC's head, two logs at one position, and nodes that refuse ranges across a migration.
- **Upgrade:** allow for a null `watermark_hash` during a backfill.
- A log that two responses number differently is stored once. `verify` reports earlier copies as `duplicate`.
- 409 `reorg` and the stream's `rollback` are also sent after a repair, a config change or a restore, with a `reason`.
  **Upgrade:** a client that assumed that they never reach finalized blocks must accept any `ancestor_block`.
- A log of several sources has the source and argument names under which it passed the filters.
- The status's `watermark` no longer waits or falls for a count. **Upgrade:** allow for a null `event_count` while a node
  counts after a config change.
- Keys [share capacity](../docs/api.md#sharing-and-overload) by CPU time and bytes, and `keys list` shows their usage. Exports to slow
  clients are no longer aborted, and hold up no others. The memory of API processes and of etcd stays level at the head. A worker no longer keeps responses while it waits for commits.
- The dashboard names failed nodes and works under a small quota. New: `/v1/overview`, `lost_worker_nodes` and `last_error_time`.
- `/rpc` accepts `safe` and ignores unknown filter fields. `/stream` takes a key as `access_token`.
- The simulator has faults that repeat identically, real blooms, bursty chains, replay of a density series and timestamp
  schedules. Existing profiles and seeds keep their data.
- `cluster` and `node` keep segments directly on the storage nodes' disks instead of in Garage. New: `chainfill drain`, `node --zone`,
  and `--segments` for `backup` and `restore`. **Upgrade:** open `--port` + 140 between the machines, give each storage node free space for
  its segments once more, and restart with the same command. The segments [move in the background](../docs/storage.md#migration-from-garage).
  Remove storage nodes with `chainfill drain` instead of Garage's commands, and use `backup --segments` instead of copying its bucket.
- Queries read segments on the storage nodes, and API servers no longer cache them. With `--s3-bucket`, nodes have the `storage` role
  by default and share one cache. `processes.json` has the new roles `index`, `lookup` and `task`. **Upgrade:** open `--port` + 160 and + 180
  between the machines.
- `prune --inherited` frees the segments that a deployment has inherited by a restore into a bucket.
- `/v1/cluster`: a storage replica is `healthy` only while it holds its copies. New: `replicas[].node`, and
  `under_replicated_segment_count` with a metric and an alert rule.
- Object keys carry the deployment's id, so deployments can share a bucket. Garbage collection works on Google Cloud Storage and
  across leader changes, and segments are scrubbed weekly. Objects that 0.1.0 left unreferenced name no deployment and are kept.
- Timestamps that logs lack are fetched after the events, or derived from the chain's protocol. **Upgrade:** on such a
  provider, wait for the status's `timestamp_frontier` before SQL over all of `block_timestamp`. Until then,
  [time filters and `eth_getLogs`](../docs/api.md#timestamps) can also get `incomplete_range`.
- Time filters no longer miss events where timestamps decrease. **Upgrade:** on such a chain, `repair` the stored history.
- Every endpoint is [audited](../docs/providers.md#admission) by a second route. A filter or range that loses logs is avoided, and
  the blocks that it served are fetched again. Bursty and nearly empty chains take fewer calls.
- Following 12 s blocks takes a fifth of the calls, and fast chains take one `eth_getLogs` call per poll. The median delay of a
  new block rises from about 0.25 s to 0.45 s.

## Commit 182fc0e

The first build. Stored format version 1.

- Backfills and follows several EVM chains, with nested factories, in one process group (`run`), a local
  replicated cluster (`cluster`) or across machines (`node`).
- Serves events, children, a live stream, `eth_getLogs` and SQL over HTTP, with API keys, a dashboard and metrics.
- Exports decoded events as Parquet, Arrow, CSV or NDJSON.
- A config change fetches only what is missing, also when it extends an existing source.
- Commands: `demo`, `init`, `simulate`, `status`, `sql`, `export`, `apply`, `verify`, `repair`, `keys`, `backup`
  and `restore`.
