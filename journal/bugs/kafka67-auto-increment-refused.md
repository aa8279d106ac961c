# KAFKA67: `MODIFY` of an `AUTO_INCREMENT` column without NULLs failed its table

A test of the fix of [SOURCE51](source51-null-auto-increment.md) through Kafka found it. No release has it. The second
`MODIFY id bigint AUTO_INCREMENT` of a primary key failed the table until a new snapshot.

**Cause.** Debezium reports a column as optional if its declaration omits the `NOT NULL` that `AUTO_INCREMENT` implies. The next `MODIFY` then seemed to number NULLs.

**Fix.** `TableTraits` has the name of that column, from the text of its declaration. A snapshot's text does not count, because `SHOW CREATE TABLE` prints
a nullable column as `int AUTO_INCREMENT`. The history `mysql-1`, which no release has written, has one more field.

**Rejected.** Exempting only key columns would still fail a table with `n int AUTO_INCREMENT UNIQUE`.

**Tests.** `StatementEffectTest.onlyNullableAutoIncrementColumnIsRenumbered`; `auto_increment_key` of `kafka/mysql_harmless_ddl_fails_table.py`;
`null_auto_increment` of `kafka/mysql_table_copy_changes_values.py`.
