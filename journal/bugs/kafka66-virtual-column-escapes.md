# KAFKA66: in-place DDL under `NO_BACKSLASH_ESCAPES` changed a virtual column unnoticed

A review of the fix of [SOURCE52](source52-generation-expression-escapes.md) found it. After an instant `ADD` or an in-place
`CREATE INDEX`, MySQL had a backslash and `n` where the mirror had a newline.

**Cause.** Debezium's record lacks the statement's `sql_mode`, and the source assumed the default one.

**Fix.** `ALTER TABLE` and index DDL fail a table that keeps a virtual column with an escape sequence. A literal such as `'\d'` counts too, because
that mode keeps its backslash. MySQL changed no value in a stored column without a copy, or at `DISABLE KEYS` and `ENABLE KEYS`, so these stay online.
It rejected the statement if the literal had an escaped quote.

**Cost.** Such a table needs a new snapshot after such DDL in the default mode too.

**Rejected.** The heartbeat's view of running DDL ([KAFKA35](kafka35-mysql-session-settings.md)) misses a statement between two heartbeats, as an instant one is.

**Tests.** `StatementEffectTest.copyChangesGeneratedValuesAndTimestamps`; `virtual_backslash` and `indexed_backslash` of `kafka/mysql_table_copy_changes_values.py`.

## Open: KAFKA68

`OPTIMIZE TABLE` in that mode changes the column too, and [Debezium sends no record for it](kafka21-mysql-table-copy.md). The only safe rule would fail
every such table from its snapshot on. `kafka/mysql_session_settings_change_values.py --case optimized_backslash` shows it.
