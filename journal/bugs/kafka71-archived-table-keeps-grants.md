# KAFKA71, KAFKA72: a table that took an archive's name got its grants, and its excluded column returned

**Found by** an independent test of the fix of [KAFKA61](kafka60-read-ddl-and-a-snapshot.md). After `log_1` was renamed or dropped, `log` became `log_1`, and a new `log` was created. The next snapshot gave the readers of `log_1` the former `log`, with its excluded column.

**Cause.** A table could take a known name only in a cycle, or if its own name was gone, because a restore from a dump can permute PostgreSQL's OIDs.

| Bug | Case | Fix |
| --- | --- | --- |
| KAFKA71 | The source has read the rename, in MySQL or PostgreSQL | `TableSuccession` follows it. |
| KAFKA72 | PostgreSQL, while Debezium is stopped | `UnfollowedRenames` fails the table until a second snapshot, if it has the OID and most column names of a table with fewer readers or an excluded column. |

**Rejected.** Following each OID whose table has the same columns. After a restore from a dump, a view could then read another table.

**Cost.** A second snapshot after such a restore, if it gives a table the OID of a similar one with fewer readers.

**Left.** In MySQL, the renamed former archive still fails until a second snapshot: the new `log` looks as if an unread statement had renamed a table.

**Test.** `TableSuccessionTest.renamedTableTakesAKnownNameWhileANewTableTakesItsOwn`, `kafka/archived_table_keeps_grants_of_its_name.py`.
