# H400 (J5): a pushed source writes to the table or column that has taken a name

A test saved a transaction, reused the names of its table and column, and lost the log
(tools/repro/operator/resend_after_recovery_uses_later_names.py). After `admin recover`, the transaction was sent again, and reached the new table
and column without a warning. Release 0.3.0 has it too.

The first guess blamed `RecoveryPlan`, which rolls the log back and keeps the catalog. But no fault is needed: after `RENAME price TO old_price; ADD price`,
every shard that has not migrated writes to the new column. A log has only names, and nothing recorded which meaning a sequence has.

## Options

| Option | Outcome |
| --- | --- |
| Warn in `admin recover` | Misses the shard that has not migrated. |
| Take the source's saved sequence at the mirror's DDL as its migration | A guess: the mirror is altered first, and shards follow at any time. |
| Check in `RowParser` | Misses the Java client, `source load` and released clients. |
| Route earlier sequences to the former column | The client has already parsed the value with the new column's type, and applied defaults. It would need every earlier definition in every client. |
| Record the reuse in the catalog, and refuse on the node until the sequence is declared | Chosen. It needs no new message or batch format, so it covers released clients. |

`CatalogEditor` compares what each name resolves to before and after an edit, so a PostgreSQL source's DDL on a shared table counts too.
`ReusedNameCheck` sees ids and values, not names. An insert has a value for every column, so it passes only if the column is null and neither
meaning has a default. An update passes if it omits the column.

## Found on the way

- `DefinitionCheck` accepted a Java writer's definition from before a swap of two columns, because the batch had both ids. It now fails with `40001`.
- After the new column is dropped again, a client discards the name's values, so the node must refuse every row.
- The connector adds every column under one hidden name, and follows a conversion with a new table of the same name. Neither is a reuse.
- The script's control sent the reused names right after the DDL, which is exactly what a shard that has not migrated sends. It now declares its sequence.

`PushedMigrationTest` covers each form of reuse.
