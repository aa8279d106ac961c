# KAFKA60, KAFKA61: a new snapshot ignored DDL that the source had read

**Found by** an independent test of the fixes of [KAFKA50 and KAFKA52](kafka50-table-takes-a-granted-name.md).

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| KAFKA60, from the fix of KAFKA50 | After `ADD COLUMN` or `DROP COLUMN` on two similar MySQL tables with different readers, the new snapshot failed one as possibly renamed. An empty one failed at every second snapshot. | `TableSubstitution` compared the snapshot with each table's last record, so a statement without a later record looked unread. | `KnownColumns` follows each statement, and takes an empty table's columns from the snapshot. |
| KAFKA61 | After a rotation of three tables' names, each grant stayed with its name, and opened another table. | A table could take a known name only in a swap, because a restore from a dump can permute PostgreSQL's OIDs. | A longer cycle counts too, if the stream has shown it. |

**Rejected.** Following any cycle of OIDs. A dump creates tables in the order of their names, so its restore could move every grant.

**Left.** A rotation of three PostgreSQL tables that the source has not read is matched by name, and [fails if that opens data](kafka71-archived-table-keeps-grants.md).

**Test.** `kafka/read_ddl_confuses_new_snapshot.py`.
