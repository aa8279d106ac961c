# B19: names and types that differ between a source and the mirror

Independent tests of the PostgreSQL connector and the clients found these:

| Script in tools/repro/postgres/ | What it showed | Cause | Fix |
| --- | --- | --- | --- |
| source_commands_misreport.py | `source check` accepted a reserved name. | It never built the table. | It builds it as `CREATE SOURCE` does. |
| The same | `source compare` stopped at a table that was left out or renamed, and skipped a renamed column. | It assumed equal names. | `system.tables` shows each source's names, and a failure ends only that table's comparison. |
| ddl_before_first_connection_is_undone.py | A drop or a rename directly after `CREATE SOURCE` was undone, or left an empty table or column. | Only the connector's first reading recorded the source's names. | `InitialBindings` records them with the source. Refusing such DDL would have broken the natural set-up script. |
| staged_source_types_are_not_checked.py | A staged source's other money format was no error until its activation broke the column. | Types that are stored as text were compared only for active sources. | `TableReconciler` tries the merge for a staged one. |

The tests are in `SourceNamesTest`. No format changed, and `system.tables` has three more columns.
