# B9: a column name that a shard used only between two readings (open)

An independent test of the PostgreSQL connector ran `DROP a; ADD a; UPDATE; RENAME a TO b` on one shard between two readings, while
another had run the first three steps (tools/repro/postgres/documented_mirror_differences.py, `transient_column_name`). The mirror shows
NULL in `b` for the second shard, where the script expects that shard's `a`. The answer becomes right when that shard renames the column.

**Cause.** The first shard's catalog is the same after `DROP a; ADD b`, and NULL is the right answer then. The stream does not decide
either: an update before the drop has the same Relation message as one after it, and without an update there is none.

Three designs were worked through, and none was built:

| Design | Why not |
| --- | --- |
| Match the shards' columns by `attnum` | A shard that was restored from a dump has lost its gaps. A true `DROP a; ADD b` there would show another shard's `a` as `b`, which is worse than NULL. |
| Record in the catalog which shards have yet to replace a column, and take their next new column for its successor | It is wrong if the migration adds and drops a third column in between. |
| Use the drop's command id | It proves only that an update in the same transaction followed the drop, and a heartbeat can apply the reading before that update arrives. |

Refusing the column would also refuse every plain `DROP a; ADD b` until the last shard has migrated. Only the statements themselves
would decide, and those need an event trigger on the source (schema-changes.md).
