# A forward reference in `WITH RECURSIVE` read a table, and a grouped percentile was wrong under `ROLLUP`

Found by an independent test of clients. Script: `tools/repro/sql/forward_reference_and_rollup_percentile.py`.

**Causes.** Later names were not in scope. A fraction is taken from its group's first input row, where an omitted key is not null.

**Fix.** Both fail with `0A000`. A fraction that reads an ungrouped column fails with `42803`, as in PostgreSQL.

**Test.** The last lines of `queries.sql`. **Cost.** None.
