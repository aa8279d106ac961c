# The independent check

## Problem

The simulator and `livemirror verify` were written with the product, and `verify` uses its Java client. A misreading of
the interface that they share would pass both. A model that wrote none of the product listed the promises in
`docs/guarantees.md`, and wrote `tools/promise-check` from the documents alone.

## Choices

- **An exact model.** The alternative was to accept any prefix near the snapshot, which hides a transaction that
  becomes visible at the wrong timestamp. The model applies the documented raising rule, so a snapshot has one right
  answer. That held for equal timestamps, late ones, stale heartbeats and redelivery.
- **No driver.** A driver does not say whether a notice came before the first row, and the simple query protocol takes
  about 100 lines.
- **No redelivery before the durability check.** A resend would repair a loss. After all nodes and senders are killed,
  the tables are exported at the acknowledged watermark first.
- **Errors need a cause.** The first version allowed five SQLSTATEs during any fault. It now allows each only in the
  situations that the docs list. The failure of one node other than the gateway may cause none.

Two mistakes were the checker's own. It blamed the healthy phase for two cursors that began in it and lost their gateway
later. And its corruption step damaged key columns, so the restore failed and no query read a bad block. It now requires
an `XX001`.

## Runs

The machine had 32 cores, and was shared with builds and other tests. Runs 4 and 5 had 8 sources, 1.2 million rows and
100,000 changes a second; the others had 4 sources, 600,000 rows and 40,000.

| Run | Commit | `--memory` | Faults | Changes | Answers compared | Healthy p99 lag | Load average | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 6250524 | 1g | 19 | 15.5 million | 42,838 | 36 ms | 25 to 78 | Finding 1 |
| 2 | d957e82 | 1g | 9 | 8.9 million | 22,373 | 47 ms | 17 to 84 | Findings 2 and 3 |
| 3 | d957e82 | 512m | 10 | 14.9 million | 18,268 | 387 ms | 79 to 94 | Findings 4 and 5; lag |
| 4 | b716394 | 768m | 2, then aborted | 13.0 million | 3,809 | 2,116 ms | 65 to 110 | Finding 6; lag |
| 5 | b716394 | 1g | 6 | 13.1 million | 11,608 | 98 ms | 55 to 71 | Lag |
| 6 | d9daa7b | 1g | 11 | 10.0 million | 26,448 | 22 ms | 14 at the start, then 49 | Finding 1 |
| 7 | d9daa7b | 1g | 9 | 10.7 million | 30,576 | 40 ms | The same | None |

Runs 6 and 7 are the repeat after the last fix. They ran at the same time, with seeds 5 and 6, and divided the default
faults between them. Run 7 passed every check. Run 6 failed only `check_coverage`: its corruption step hit a file's row
id section, so the restore failed as in finding 1, and queries got `55000` instead of reading a bad block. It was not
repeated. The checker detected all 17 falsifications of its record.

No run had a wrong row, a lost or repeated transaction, a stale answer or a decreasing snapshot. The lag check failed in
the three runs that began with about two or more runnable threads per core. These runs cannot separate that from their
smaller heaps or higher rates.

## Findings

| | Finding | Resolution |
| --- | --- | --- |
| 1 | A corrupt row id section, or a corrupt key block in a file that no index run covers, makes every restore of its source fail. All its tables then fail with `55000`, and the documented repair, a reload of the table, is saved but never replayed. | Since changed: only that table fails, and a copy repairs it. See finding 7. |
| 2 | A simple-protocol query that raced with `ALTER COLUMN ... TYPE` failed with "cached plan must not change result type". | Fixed in 8db7670. In a loop of such races, 20 of 2,024 queries failed that way before, and none of 12,307 after. |
| 3 | A query that raced with `DROP SOURCE` waited 10 s for a replica of that source, and failed with `55000`. | Fixed in 8db7670. It restarts, or after its first row fails at once with `40001`. `check_errors` now allows that documented error, only during the drop. |
| 4 | With `--memory 512m`, the minimum then, nodes used up to 604 MiB. | The minimum is 1g. |
| 5 | A remote node's `57P01` made a healthy gateway close the client's connection. | Fixed in c745f16; it is now `40001`. |
| 6 | With `--memory 768m`, a node died of heap exhaustion while it caught up after a source's outage. | The minimum is 1g, and the heap at least 256 MiB. The same load passed at 1g in run 5. |

The first guess for finding 6 was the dictionaries that `FileColumn` caches, but those are soft references. Histograms of
a repeat showed a steady 88 to 110 MB of live objects in a heap of about 150 MB, so the likely cause is that ZGC had too
little headroom.

These are documented, but may surprise:

- A restarted replica does not take over existing pins, so a rolling restart ends cursors and `REPEATABLE READ`
  transactions.
- A gateway that resumes from SIGSTOP can choose the snapshot from before its pause, and then fail with `40001`.

## Peak load and several machines

A second model, which also wrote none of the product, extended the tool and repeated the check.

Python sends about 40,000 changes a second, so the modelled sources run beside `livemirror generate`. The alternative
was to rely on `verify` at high rates, but that shares its client and its checker's assumptions with the product. On
several machines the recorder injects nothing. It records each recovery, and the checker reads the faults' times from a
file. For a power loss of all nodes, they were stopped with SIGSTOP at one instant, and then lost their unsynced writes.
Corruption now happens under load, includes key columns, and must be repaired.

| Run | Commit | Cores; `--memory` | Changes/s | Answers compared | Healthy p99 lag | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 24e64fb | 32, shared; 1g | 28,000 | 6,552 | 42 ms | Passed, with both corruption faults |
| 9 | 79a3742 | 32, shared; 1280m | 116,000 | 18,476 | 33 ms | Aborted: finding 8 |
| 10 | 0e3305e | 32, shared; 1280m | 117,000 | 49,440 | 31 ms | Aborted: finding 7 |
| 11 | 0e3305e | 3 x 8; 12g | 1,020,000 | 73,013 | 41 ms | Findings 9 and 10. The modelled tables were too small for an index run, so later runs have larger ones. |
| 12 | 0e3305e | 3 x 8; 12g | 1,019,000 | 94,842 | 40 ms | One `58030` during the S3 outage, which is documented. The checker now has a rule for that fault. |
| 13 (A) | 6539b02 | 3 x 8; 12g | 1,021,000 | 74,424 | 27 ms | Passed, with the faults of run 11. All 19 falsifications were detected. |
| 14 (B) | 6539b02 | 3 x 8; 12g | 1,018,000 | 89,325 | 50.3 ms | The faults of run 12. Only the lag check failed; it was not repeated. |
| 15 (C) | 7d5f3eb | 32; 16g | 3,508,000 while healthy | 60,487 | 22 ms | Aborted: finding 11 |
| 16 (D) | 7d5f3eb | 8; 4g | 260,000 | 22,112 | 76 ms | Finding 12; lag; 3 statement timeouts |
| 17 | 7d5f3eb | 8; 4g | 262,000 | 49,180 | 81 ms | Stopped for lack of time after 11 faults; lag; 3 statement timeouts |
| 18 (E) | 7d5f3eb | 8; 1280m | 117,000 | 45,850 | 284 ms | The options of run 10. Aborted: finding 7 again; lag; statement timeouts |

Runs 13, 14 and 16 to 18 used the archive of 0e3305e with the changed
modules compiled again. The load average in runs 17 and 18 was about 50 on 8 cores. The statement timeouts are
queries whose `min_snapshot_timestamp` waited 30 s for a stopped source, as documented; the checker has no rule for
that. An aborted run always fails `check_exactly_once`, because it has no final state.

| | Finding | Resolution |
| --- | --- | --- |
| 7 | A table with a corrupt file lost its rows 6 s after the damage was first logged, before a backup could be restored. The "30% of the log budget" counted the entries of all sources. | Partly fixed in 6539b02: at 4g, three of three repairs succeeded. At 1280m the rows were again dropped, within 23 s. The likely cause is the remaining limit of 90%, which counts the whole node's entry headers. Open. |
| 8 | After a kill, the lag stayed between 13 and 35 s for 90 s. | Unexplained. The run had idle CPU and disk priority on a busy machine, although the Python sources never stalled for over 75 ms. The record was deleted too early. Runs 10 and 18 passed that step. |
| 9 | With S3, a follower adopted a file that was announced just before a power loss, and that the next uploader deleted as garbage. Its lazy cache had only a part of it. Queries failed with `58030`, and once it led, so did every checkpoint. At least 3 of 52 sources were affected. No data was lost, and a restart ended it. | Fixed in 4b08914. Run 13 did not have it. |
| 10 | A `REPEATABLE READ` transaction began 8 s after node 2's partition had healed, and failed with `40001` when node 3 was cut off. Node 2 had never taken its pin, probably because a replica that is catching up passes the timestamp between two attempts. | Documented as an assumption. `check_errors` still reports it. |
| 11 | At 3.5 million changes a second, results were not fresh 180 s after all nodes had restarted and the modelled sources had resumed. The lag reached at least 42 s. By the applied count, about 14 s remained. | Open. The documents promise no recovery time. The 9 later faults did not run at that rate. |
| 12 | During a repair, 5 of 159 `XX001` errors said "an object was corrupt at this snapshot; reload the table". They name no object, and no reload was needed. | Since fixed. All 267 such errors of run 31 named the object. |

Run 15 also reported 9 decreasing snapshots. With two modelled sources, excluding the first and selecting the second
looked like the same sources to the checker, although only one of them includes the background load. The 3 reports that
were printed fit that: each query excluded the first source, and the earlier snapshot was 10 to 33 s ahead of the whole
cluster's. The record was not kept, so the other 6 were not examined, and run 16 did not reproduce them with the old checker.

The faults of run 15 were later repeated with two modelled and eight background sources at 26,000 changes a second, on four
overloaded cores, with an activated source and a rolling restart added. The corrected checker found no decrease in 26,225 answers.
With the old rule, the same record gave one report, so the mechanism is real. Run 15's gateways kept a floor for each set of
sources, and the one way found to pass it, a source that joins, was not among that run's faults. The repeat failed only
the lag check (p99 193 ms) and the coverage check, which needs the omitted `alter_table` step.

On three machines, service resumed 10 to 49 s after the start of each single-node fault, including the fault's own 6 to
32 s. After the power loss of all nodes it took 69 and 113 s, including the checker's export. A peer's cache repaired
corrupt S3 objects at one per 10 s, while the other replica answered.

## Review of replaced tests

| Commit | Replacement | Verdict |
| --- | --- | --- |
| cededfd | `stddev_pop` of eight `float8` values is compared within 4 ulps, and a new two-value case exactly. | Accepted. The last digit depends on the merge order, and a wrong formula is off by far more. |
| 6250524 | `NULLIF` nested 60 times must plan, instead of exceeding the expression limit. | Accepted. A repeated operand would exceed that limit and fail the test. The other two refusals are unchanged. |
| a3fedf0 | `ValueMirroringTest` commits its second transaction before it compares the table, because a restarted load waits for that transaction. | Not as strict. It no longer compares the table while the transaction is open, or proves that the update overlaps the copy. The final comparison remains. Since restored: the test repeats its reload until the source shows one copy transaction before and after the update, and compares the table while its own transaction is open. The commit's other three edits wait for, or tolerate, a change of leader, and are accepted. |

The second model reviewed each test and each part of the benchmark that changed between 11f4286 and d36f9fa.

| Change | Verdict |
| --- | --- |
| `ValueMirroringTest`, as above | Stricter than at 11f4286. It fails if no attempt proves the overlap. |
| `FailoverTest` expects a paused leader's replacement in 350 to 500 ms instead of 600 to 1,000 | Stricter |
| `CheckpointTest` no longer expects a corrupt index run to be refused | Accepted. A new test requires the rebuild, the exact rows and no anomaly. |
| `JoinTest` no longer expects `53200`, and `FileLoadTest` no longer expects a semicolon to be refused | Accepted. Both are features now, and their results are compared. |
| `SourceSenderTest` no longer retries a takeover; `AffinityPoolTest` became `BatchingPoolTest` | Accepted. The replacements test the new designs' equivalents. |
| 16 clock offset samples instead of 8 | Accepted. Each is a lower bound, apart from drift. |
| The benchmark's workload and pass criteria | Not easier. There are two new criteria. The generator is faster, and its delay counts as lag, so a part of any lag gain over 11f4286 is the generator's. |
| `verify` extends the window of a kill or a rolling restart over the return of the leaderships | No invariant is affected, but `healthy_lag_p99_ms` now leaves out that time. |
| `scan-comparison` warms its queries before it times them under load | Accepted, but its figures are not comparable with those of 11f4286. |

## Release 0.3.0

A third model, which wrote none of the product, checked the changes since 66596d9. It then wrote the fixes of findings 14
to 16, which nobody else has reviewed. It had four cores of a 32-core machine whose load average was 55 to 100, so no
run says anything about peak load or the lag limit.

### Runs

Each had two sources and `--memory 1g`. From run 20 on they had 100,000 rows, and JVMs without the optimizing compiler.
Runs 19 and 20 shared their cores with the cluster of the next section, and so did the first half of run 21.

| Run | Commit | Changes/s | Faults | Answers compared | Healthy p99 lag | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 19 | 0918046 | 10,000 | 2 | 7,675 | 87 ms | Aborted: finding 13 |
| 20 | 0918046 | 3,000 | 1 | 5,871 | 207 ms | Aborted: finding 18 |
| 21 | Before the fix of finding 14 | 3,000 | All 22 | 43,918 | 378 ms | Failed the lag check, and `check_errors` with 6 statement timeouts. Five of those queries had a `min_snapshot_timestamp`, while their source was loading or stopped. |
| 22 | 78ddce6 | 3,000 | All 22 | 43,882 | 67 ms | Failed the lag check, and `check_errors` with 2 errors of finding 12. |

No run had a wrong row, a stale answer or a decreasing snapshot. Runs 21 and 22 lost and repeated no transaction. All 17
falsifications of run 22 were detected.

### Procedures

Three nodes had TLS and SeaweedFS as S3. One source was pushed, at about 500 changes a second. Two followed PostgreSQL 18,
with enums, arrays, citext, money, inet, a range, a generated column, and partitioned tables with and without
`publish_via_partition_root`. The writers never stopped. After each procedure, all of about 90,000 rows were compared with
PostgreSQL and with a model of the pushed log. Meanwhile, every node was polled for an invariant and the snapshot's order.
Unless the table says otherwise, the commit was 0918046.

| Procedure | Fault in its middle | Result |
| --- | --- | --- |
| Upgrade from 66596d9 to 0918046, and again to 767ba30 and 78ddce6 | One node killed instead of stopped; another killed during its first start | Equal on all nodes. The old `ingest` exits with "ingest protocol version 1 is not supported". |
| Add, backfill, drop and rename a column; widen one; add and drop a partition | The source's leader killed | Equal |
| Back up to S3, and again with `--keep 1` | A node killed | Both completed |
| Add a node, and drain another | The new node killed; S3 paused for 5 s | Equal, also in a transaction that was open throughout |
| Recover from the loss of two nodes | The survivor killed after the command | Equal |
| Recover from the loss of all disks | None | Equal after a reload: finding 16 |
| Restore | The command killed; a node killed during its first start | The pushed table equal at the cut, and all equal after `RESUME` |
| Put back a copy of the store, with full caches | A node killed | Equal, with nothing lost |
| The same, without cached data files | A node killed | Finding 14. At 767ba30, equal after a reload: findings 16 and 17. |

These attempts at new cases of earlier defects found nothing: 155 queries with every exchange forced, on keys that are equal
but differ in their bytes, with and without shard keys; repeated aggregates while an enum gains values; a null partition
key; equal keys in two partitions, or in a parent and its child; a backup with a finished, a staged and an idle source;
and a future timestamp after a valid transaction.

### Findings

| | Finding | Resolution |
| --- | --- | --- |
| 13 | On saturated cores, a restarted node was not ready 90 s after it opened its SQL port. Its catch-up threads, at nice 10, had 1.3 s of CPU time in 43 s. | Open, and listed as an assumption. The check's timeout is unchanged, and later runs had a lower rate. |
| 14 | After an older copy of an S3 store was put back, the nodes repaired the newer manifest from their caches, but not its evicted files. Garbage collection then deleted the copy's intact checkpoint, and `recover --from-checkpoint` found nothing to do. By reading, the repaired manifest would also have been paired with the older checkpoint's log position. The existing test had emptied the caches. | Fixed |
| 15 | `ingest` failed on a redelivered transaction whose table had since been dropped. | Fixed, also for renamed and replaced tables |
| 16 | `recover` told the operator to send a PostgreSQL source again from a sequence. The manual's `RESUME` does nothing to a source that is not paused. | The message and the manual name `RELOAD`. |
| 17 | After a recovery from sequence 10,840 back to 6,654, a node that had kept running still showed `saved_sequence` 10,840. A sender that trusts it gets a gap error with the right sequence. | Since fixed; see `OperatorRecoveryTest.survivingGatewayShowsTheLowerSequenceAfterALoss`. |
| 18 | With an unreadable file and `--memory 1g`, the sender waited after 50 s, which made the source's other tables stale. The manual promised a tenth of `log_budget`. By reading, the bound on entries comes first. | The manual is corrected. The check is unchanged. |

### Review of replaced tests

| Change | Verdict |
| --- | --- |
| `check_slow_leader` became `check_slow_disk`, because leaderships no longer move | Weaker: two changes in 30 s passed. It now holds the other nodes to the healthy lag limit. No run has had a slow disk since. |
| `FailoverTest.diskCanBeLostAsSoonAsANewSourceIsReady` had a lower rate, and a rejoin in `LeaderChoiceTest` a faster replay | Weaker, and each hid a defect. Their author restored both tests and fixed the causes. |
| The other lag bounds of `FailoverTest`; no `40001` for a transaction during `add_node` | Stricter |
| Three tests of demoting a slow leader are gone | Accepted. `FailoverTest` bounds the lag with a slow member instead. |
| A future timestamp rejects its batch instead of its transaction | Accepted. The client ends the batch before it, and `ingest` saved the earlier transaction. |
| The tests of superseded senders and of lost logs moved to `EpochRulesTest` and `ClusterRecoveryTest` | Accepted |
| `LogChecker` compares entries without their receipt time, and checks a sole voter once it has committed in its term | Accepted. Each member records its own time. The hash also omits the PostgreSQL position, which only a leader appends. |
| `SnapshotChecker` excuses a failed read | Accepted. It needs an injected fault, and any other violates a new invariant. |
| `ObjectRecoveryTest` idles for 130 s before its fault | Accepted. No bound after the fault depends on it. |
| `SimulatedOperator` excuses a loss in a source without a sender | Accepted. The command must still have announced it. |
| Half of the seeds restart their senders a tenth as often | Accepted. The others keep the rate, and all have new sender faults. |

## S3, TLS and PostgreSQL sources

A fourth model, which wrote none of the product and none of the fixes below, added these to the tool, with a slow disk and
the manual's procedures. Each run had SeaweedFS as S3, TLS, and an exact model of two pushed and two PostgreSQL sources.
The 32 cores had a load average of 50 to 220, and every run failed the healthy lag limit.

### Runs

| Run | Commit | `--memory` | Changes/s | Faults | Answers compared | p99 lag: healthy; slow disk | Other violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 23 | 5fdcb350 | 1536m | 12,000 | All 25 | 57,525 | 694; 3,367 ms | Coverage: the tool left cached copies, so no query read a corrupt block. |
| 24 | 66596d9, then 5fdcb350 | 1g | 4,000 | The upgrade and 7 procedures | 31,147 | 569 ms | 12 documented `XX001` errors while a copy was put back. The checker now allows them. |
| 25 | 3f7dfccf | 1g | 4,000 | 3 | 10,125 | 118 ms | None |
| 26 | 6b3edc9c | 1g | 4,000 | 4, aborted | 20,390 | 98; 59 ms | Finding 18 again, after about 25 s |
| 27 | 6b3edc9c | 3g | 208,000 | 6 | 33,198 | 424; 1,160 ms | None |
| 28 | fd164af4 | 3g | 311,000 | 6 | 22,798 | 105; 5,410 ms | Finding 25 |
| 29 | 94065e1b | 4g | 304,000 | Slow disk | Not noted | 813; 1,649 ms | Not noted |
| 30 | 94065e1b | 1g | 16,000 | 3, with 4 million rows and a 64 MiB S3 cache | 7,088 | 824 ms | Finding 26 |
| 31 | b611e16b | 2g | 4,000 | 7, with both corruptions | 15,458 | 150 ms | None |
| 32 | 66596d9, then b611e16b | 1g | 4,000 | As in run 24 | 32,888 | 161 ms | None |
| 33 | 4175f769 | 3g | 304,000 | Slow disk | 11,616 | 291; 541 ms | Coverage, with one fault and small tables. One `min_snapshot_timestamp` timed out during the initial load. |
| 34 | 4175f769 | 1g | 16,000 | 3, with the sizes of run 30 | 13,046 | 106 ms | None |

No run had a wrong, lost or repeated row, a stale answer or a decreasing snapshot. All 18 falsifications of runs 31 and 32
were detected.

Separately, 1,717 random queries on 850,000 rows of six sources equalled PostgreSQL 18's answers, and none differed. They
included 751 plans with an exchange, and cached aggregates under changes. 33 scenarios of DDL, partitions and types, and 45
oversized statements, gave findings 22 and 23. The model read the log, the buffer pool, the manifests, the aggregate cache and the
exchange without finding a defect, although finding 25 was in that code. It did not read all changes since 66596d9.

### Findings

The model repeated its reproduction after each fix that is marked as verified.

| | Finding | Resolution |
| --- | --- | --- |
| 19 | After a recovery that lost transactions, a finished source refused the resend, and a row was missing without an error. | Fixed in f1b1bc44; verified |
| 20 | When a PostgreSQL source replaced a column, a pushed source lost its values in the same table. | Fixed in c9793b2c; verified |
| 21 | A damaged object under `postgres/` stopped its source, and `RELOAD` did not help. | Fixed in c9793b2c; verified |
| 22 | A large JSON path result, or 22 nested views, ended a node. A long `numeric[]` literal ignored `statement_timeout`. | Fixed by fd164af4; verified |
| 23 | A `regclass` value kept a table's old name. A stored generated column differs from the source's once its function is replaced. | The first is fixed and verified. The second is open, and listed as an assumption. |
| 24 | With S3, a node's cache kept the object from which a URL's key is derived. If that object is damaged, the source stops with an error that blames `secret.key`. | The first is fixed and verified. The second is open; `ALTER SOURCE ... CONNECTION` repairs it. |
| 25 | A leader whose log writes took 400 ms fell behind without bound and kept its role. The lag reached 11 s. | Fixed in 44ed5e68. The p99 fell from 5,410 to 541 ms (runs 28 and 33). The 50 ms limit needs idle cores. |
| 26 | After one node was killed, one source acknowledged nothing for 32 s, and 15 queries failed with `55000`. Its leader did not apply the last acknowledged transaction until then. | The cause is unconfirmed, and run 34 did not reproduce it. b511397e fixes a defect that fits: no member relayed a saved item to the leader. Its test fails without the fix. A replay that waited for S3 would also fit. |

### Review of replaced tests

Two relaxations of `RandomMigrationTest`'s checker had not been reviewed.

| Commit | Change | Verdict |
| --- | --- | --- |
| c91c4c93 | It waits for a new table without rows. | Less strict, but accepted. No wrong or missing row can pass, and the table must still appear. It allows 2 minutes where the manual says 0.5 s, and would excuse an empty table that vanished for a while. |
| 756ef8c8, 3b1208a0 | Once a table was unlogged on any shard, an empty answer passed for every shard. | Weaker. Since b611e16b it applies only to that shard, and seeds 0 to 99 pass. |

The model also reviewed the replaced or deleted assertions, and the benchmark's changes, from 5fdcb350 to 744121ce. Those
not listed follow a changed interface or add cases.

| Change | Verdict |
| --- | --- |
| `PrefetchTest.putsTheRowsThatItFindsInTheHashTable` is gone with its design. | Weaker. No test now shows that replay uses the prefetched rows, which affects only speed. |
| `ResourceLimitTest`'s 200 long constants became `AggregateCacheTest.longConstantsEvictEarlierQueries`. | Narrower. It proves the eviction, but no longer that a node survives. |
| `DeliveryControllerTest` expects relays with two slow nodes, where it expected none. | A changed rule. One slow node must still cause none. |
| `MembershipTest` reconnects its sender until the log is full; `TableStructureTest` holds the horizon with an idle source. | As strict. Only the preconditions changed. |
| `SimulatedDisk` fails a write with an I/O error instead of a full disk. | As strict. A full disk is now retried, and has its own test. |
| `PostgresSourceDefinitionTest` became `SourceConnectorTest`. | As strict. All four cases remain, and it inspects the stored secrets instead of a mock's calls. |
| The tests of `SlotThrottle` and `HeapPages` | Accepted. They test the new designs. |
| `SourceFailureTest` ends the session after a synchronous commit; `CheckpointTest` checks the error's advice. | Stricter |
| `bench --analyst-rate` | The default and the pass criteria are unchanged. A lower rate passes the same criteria with less load, so a figure must name it. |
| The holdout suite was replaced, and the old one is `--extra`. | Accepted, but the two suites' figures are not comparable. |

## Not covered

More than three machines, and corruption at 3.5 million changes a second. Runs 23 to 34 used one machine, and at most
311,000 changes a second.

## The attempt at peak load

Run 35, at afdb1246, had 3.5 million background changes a second on 32 idle cores, with TLS, SeaweedFS on the same disk, two PostgreSQL
sources, `16g` nodes and a log budget of 2,560 MiB. **It aborted before its first fault**, because results were not fresh 180 s after the
load began. Lag grew past 130 s. None of its 15,346 answers was wrong.

The nodes closed a replication connection 191 times because its queue was full, and sealed 551 epochs. By reading, the send windows are per
source, so those of 52 sources can exceed one connection's queue. Each overflow then discards the queue, which is sent again. A window
per peer is the first thing to try.

## Release 0.5.0

### The question for several machines

Two runs at 3.5 million changes a second on 32 cores were aborted, because the busiest source never caught up after a fault. The nodes, the generator, SeaweedFS,
four databases and Kafka had saturated the cores and the one disk. Does a cluster with spare capacity keep every promise at that rate, through real partitions and
power losses?

### What the tool gained

A fifth model, which wrote none of the product, added MySQL and Kafka sources, scan workers, indexes, writable tables, named snapshots and partitions.

- **Partitions** are nftables rules in a private network namespace, which find a node's connections by its group id. Proxies were the alternative, but a node
  advertises its own address to senders, and Python would not carry this rate.
- **MySQL and Kafka** use the model of PostgreSQL: a transaction becomes visible between the times before and after its `COMMIT`. That held for Debezium too.
- **A recovery timeout no longer ends the run.** It fails, and its saved data is still compared.
- **One rule was relaxed.** A statement timeout is allowed while no probe on its node has reached its `min_snapshot_timestamp`. The manual says so, and runs 16 to 21
  reported it as a violation. A mutation shows that a later timeout is still reported.

### Runs

Commits are those of the product. Runs 43 and 44 had neither TLS nor S3, and runs 37 to 42 and 45 had both. *Slowed* runs had a temporary copy of the tool with heartbeats every 40 to 50 ms and 2 s instead of 200 ms as its test of
recovery, because their cores were shared at a load average of 100 to 400. They say nothing about lag.

| Run | Commit | Cores | Changes/s applied | Faults | Answers compared | Healthy p99 lag | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 36 | 19048705 | 4 to 8, shared | Under 2,000 | None | | | Four attempts never became fresh or were stopped. Two more ended on the tool's own bugs. |
| 37 | 19048705 | 8, slowed | 760 | 14 | 11,122 | 804 ms | One scan timed out, 4 s after a wait of 26 s for a crashed broker. All 35 mutations were detected. |
| 38 | 4fcf5666 | 8, slowed | 2,600 | 3 | 3,730 | 905 ms | The tables were too small for an index run. |
| 39 | 4fcf5666 | 32 | 3,390,000 | 2 of 16 | 38,837 | 1,268 ms | **Stopped** at 42 GB of disk, 160 s after a kill, with one source 35 s behind. No final state. Findings 27 to 29. |
| 40 | 4fcf5666 | 32 | 3,290,000 | 3 of 11 | 12,867 | 3,780 ms | **Aborted**: not fresh 60 s after a pause of 4 s. It had one worker and 40% of the queries. Finding 27. |
| 41 | 2239bcc4 | 15 machines | 3,509,540 | 19 | 183,418 | 93 ms | **Completed.** It failed the lag limit, and six writes got `58030` when the S3 server's disk filled. Finding 30. |
| 42 | 41726067 | 8, slowed | 790 | 9 of 15 | 13,869 | 267 ms | Aborted: finding 31. It had a corrupt log, corrupt files, failed transactions, a staged source and no Kafka. |
| 43 | 80c4e892 | 8, slowed | 850 | 9 | 8,580 | 330 ms | Two scans timed out while others took up to 9 s. The checker lacked a rule for a write that reads a corrupt table. It had a drain, an added node and a restart of all nodes with one old disk. |
| 44 | afae698a | 4, slowed | 600 | 4 | 5,122 | 53 ms | Three backups beside dropped snapshots were restored and compared. The tables were too small for an index run. |
| 45 | afae698a | 16 machines | 3,509,661 | 19 | 182,673 | 230 ms | **Completed** on the release's code. It failed only the lag limit. 37 of 38 mutations were detected. |

No run had a wrong, lost or repeated row, a stale answer or a decreasing snapshot. Every run that measured lag failed its limit.

### The runs on several machines

Runs 41 and 45 had six nodes of 8 cores and `24g`, two scan workers of 4 cores, four generator machines and SeaweedFS. The recorder shared a machine with four databases, Kafka and
Debezium. In run 45 its query clients had their own, whose clock stayed within 0.2 ms. Only the logs were on the file system that a power loss affects. Together they took 76 core-hours.

Seven faults were the recorder's: DDL, a reload, new indexes, and crashes of PostgreSQL, MySQL, Debezium and the broker. Neither restart of Debezium needed a new snapshot. The others were:

| Fault | Its own seconds | Seconds until every node was ready and fresh: run 41; run 45 |
| --- | --- | --- |
| A node is paused while its disk is copied | 3 to 6 | 20; 8 |
| A node is killed | 5 | 36; 36 |
| A node reaches only clients, modelled senders and databases | 15 | 30; 30 |
| A node is paused | 8 | 14; 13 |
| A worker returns with an empty disk; the other is cut off | 5; 8 | No query failed |
| A node returns with a 3-minute-old disk | 5 | 68; 63 |
| A node returns with an empty disk | 5 | 47; 52 |
| A node loses power | 4 | 36; 40 |
| The object store is paused | 8 | 10; 10 |
| The nodes are split three against three | 10 | 17; 17 |
| All nodes lose power | 6 | 171; 118. This includes about 25 s in which the recorder exports the saved rows. |

**The lag limit is unanswered, not excused.** In run 41 the median was 33 ms, and the p99 76 ms without Kafka sources. The database sources had the highest samples, and their machine was
80% busy, so run 45 moved the clients. There one generator had 61% CPU steal, and its sources had 132 of the 150 samples above 50 ms. The run was not repeated.

Left out at this rate: corruption, a slow disk, two paused or killed nodes, graceful restarts, failed and large transactions, staged sources, and all procedures. The slow disk and the
three recovery procedures were not run at any rate.

### Findings

| | Finding | Resolution |
| --- | --- | --- |
| 27 | With all nodes up and one source 11 to 34 s behind, eight plain queries failed with `55000` or `40001`, because their snapshot was no longer available. | Its author traced it to a gateway's stale view, and fixed it in 44d71147. Run 45 had none, but neither had run 41, without the fix. |
| 28 | A restarted node reported a replaced checkpoint as missing, and retried it for up to 23 s. | The report is fixed in 85e1a7ab. |
| 29 | A loading Kafka source showed a `lag_ms` of 57 years. | Reported; no fix is known. It is also in run 41. |
| 30 | After all nodes lost power, every source ran again within 39 s, but one node was not ready for 125 s. Two senders were down meanwhile. | Unexplained. In run 45 it was 87 s. |
| 31 | A backup failed when a named snapshot was dropped meanwhile. | Fixed in fc388387. Run 44 did not have it. |
| 32 | The manual said that Debezium's topics and MySQL's log cannot show changes that a mirror can detect. | ec4022d4 and later commits detect most. The known issues list the wrong answers that remain, except MySQL's DDL through Kafka, which stays an assumption. |

### The checker's own mistakes

- The undetected mutation of run 45 was a timeout on node 5, where no probe ran. The run's six real timeouts were on nodes with probes, which confirmed their cause.
- SeaweedFS created the volumes of a second server on the first while both had the same ports, so run 41 filled one disk. Other ports solved it.
- Copying old disks, five caches and the store's garbage took run 39 past its disk limit within one fault, and the limit is checked only between faults.
- It called the documented `55000` of a query with `max_staleness` during a catalog change a violation. That is now allowed after 250 ms, and a mutation keeps it narrow.

## Release 0.6.0

### Writable tables and named snapshots in a recovery

The three recovery procedures had excluded both features, although the manual promises that a put-back leaves them readable. The recorder now notes when it copied the
store and when it put the copy back. A write that was visible before the copy must survive, and one whose `COMMIT` followed it must be gone. The first later read decides
a `COMMIT` that was in progress, and all others must agree. Only a snapshot that became ready after the copy can fail. Nine new mutations test these rules and those below.

- **Stricter:** a missing object after a put-back is excused only for a statement that reads a source. A write whose `08007` says that it is stored must be readable after the outage.
- **One error is now allowed:** that `08007`, while the gateway or several nodes have an outage. The manual documents it, and run 47 reported it for `DROP SNAPSHOT` with two nodes lost.
- **The recorder's mistakes:** its MySQL server had `sync_binlog = 0`, so a crash caused the documented reload. The server's settings were changed, and the rule was not. It also sent an older heartbeat than the manual's.

### Runs on five cores

The machine was shared, and all runs but 46 and 52 lacked the optimizing compiler. No run kept the lag limits, which these cores cannot decide: the healthy p99 was 78 to 524 ms.
All but run 52 had writable tables and named snapshots. Runs 46 to 49 had the product of 1eccfa6f, and the others that of 4f14a4d7.

| Run | Sources beside the pushed ones, and servers | Changes/s | Faults | Answers compared | Result, apart from lag |
| --- | --- | --- | --- | --- | --- |
| 46 | Every kind, TLS, S3, a worker | 1,200 | None | | Aborted: the saturated cores gave no fresh answer in 90 s. |
| 47 | PostgreSQL | 1,300 | The three recoveries | 8,116 | The `08007` above. The coverage lacked the queries of `alter_table`. |
| 48 | MySQL, also through Kafka; TLS, S3, a worker, partitions | 1,100 | 18 | 22,730 | 22 refusals during the reload above |
| 49 | PostgreSQL and MySQL; TLS, S3, a worker | 1,100 | 4, with the three recoveries | 9,125 | No violation |
| 50 | None | 6,000 | An upgrade from 0.5.0 node by node, DDL, the three recoveries, a backup | 33,440 | No violation |
| 51 | PostgreSQL, also through Kafka; TLS, S3, a worker, partitions | 1,000 | 12 of 16 | 17,556 | No violation |
| 52 | Eight of the benchmark | 63,000 | 7 | 10,140 | No violation |
| 53 | MySQL with durable settings, also through Kafka; a worker | 800 | 6, with two crashes of MySQL | 6,193 | No violation |

Every mutation was detected. In run 51 a PostgreSQL source's leader moved away from the slow disk, and the source's reconnection caused a lag of 1.9 s.
