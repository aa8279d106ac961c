# Journal

Each entry has a problem, the options that were tried with their numbers, and the failures. [bugs/](bugs) has one for each bug, named by its id in
[scripts.tsv](../tools/repro/scripts.tsv). These are the decisions and measurements:

- [The cost of the fixes after 0.5.0](cost-of-fixes-after-0.5.0.md)
- [A common period for batches while cores are busy](decisions/batch-period.md)
- [Cached joins](decisions/cached-joins.md)
- [Admission for the whole cluster](decisions/cluster-admission.md)
- [Collations of mirrored text](decisions/collations.md)
- [Reports in one hop](decisions/direct-reports.md)
- [The main job with three billion rows, after 0.6.0](decisions/full-size-0.7.0.md)
- [Idle cores beside waiting scans](decisions/idle-cores.md)
- [A Kafka source answers only for what it can prove](decisions/kafka-proofs.md)
- [Late and silent sources](decisions/late-sources.md)
- [Many sources on one node](decisions/many-sources.md)
- [The cost of a new text, and slow functions](decisions/new-texts.md)
- [No timer on the path of a change](decisions/no-timers.md)
- [Only 0.6.0 upgrades node by node](decisions/only-one-release-upgrades-online.md)
- [Leaving out a source below a view](decisions/partial-sources.md)
- [Rights follow only a proven identity](decisions/proven-identity.md)
- [Nodes pull a scan's stripes](decisions/pulled-stripes.md)
- [Reserved pages: dashboards cannot slow replay through the pool](decisions/reserved-pages.md)
- [Records: a cold row in one read](decisions/row-records.md)
- [Two unavailable members, and nodes that cannot save](decisions/second-failure.md)
- [Starting a node during an outage of S3](decisions/start-without-the-store.md)
- [One queue for all tests](decisions/test-queue.md)
- [A join with undeclared copies fails](decisions/undeclared-copies.md)
- [The main job with three billion rows, at e24fd8cb](full-size-0.6.0.md)
- [Leads from the independent tests of the fixes after 0.5.0](leads-after-0.5.0.md)
- [Wrong answers and leaks in queries, after 0.6.0](leads-of-queries.md)
- [Verdicts on the leads about sources, connectors and recovery](source-leads-after-0.6.0.md)
- [The failures that were suspected in 0.5.0](suspected-in-0.5.0.md)
- [Runs of the scripts and seeded histories after 0.5.0](seeded-runs-after-0.5.0.md)
- [The scripts, seeds and archive of release 0.5.0](decisions/release-checks-0.5.0.md)
- [Aggregate cache](decisions/aggregate-cache.md)
- [Tests with lowered thresholds](decisions/lowered-thresholds.md)
- [Stripes and scan workers](decisions/scan-workers.md)
- [Fair shares among roles](decisions/fair-shares.md)
- [Concurrent cold scans share their reads](decisions/shared-reads.md)
- [Shared and stored aggregates](decisions/shared-aggregates.md)
- [The large workload](decisions/large-workload.md)
- [Row copies on small nodes, and the large workload's load](decisions/row-copies-and-loads.md)
- [Dashboards on small nodes, and the copies after a catch-up](decisions/dashboards-on-small-nodes.md)
- [Cached aggregates by row id range](decisions/aggregates-by-row-id.md)
- [Operators for ordinary analytic queries](decisions/analytic-operators.md)
- [The baseline](decisions/baseline.md)
- [Benchmark runs](decisions/benchmark-runs.md)
- [A buffer pool instead of mapped files](decisions/buffer-pool.md)
- [Replacement in the buffer pool](decisions/buffer-replacement.md)
- [The aggregate cache on small sources](decisions/cache-of-small-sources.md)
- [The catalog and the balancer](decisions/catalog-and-placement.md)
- [The change batch format](decisions/change-batches.md)
- [Encoding batches by type](decisions/typed-batches.md)
- [Adaptive batching](decisions/adaptive-batching.md)
- [Simulating registration and the catalog](decisions/catalog-simulation.md)
- [Cluster runs of release 0.2.0](decisions/cluster-runs-0.2.0.md)
- [Cluster runs and long tests of release 0.3.0](decisions/cluster-runs-0.3.0.md)
- [Code review](decisions/code-review.md)
- [Replay when the index does not fit in memory](decisions/cold-reads.md)
- [Column encoding](decisions/column-encoding.md)
- [Correlated inequalities](decisions/correlated-inequalities.md)
- [What the fixes of 0.4.0 cost](decisions/cost-of-the-fixes.md)
- [The differential test](decisions/differential-test.md)
- [Direct reads and row copies](decisions/direct-reads.md)
- [The CPU and disk cost of the diverse workload](decisions/diverse-workload-cost.md)
- [Wide rows, random keys and realistic dashboards](decisions/diverse-workload.md)
- [Measurements of releases 0.1.0 and 0.2.0](decisions/earlier-releases.md)
- [Expression evaluation](decisions/expression-evaluation.md)
- [Fewer bytes in files](decisions/file-bytes.md)
- [The nodes' garbage collector](decisions/garbage-collector.md)
- [Grouping and TPC-H across nodes](decisions/grouping-across-nodes.md)
- [Joins that survive a wrong estimate](decisions/wrong-estimates.md)
- [Groups and owners](decisions/groups-and-owners.md)
- [Hash join and runtime filters](decisions/hash-join.md)
- [Identity, recovery and backup](decisions/identity-and-backup.md)
- [Recurring work that follows the changes](decisions/incremental-metadata.md)
- [One read per cold key: inline keys and paged runs](decisions/inline-keys.md)
- [The independent check](decisions/independent-check.md)
- [Ingest, export, start-up and the test suite](decisions/interfaces.md)
- [The bound on lag](decisions/lag-bound.md)
- [Lag spikes on six machines](decisions/lag-spikes.md)
- [The stages of lag](decisions/lag-stages.md)
- [The log thread's cycle, padding and preallocation](decisions/log-cycle.md)
- [One memory budget](decisions/memory-budget.md)
- [Scans take the idle cores](decisions/scan-headroom.md)
- [One budget for background writes](decisions/write-budget.md)
- [The tail of lag](decisions/lag-tail.md)
- [Large groupings, percentiles and join builds](decisions/large-groupings.md)
- [Measuring on shared virtual machines](decisions/measuring-on-virtual-machines.md)
- [Runs that check the memory fixes of 0.4.0](decisions/memory-runs.md)
- [A disk cache that is smaller than the files in use](decisions/object-cache.md)
- [Deleting by reference, and keeping unreadable tables](decisions/object-lifetime.md)
- [Old disks, and the tests of each rule](decisions/old-disks.md)
- [Backlogs: the oldest watermark goes first](decisions/oldest-watermark-first.md)
- [Pacing deletions and spills](decisions/paced-deletion.md)
- [The partitioned exchange](decisions/partitioned-exchange.md)
- [Following PostgreSQL](decisions/postgres-connector.md)
- [Throughput and lag with real PostgreSQL shards](decisions/postgres-throughput.md)
- [The primary index: a small hash table over sorted runs](decisions/primary-index.md)
- [Failover of a running query](decisions/query-failover.md)
- [Query scheduler](decisions/query-scheduler.md)
- [Corrupt objects, lost logs and stalled sources](decisions/recovery.md)
- [Regular expressions](decisions/regular-expressions.md)
- [Rejoins, slow leaders and silent leaders](decisions/rejoin.md)
- [Planned restarts and the warm state](decisions/planned-restarts.md)
- [The cost of replay](decisions/replay-cost.md)
- [A second pass over the write path](decisions/write-path-cpu.md)
- [One large source, and profiles of 200 small ones](decisions/write-path-tails.md)
- [The replicated log](decisions/replicated-log.md)
- [Reserving replay's memory, CPU and disk](decisions/resource-isolation.md)
- [One install step, and checkpoints that any replica can continue](decisions/rewrite-and-checkpoint.md)
- [The roofline of the main job](decisions/roofline.md)
- [Where the time goes](decisions/where-the-time-goes.md)
- [Scan and aggregation kernels](decisions/scan-kernels.md)
- [Secondary indexes and row reads](decisions/secondary-indexes.md)
- [The fixed cost of a short query](decisions/short-queries.md)
- [Following schema changes on several shards](decisions/schema-changes.md)
- [The sender orders the log](decisions/sender-ordered-log.md)
- [The demo and short commands on few cores](decisions/small-machines.md)
- [Leases and catalog versions](decisions/snapshot-leases.md)
- [A node that is behind must not spill](decisions/spills-while-behind.md)
- [What staggered pins retain](decisions/pin-retention.md)
- [Samples, rewrites and warm-up for unseen queries](decisions/samples-and-rewrites.md)
- [A star schema on 32 cores](decisions/star-schema.md)
- [Sort](decisions/sort.md)
- [Proving a PostgreSQL source's history](decisions/source-history.md)
- [Storing and sending passwords](decisions/source-secrets.md)
- [Source types](decisions/source-types.md)
- [Spilling one window partition or join key](decisions/spilling-windows-and-joins.md)
- [One platform thread per SQL connection](decisions/sql-connections.md)
- [SQL front end: our own parser and planner instead of Calcite](decisions/sql-front-end.md)
- [DDL in transactions](decisions/transactional-ddl.md)
- [Trino connector](decisions/trino-connector.md)
- [Visibility: a current bitmap and an undo chain](decisions/visibility.md)
- [Lag on 100 nodes, and zones](decisions/hundred-nodes.md)
- [Name lookups, proxies and slow starts](decisions/real-networks.md)
- [Watermark traffic and short queries](decisions/watermark-traffic.md)
- [Workload generator and oracle](decisions/workload-generator.md)
- [Writable tables are file lists in the catalog](decisions/writable-tables.md)
- [The query history is a bounded log on each node](decisions/query-history.md)
- [A named snapshot is a held checkpoint of each source](decisions/named-snapshots.md)
- [A row policy is a hidden view, bound below a barrier](decisions/row-policies.md)
- [VACUUM FULL replaces every older object, and checks the result](decisions/erasure.md)
- [Full-size runs during the work on 0.5.0](decisions/runs-of-0.5.0.md)
- [Runs on six machines during the work on 0.5.0](decisions/cluster-runs-0.5.0.md)
- [One runtime for all connectors](decisions/connector-runtime.md)
- [The MySQL connector](decisions/mysql-connector.md)
- [The Kafka connector](decisions/kafka-connector.md)
- [Reloading a table concurrently](decisions/concurrent-reload.md)
- [Idle PostgreSQL servers, lost heartbeats and small tables](decisions/postgres-heartbeats.md)
