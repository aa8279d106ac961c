# KAFKA46: the snapshot after an upgrade did not know MySQL's long names

**Found by** an independent test of upgrades. A view of a column with a name of 64 bytes failed, and a table with such a name was mirrored twice.

**Cause.** Release 0.5.0 saved those names in full, and [the new records' names are truncated](kafka25-mysql-names.md).

**Fix.** `TableSuccession` treats the truncation as a rename.

**Test.** `kafka/upgrade_truncates_mysql_names.py --case mirrored`.

## Open: KAFKA47, a long name in `excluded_tables`

The case `excluded`. Release 0.5.0 mirrored that table all the same, under a name that SQL cannot spell. Its truncated name is excluded, so the old table stays with an error, and `DROP TABLE` cannot name it. No other table is affected.
