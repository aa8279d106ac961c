# KAFKA50, KAFKA52: a MySQL table took a granted name through a new snapshot

**Found by** an independent test of Kafka sources. After `RENAME TABLE t TO former, draft TO t` and a new snapshot, the readers of `t` read the confidential `draft`.

| Bug | Cause | Fix |
| --- | --- | --- |
| KAFKA50, while Debezium was stopped | A name that existed before and after the snapshot was always matched with itself. | `TableSubstitution` fails the table until a second snapshot, if it can be another saved table with fewer readers, row security or an excluded column. |
| KAFKA52, a swap that the source has read | Debezium sends one record for each pair of names, and no definition for the temporary one. So the last record renamed no table. | The table carries its definition to the new name. |

**Rejected.** The rule of [ACCESS39](access39-lost-log-hides-renames.md), which suspects any two tables with equal columns. Each snapshot skips a part of the log, so such a pair would always need two. Here a table must also have vanished, appeared or changed.

**Left.** An unread swap of two tables with equal columns leaves no such difference, and is [KAFKA64](kafka64-exchanged-tables.md).

**Cost.** A second snapshot if [an unread statement](kafka60-read-ddl-and-a-snapshot.md) has changed a table's columns, and it has over half of the columns of such a table that has vanished or lost one.

**Test.** `TableSuccessionTest.unseenRenameToAGrantedNameFailsThatTable`, `MysqlTablesTest.temporaryNameOfASwapKeepsItsTable`, `kafka/unread_table_rename_keeps_grants.py`.
