# Verdicts on the leads about sources, connectors and recovery

These are the [leads](leads-after-0.5.0.md) and [suspicions](suspected-in-0.5.0.md) in those areas that could be a loss, a wrong answer or a leak.

| Lead | Verdict | Evidence |
| --- | --- | --- |
| MySQL reuses a generation expression that it parsed under `NO_BACKSLASH_ESCAPES` | **Reproduced, fixed.** An instant `ALTER` under the default mode changed a virtual column from `1\n` to `1\\n`. Any DDL now reloads such a table. Which columns are safe is known only from a reading, so no stored format changes. | `mysql/online_ddl_misses_changed_values.py --case cached_expression` |
| A prepared `ALTER` has other tokens under the logged mode | **Reproduced, fixed.** A `MODIFY` that rounded 1.25 to 1 was inside a string. A statement that can be valid with other strings reloads its table. `'it\'s'` cannot, so it stays online. | The same, `--case prepared_clause` |
| `CREATE_TIME` hides a rebuild within the same second | Fixed by [one rule](decisions/proven-identity.md), which reads no time. | `MysqlServerTest.purgedExchangeOfNamesAndPositionsOpensNoOtherColumn`, without its sleep |
| An unread rename to an unpublished mirrored table's name; similar tables that need a second snapshot or fail in turns; the former archive after a rotation | Gone with the guesses. Every table of a MySQL snapshot is unproven. | `TableSuccessionTest.snapshotOfMysqlProvesNoTable` |
| Not listed: MySQL's cut-over kept the replaced table's id, so any unmirrored table got its grants | Found by reading, and fixed. | `MysqlDdlTest.cutOverToAnUnmirroredTableAwaitsItsConfirmation` |
| `getSourceTablesByOid` returns a former name's mapping | True, and fixed. No wrong answer was derived from it: its callers reload or compare more than needed. | `TableMappingTest` |
| After an unread rename, `SELECT *` has another order | Fixed with the order of a column that is added again. | `ColumnOrderTest`; not run through Kafka |
| A change log's `row` on a commit is ignored | True, and refused now. An insert's `row` and a delete's `key` are complete, so their other field loses nothing. | `ChangeLogReaderTest` |
| The date `010203` is 2001-02-03 | Refuted: PostgreSQL reads six digits as `YYMMDD` too. | Its manual, "Date/Time Input Interpretation" |
| The closing heartbeat after an invalid `begin`, and its absence after a rejection | No wrong answer. The corrected transaction is raised above the watermark, as the protocol says, and the snapshot's timestamp shows what is missing. | Read |
| H193's `write_before_drop` had its first update's value | The script could not tell a lost value from an unsaved transaction, which `FINISH FORCE` may give up. Each update now also records itself in another table, and the value must match that record. | `postgres/forced_finish_loses_received_backfill.py --case write_before_drop` |
| A view reads a renamed table until its successor is published | Refuted: PostgreSQL's own view does too. | [H119](bugs/h119-table-replaced-in-two-commits.md) |
| A connector's state is missing after a put-back | No loss: the tables load again. Their match by name now awaits a confirmation, also if no state is left. | Read |
| A Kafka session without a snapshot drops a column that an interrupted load had renamed | No wrong answer: the column's queries and views fail, and its grant ends. The next snapshot has its values. Not fixed. | Read |
| Through Kafka, gh-ost ends a grant, and a column that takes an excluded name is dropped | Both only hide data. Not changed. | Read |
| A view fails after `FINISH FORCE` or a backfill before `RESUME`; an anomaly after cascades; Debezium stops | Refusals or counts, with no wrong row | Read |
| `source load` and defaults during an upgrade from before 0.5.0 | No longer possible beside this release | |
| Put-backs that deviate from the procedure | [Not reproduced](leads-of-queries.md). | `operator/put_back_survives_deviations.py` |
| A disk is restored under a fast clock, and its files get a `chown` after the clock's correction | True, and not fixed: if the id file also keeps its inode, the node does not recognize the disk as old. The files have the times of a write and a rename after a clock has stepped back, which must not count as a restore. No loss was derived from it. | Read: the last case of `FileTimesTest` |

**A stall in `KafkaProofTest`.** In two runs on a busy machine, a MySQL source found no snapshot within a minute after a restart with `snapshot.mode=always`, and kept reporting the gap. Three runs passed that step, one of them without a stored offset.
Debezium alone also took its snapshot after six kills, and from the offset of an unfinished snapshot. The failed runs kept no log of the worker, so `TestKafka` now prints its errors and progress.
A loop over that step then reproduced it: the stored offset was `{}`, and Debezium's task failed with `Source offset 'file' parameter is missing`. A run without an offset sends its `STARTED` notification with an empty one.
The worker stores offsets every 2 s. It had stored that one during the `no_data` snapshot, and the test killed it before the next. The source was right to keep its error, because no snapshot followed.
The test now waits for a stored position before the kill, as does `KafkaRestartTest`, which also kills the worker soon after a first snapshot. The manual has the remedy.
