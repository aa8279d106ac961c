# SOURCE53: a prepared `ALTER TABLE` was read under the `sql_mode` of its `EXECUTE`

An independent test of MySQL's DDL found it. 0.5.0 has it too. The existing rows had `a\\b` in a new column, and MySQL `a\b`.

**Cause.** MySQL parses a statement at `PREPARE`, and logs the mode of `EXECUTE`. The log does not show that a statement was prepared.

**Fix.** A new column whose default is spelled with a backslash reloads its table. A backslash in a comment, or in the default of an existing column, does not.
Kafka sources do not use the value, and are unchanged. An enum label with a backslash gave equal rows without a fix.

**Test.** tools/repro/mysql/online_ddl_misses_changed_values.py, `prepared_default`. `MysqlChangeTest.onlineChangesNeedNoReload` had
such a default, and now has the backslash in the column's comment.
