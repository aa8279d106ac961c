# KAFKA46, KAFKA47: the snapshot after an upgrade did not know MySQL's long names

**Found by** an independent test of upgrades. A view of a column with a name of 64 bytes failed, and a table with such a name was mirrored twice.

**Cause.** Release 0.5.0 saved those names in full, and [the new records' names are truncated](kafka25-mysql-names.md).

**Fix.** `TableSuccession` treats the truncation as a rename. The view still failed in some runs, because [an interrupted load dropped a renamed column](kafka70-interrupted-load-drops-columns.md).

**KAFKA47.** Release 0.5.0 mirrored a table with such a name even if it was in `excluded_tables`. After the upgrade it stayed with an error, and `DROP TABLE` could not name it.
The source now leaves that table, as it leaves any excluded one. The last source removes it, unless a grant refers to it.

**Test.** `kafka/upgrade_truncates_mysql_names.py`.
