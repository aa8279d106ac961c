# H198: a view fails if a backfill ends before the stream has delivered it

**Found by** an independent test of the fix of [H2](h2-view-loses-backfilled-column.md): `tools/repro/postgres/prompt_backfill_breaks_view.py`, in 2 of 4 runs. It is open.

**How it showed.** A view was created after `ADD new_amount`. The source copied 300,000 values, and at once dropped the old column and renamed the new one.
The view then failed with `55000` until `CREATE OR REPLACE VIEW`.

**Cause.** The connector applies DDL when it reads the source's catalog, which can be before the stream delivers the `UPDATE`. The mirrored columns still differ then.

**Options.** None was built.

| Option | Why not |
| --- | --- |
| Ignore the rows where the new column is NULL | Any empty or sparse column then counts as a copy, which is C2. |
| Compare later, or on the source | The old column is gone on both by then. |
| Keep the old definition until the stream reaches the drop | The stream does not show where DDL commits ([B5](b5-ddl-position.md)). Waiting for the reading's position is sound only until the first change in the new layout, and changes how all DDL is applied. That risks wrong rows to remove a refusal with a remedy. |
