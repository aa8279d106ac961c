# KAFKA21: a MySQL table copy left old values in a Kafka source

**Found by** an independent test of the fix of [KAFKA4](kafka4-mysql-ddl.md). Release 0.5.0 has it too.

**Showed.** After `MODIFY amount bigint` or `ADD CHECK`, MySQL had moved a `TIMESTAMP` of the repeated hour and recomputed stored generated columns. The mirror kept the old values.

**Cause.** A schema change record lacks the session's time zone, which counted as a statement that used none. Debezium sets its `generated` flag only for `AUTO_INCREMENT` and `ON UPDATE`.

**Fix.** `TableTraits` takes generation expressions, collations and special indexes from the text of the DDL, also through `LIKE` and renames. The manual's heartbeat reports the server's time zone. A table fails if a statement changes the operand of an expression, or if it can be a copy and the table has a session-dependent expression, or a `TIMESTAMP` and a zone that is not known to be fixed.

**Method.** `ReportedAlteration` counts a clause as a copy unless InnoDB runs it in place by default. Its rules were compared with MySQL 8.0, 8.4 and 9.6 in `Europe/Berlin`: 81 clauses, alone and in random twos and threes, on six tables with both instants of a repeated hour. The first rules, from the reference manual, missed 23 shifts in 839 statements: `DISABLE KEYS` beside another clause, functional indexes, and combinations on tables with full-text indexes. The second rules missed 7 in 1,475 new statements. The final ones miss none of the 1,176 shifts in those 2,314, but were not tried on further statements.

**Rejected.** Counting all DDL without `ALGORITHM` as a copy, or every zone as unknown: that fails most tables at ordinary migrations. Looking for values in a repeated hour of any zone: every large table has some.

**Cost.** In a zone with daylight saving time, or without the heartbeat's new column, a copy fails a table with a `TIMESTAMP`. The rules also take 260 of the 1,138 harmless statements for copies, mostly combinations on tables with special indexes. `ALGORITHM = INPLACE` or `INSTANT` avoids that. The history `mysql-1`, which no release has written, has two more fields.

**No fix from the topics ([KAFKA35](kafka35-mysql-session-settings.md)).** Each pair of databases differs, and gives the same records. `kafka/mysql_session_settings_change_values.py` shows the first two, and compares their records.

| Database 1 | Database 2 |
| --- | --- |
| A copy in a session that has set its own zone | The same statement in the server's fixed zone |
| `CREATE INDEX` under `old_alter_table` | The same statement in place |
| `OPTIMIZE TABLE` of a table with a full-text index, for which Debezium sends nothing | `FLUSH PRIVILEGES` |

**Test.** `StatementEffectTest.copyChangesGeneratedValuesAndTimestamps`, `MysqlTablesTest.copyOfADefinitionKeepsItsExpressions`, `kafka/mysql_table_copy_changes_values.py`, and the case `copy_in_utc` of `kafka/mysql_harmless_ddl_fails_table.py`.
