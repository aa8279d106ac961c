# SOURCE51: `MODIFY` of a nullable `AUTO_INCREMENT` column kept NULLs that MySQL had numbered

An independent test of MySQL's DDL found it. 0.5.0 has it too. After `MODIFY n bigint AUTO_INCREMENT`, MySQL had 3 and the mirror NULL.

**Cause.** `AUTO_INCREMENT` implies `NOT NULL` unless `NULL` follows it, which `ColumnClause` did not know. It also relied on strict mode
to reject a NULL, but a table copy gives it the next number.

**Fix.** The attribute clears the nullability, and replacing NULLs in such a column reloads the table.

**Cost.** A Kafka source needs a new snapshot after that statement if the column is nullable ([KAFKA67](kafka67-auto-increment-refused.md)).

**Test.** tools/repro/mysql/online_ddl_misses_changed_values.py, `null_auto_increment`.
