# KAFKA42: later DDL hid an unlogged update

**Found by** the fix of [KAFKA41](kafka41-unlogged-check.md). After `SET UNLOGGED`, an update, `SET LOGGED` and a `CLUSTER`, a `REINDEX`, a new key or a type change, all between two heartbeats, the mirror kept the old values.

**Cause.** The only evidence of `SET LOGGED` was that the oldest row had the `xmin` of the key's index, which later DDL replaces. A table that had been empty in the same interval was not compared at all.

**Fix.** The checksums of all columns decide whenever a table has had two new files and has no row from before them. `SET LOGGED` gives each row its transaction's id, and no later statement gives it an older one.
The files are counted by dead entries of `pg_class_oid_index`, for the table and for its key's index.

| Statements, in PostgreSQL 15 and 18 | Entries of the table | Of its index |
| --- | --- | --- |
| `VACUUM FULL`, or a type change | 1 | 1 |
| Either after an `ADD COLUMN`; a column with a volatile default | 2 or 3 | 1 |
| `SET UNLOGGED` and `SET LOGGED` | 2 or 3 | 2 |

**Same mistake elsewhere (KAFKA43).** If a `DELETE` and a `VACUUM FULL` removed the rows that `USING` or an unlogged update had changed, the counts were equal, and a named snapshot between the two had the old values. Such a table now refuses its earlier snapshots.
A comparison of all columns also failed a table with an excluded or a dropped column, which it now skips.

**Rejected.** Hashing after any two files: it would end the earlier snapshots of a table at its second `VACUUM FULL`. An event trigger: it needs a superuser in each source database.

**Cost.** Two rewrites within about a minute hash each value, if one has converted the rows or the table or partition is empty. One more scan of the table tells that.

**Test.** `KafkaSourceTest.ddlWithoutRecordsFailsOnlyItsTables`, `kafka/second_rewrite_hides_unlogged_update.py`, `kafka/later_delete_hides_changed_values.py`, and for valid tables `kafka/unlogged_check_fails_valid_tables.py`.
