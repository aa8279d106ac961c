# A Kafka source missed inheritance and renamed enum labels

**Wrong results.** Debezium's snapshot of an inheritance parent has the children's rows, but their changes go only to the children's topics, so the parent kept
those rows as they were. After `ALTER TYPE ... RENAME VALUE`, unchanged rows kept the former label.

| Option | Result |
| --- | --- |
| Refuse a table whose snapshot contains another table's rows | Not built. A plain copy of a table gives the same records and would have no remedy, and an empty child gives none. |
| Refuse a value outside the schema's `allowed` labels | Not built. It needs a later change of such a row, and cannot tell `ADD VALUE` from a rename. |
| A connection to the database | Not built. Users of this connector often have none. |
| The heartbeat query, which the connector needs anyway, sends the parents and the labels by OID as a logical decoding message | Chosen. It also replaces PostgreSQL's heartbeat table. |

At 100 heartbeats a second, a report of 2.5 kB would be 21 GB of WAL a day, so a session variable suppresses an unchanged one. The checkpoint keeps the last report.
A load does not finish without one. The first is compared with the labels in the snapshot's schemas, which finds a rename in between.

**Other DDL.** A review pointed out that the same message can show more. It now has each table's OID, partition root, publication and column numbers, so a dropped, renamed, swapped or unpublished table,
a removed or attached partition and a replaced column fail their tables; see `KafkaSourceTest.ddlWithoutRecordsFailsOnlyItsTables`. That reads `pg_attribute`, so the query computes a report for a tenth of the time at most.
Its cost on a large catalog is not measured. `relfilenode` would show `ALTER ... USING`, but every `VACUUM FULL` would then need a new snapshot. `pg_publication_tables` and `pg_relation_size` can wait for table locks.

**Left.** The DDL shows at the next report, not at its commit, and not at all if it is undone before that. An array's lower bound is in neither a record nor the catalog, so it stays an assumption; the test checks that `source compare` finds it.

**Test.** `KafkaSourceTest.inheritanceAndRenamedLabelsFailOnlyTheirTables`.

## What two equal reports hid

An independent test with Debezium found eight silent wrong answers, with a publication that lists its tables and has `publish_via_partition_root`.

- **Fixed:** a table that left the publication, or a partition that was detached, and returned between two reports; a table that was created, filled and published in one transaction; a row filter;
  and `publish = 'insert'`. The report now identifies the catalog rows through which a table is published. `KafkaSourceTest.ddlWithoutRecordsFailsOnlyItsTables` has the cases. A label that is renamed and renamed back now shows by its `xmin`.
- **Open,** as `kafka/ddl_changes_rows_silently.py` shows: `ALTER ... USING` with the same type, a `TRUNCATE` of one partition, and a table that is created, filled and attached between two reports. A file node would show the
  first two, but `VACUUM FULL` changes it too.
