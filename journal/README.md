# Journal

One file for each design decision, with the options that lost and their numbers. An entry describes the code of its time, and a later one may replace it.
The files named `bug-*.md`, which are not listed here, each record one defect and its fix.

## Proofs and verification

- [Hidden caps that begin during a backfill](caps-that-begin-late.md)
- [A log that one endpoint serves and another lacks](disputed-logs.md)
- [A chain's profile](chain-profiles.md)
- [Proving a range complete](completeness-witnesses.md)
- [Comparing a new endpoint's ranges with another endpoint](cross-check.md)
- [Logs that are not in the standard form](irregular-logs.md)
- [The thresholds and costs of the defences against providers](provider-thresholds.md)
- [Proving a block complete](proving-blocks.md)
- [Proving new blocks before they are served](proving-new-blocks.md)
- [Faults that begin after many right answers](sudden-faults.md)
- [Omissions that verification finds late or never](undecidable-omissions.md)
- [Verifying saved blocks in worker tasks](verification-tasks.md)
- [Verifying `logIndex` and `transactionIndex`](verifying-log-indexes.md)
- [Verifying the hashes of records in steps](verifying-records-in-steps.md)
- [Blocks below a log are complete only together with it](anchored-gaps.md)
- [What counts as an endpoint's second read](recheck-evidence.md)
- [Requiring the recheck by default](requiring-the-recheck.md)
- [The recheck as the last confirmation of a gap: built and removed](provisional-gaps.md)
- [A fetch as its endpoint's read, built and removed](fetch-counts-as-a-read.md)
- [Rechecking during the backfill](recheck-during-the-backfill.md)
- [The recheck's data path](recheck-data-path.md)
- [The level after an endpoint is added](added-endpoint.md)
- [An endpoint that is wrong on every query gets no special case](sole-endpoint-wrong-on-every-query.md)
- [Wrong answers and losses that have no fix](wrong-answers-without-a-fix.md)

## Admission of endpoints

- [One budget for admission](admission-budget.md)
- [Searching the gaps of a sparse history](admission-gap-search.md)
- [Bounding the audit's cost without missing pruning](audit-budget.md)
- [Auditing a provider by a second route](audit.md)
- [Finding pruned contracts on a sparse chain](bloom-search.md)
- [Admission of endpoints on positive evidence](endpoint-admission.md)
- [Finding history that is pruned without an error](pruned-history.md)
- [Public bug reports, tried after the audit was built](public-reports.md)

## Backfill under a rate limit

- [Adding a source that shares its events with a saved one](added-source-scans.md)
- [Chains that vary as much as real ones](bursty-chains.md)
- [Call reports as a closed union](call-reports.md)
- [A discovery pass against one scan with a commit gate](discovery-pass-or-gate.md)
- [Fewer calls on bursty chains](fetch-cursor.md)
- [Address lists against topic scans](fetch-plans.md)
- [Where the calls above the floor go](floor-accounting.md)
- [Learning limits without reading the error](limit-search.md)
- [Weights by method](method-weights.md)
- [Estimating a backfill from 200 calls](plan-command.md)
- [The portal as a log source](portal-source.md)
- [Closing in on the provider's floor](provider-floor.md)
- [Filling responses](range-sizing.md)
- [Learning a rate limit](rate-learning.md)
- [Few long cursors under a rate limit](rate-limited-cursors.md)
- [The remaining time of a backfill](remaining-time.md)
- [Sizing rate-limited tasks by the calls that they make](sizing-tasks-by-their-calls.md)
- [The scheduler's share of the excess calls](task-shape.md)
- [Timestamps that logs lack](timestamps.md)
- [Topic tiers and a sliding window](topic-tiers.md)

## Backfill without a rate limit

- [The backfill without a rate limit: where the cores idle](backfill-roofline.md)
- [The baseline](baseline.md)
- [Fixed costs at full scale](full-scale-fixed-costs.md)
- [Compiling the kernels](kernel-compilation.md)
- [The log parser](log-parser.md)
- [Matching logs to sources](matching.md)
- [Starting the processes](process-start-up.md)
- [Receiving responses, and gzip](receiving-responses.md)
- [Segment size against work lost in a crash](segment-size.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [CPU time and memory of a worker](worker-cpu.md)
- [The worker's data path, second pass](worker-data-path.md)
- [The interpreter's share of a worker](worker-interpreter-time.md)

## The head

- [Overlapping the second read with the first](early-second-read.md)
- [A year at the head](a-year-at-the-head.md)
- [Where a block's time to its PostgreSQL rows goes](block-to-row.md)
- [Following a dense chain](dense-chains.md)
- [One function chooses the head](fork-choice.md)
- [Fewer calls at the head](head-cost.md)
- [Hedging the head follower's calls](head-hedging.md)
- [Memory at the head](long-run-memory.md)
- [Telling a reorg from another network, and finality from its absence](network-identity-and-finality.md)
- [Following the head behind a slow provider](slow-providers.md)
- [Which of two branches is right](undecidable-branches.md)
- [The wrong reads at the head that no delay removes](wrong-reads-at-the-head.md)

## Leaders and metadata

- [One rate across leaders and probes](rate-across-leaders.md)
- [Work follows demand](work-follows-demand.md)
- [The start and the leader at full size](start-and-leader-at-full-size.md)
- [A leader for each chain](a-leader-for-each-chain.md)
- [One chain's exception](chain-isolation.md)
- [The change feed](change-feed.md)
- [One leader for 1,000 workers](coordinator-scale.md)
- [Restarting etcd members whose disk may be old](etcd-recovery.md)
- [A machine that is lost while another of three etcd members rejoins](etcd-three-peer-rejoin.md)
- [Which etcd a member runs](etcd-versions.md)
- [Counting events after a config change](event-count.md)
- [Leadership follows results](leadership-follows-results.md)
- [700 million blocks with few events](long-sparse-chains.md)
- [Metadata as a commit log](metadata-as-a-commit-log.md)
- [The metadata of 20 billion events](metadata-of-20-billion-events.md)
- [The metadata store, its failover and the election](metadata-store-and-election.md)
- [Sharing the child sets on a machine](shared-children.md)
- [How processes follow many commit logs](shared-log-reads.md)
- [Typed operations and repair](typed-operations.md)

## Storage

- [Direct replication instead of a bundled Garage](direct-replication.md)
- [Garage's settings against its CPU time](garage-settings.md)
- [Running Garage without an operator](garage-supervision.md)
- [Indexes and the cache](indexes.md)
- [Which objects the garbage collector may delete](object-ownership.md)
- [Ingest into Garage on separate machines](object-store-ingest.md)
- [The segment format](segment-format.md)
- [A coordinator's requests to the storage nodes](storage-sweeps.md)

## Derived data

- [Contract calls](contract-calls.md)
- [Timelines for transaction fields and contract calls](derived-timelines.md)
- [Filters on indexed arguments](filter-on-arguments.md)
- [Maintained views](views.md)
- [Derived rows are kept until their replacement is saved](retaining-derived-rows.md)

## Lookups and streams

- [Sharing capacity among keys](admission.md)
- [Refusing every kind of overload at once](overload-of-every-route.md)
- [A SQL process for each key, and views within `--cache-gib`: built and removed](limits-that-were-undone.md)
- [Serving under load](api-serving.md)
- [Snapshots, cursors and the stream](api-snapshots-and-cursors.md)
- [Scans of segments that are not cached](cold-scans.md)
- [Key-ordered copies](key-ordered-copies.md)
- [Log filters and subscriptions](log-filters.md)
- [The lookup path](lookup-path.md)
- [Scans on the holders](scans-on-holders.md)
- [Shard indexes](shard-indexes.md)
- [One task for the streams that have caught up](stream-broadcast.md)
- [Two protocols have no way to say that an answer is incomplete](signals-that-a-protocol-lacks.md)

## SQL, exports and the sink

- [The bulk service](bulk-service.md)
- [SQL on the cluster](distributed-sql.md)
- [Exact arithmetic in SQL](exact-sql-arithmetic.md)
- [Narrow SQL columns and shared scans](narrow-sql-columns.md)
- [The PostgreSQL sink](postgres-sink.md)
- [Blocked tables and timeouts in the sink](sink-blocked-tables.md)
- [Confining SQL](sql-confinement.md)
- [Parameters, wide integers and the children table](sql-for-notebooks.md)
- [Small SQL queries: cached forms and direct scans](sql-plan-cache.md)
- [SQL](sql.md)
- [Who decides that a fraction has been rounded](exactness-by-bound-types.md)

## Config and installation

- [ABI decoding](abi-decoding.md)
- [ABI files as users have them](abi-files-as-users-have-them.md)
- [Changes between the builds before release 0.1.0](changes-before-0-1-0.md)
- [A config file only fast-forwards](config-fast-forward.md)
- [Config fingerprints](config-fingerprints.md)
- [Credentials, and who may change the stored config](credentials-and-config-ownership.md)
- [Installation and the operator's mistakes](installation.md)
- [What an old node does once the new release has the store](mixed-releases-in-a-cluster.md)
- [A source's `end_block`](source-end-block.md)

## Tests and figures

- [An independent test of shared children, shard indexes, wide pages and prefetched permits](independent-test-of-the-redesigns.md)
- [Tests that had been loosened](loosened-tests.md), and [those of 0.2.0](tests-loosened-in-0-2-0.md)
- [Two scripts whose set-up began to fail](set-ups-that-fail-more-often.md)
- [Faults that repeat identically, in the campaign](persistent-fault-campaign.md)
- [The promise checker](promise-checker.md)
- [Figures of release 0.1.0](release-figures.md)
- [Review of the fault tests that changed with the backfill](review-of-backfill-tests.md)
- [Review of the tests that changed with the fixes of known losses](review-of-changed-tests.md)
- [Review of the tests that changed with the block tree](review-of-head-tests.md)
- [The table of provider scenarios](scenario-table.md)
- [The simulator: 2 billion logs with no storage](simulator.md)
- [Figures that docs/performance.md no longer has](superseded-figures.md)
- [The time that the tests take](test-time.md)
- [Campaigns of the new verification](verification-campaigns.md)
- [The full size after the bug fixes](full-size-after-the-fixes.md)
- [The account of 0.2.1](account-of-0-2-1.md)
