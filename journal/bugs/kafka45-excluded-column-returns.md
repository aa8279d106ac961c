# KAFKA45: an excluded column returned after two renames

**Found by** reading the fix of [KAFKA37](kafka37-snapshot-forgets-renames.md). A column was dropped on the mirror, and renamed in the database. After a record, it took the name of a mirrored column, under which the next snapshot showed its values.

**Cause.** The record removed the column from the saved table, so the snapshot had no identity to follow.

**Fix.** The saved table keeps an excluded column for as long as its records have an unknown one. It fills nothing, so the table stays online.

**Test.** The cases `excluded_column` and `mysql_excluded_column` of `kafka/new_snapshot_keeps_grants_of_reused_names.py`.
