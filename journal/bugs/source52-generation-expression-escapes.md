# SOURCE52: DDL under `NO_BACKSLASH_ESCAPES` changed a generated column unnoticed

An independent test of MySQL's DDL found it. 0.5.0 has it too.

**Cause.** MySQL stores a generation expression with escape sequences, and parses it under the `sql_mode` of the session that opens the
table. `ALTER TABLE`, index DDL and `OPTIMIZE` store the result with any algorithm, so `'\n'` becomes `'\\n'` for good. A virtual column changes
at once, and a stored one at the next copy, under any mode. `GenerationExpression` ignored literals.

**Fix.** An expression with an escape sequence depends on the session, so a copy reloads its table. Under `NO_BACKSLASH_ESCAPES`, so does DDL with any algorithm.
A rule for that mode alone would miss the later copy.

**Cost.** Such a table is reloaded after DDL that can copy it. Through Kafka, it needs a new snapshot after a copy.

[KAFKA66](kafka66-virtual-column-escapes.md) covers DDL that does not copy, through Kafka.

**Tests.** tools/repro/mysql/online_ddl_misses_changed_values.py, `generated_backslash`, `virtual_backslash` and `copy_after_backslash`;
`StatementEffectTest.copyChangesGeneratedValuesAndTimestamps`.
