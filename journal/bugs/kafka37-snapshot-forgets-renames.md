# KAFKA37: a new snapshot forgot renames

**Found by** an independent test of the operator's procedures. After a rename and the manual's new snapshot, the old table was empty and the new one unrelated. Sums lacked a shard, and the new table lacked the policy, the dropped columns and the entry in `excluded_tables`. A table or a column that took a granted name became readable.

**Cause.** A snapshot matched tables and columns by name alone, and cleared the failure that had recorded the rename.

**Fix.** Each saved table has its identity: PostgreSQL's OID and column numbers, or MySQL's name after the renames in the stream. `TableSuccession` gives it its present names before the load, so the reconciler sees what a direct source would show it.
Without an identity, as after a rename of MySQL while Debezium was stopped, a vanished table and a new one with its columns both fail, until a second snapshot confirms that they are unrelated.

**Wrong guesses.** Debezium 3.8's schema change record lacks the former name, so `StatementEffect` supplies it. The first rows of the new snapshot also reached the old session, which created a table under the new name.

**Left.** If the stream has a change under the new name, that table exists before the snapshot. It then loses the grants that the old one lacks, and the old one fails until it is dropped.

**Test.** `TableSuccessionTest`, `kafka/new_snapshot_forgets_table_rename.py`, `kafka/new_snapshot_keeps_grants_of_reused_names.py`.
