# KAFKA70: an interrupted load dropped the columns that its snapshot had renamed

**Found by** the script of [KAFKA46](kafka46-long-names-in-an-upgrade.md), which failed in some runs. Views of a renamed column failed with "has been dropped", and its column grants were gone.

**Cause.** A load first renames the catalog's columns, and the log saves the new names only with its first batch. A kill, a new leader or a second snapshot can end the session in between.
The next one found the saved name missing in the table's binding, and took that for a dropped column. That affected any rename, with or without an upgrade.

**Fix.** `TopicTables` matches a snapshot with the saved tables as they are, so a repeated load has the same result. It applies a binding only to a table whose names that leaves unchanged.

**Not chosen.** Saving the load's start at once, which only shortens the interval.

**Left** (read, not run). A session that finds no snapshot to load after such an interruption, because a later one is rejected or lacks its first records, still drops the column.

**Test.** `kafka/interrupted_load_drops_renamed_column.py`, and the case `interrupted` of `kafka/upgrade_truncates_mysql_names.py`. Both pause the heartbeat, which keeps the first batch back.
