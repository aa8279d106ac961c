# H191: a reused temporary name merged unrelated tables or columns

Found by an independent test of the PostgreSQL connector. Script: `tools/repro/postgres/former_name_merges_unrelated_rows.py`.

One shard renamed `import` to `refund`, and another its own `import` to `voucher`; `refund` then had both. With two migrations through the
column name `tmp`, the second shard's weight appeared as its price.

**Cause.** A former name counted as proof that a lagging shard's object is the renamed one.

**Fix.** A new table gets its own mirrored table, which is merged if it repeats the rename. Tables or columns that the shards rename
differently, and a new column that matches only a former name, keep their mirrored object but refuse queries until the names agree. `RELOAD TABLE` separates them.

**Rejected.** Marking a name as ambiguous at its second use misses a first use that no reading saw. Separating tables at once would split one whose
shards only showed different steps of a chain of renames.

**Test.** The `temporary` and `DifferentNewNames` methods of `NameMatchingTest`. **Cost.** Such a column fails between a later shard's
`ADD` and its `RENAME`, and such a table is loaded again at its rename.
