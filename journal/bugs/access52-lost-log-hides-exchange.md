# ACCESS52: a lost part of MySQL's log hid an exchange of columns' names and positions

- **Found by** the fix of [ACCESS39](access39-lost-log-hides-renames.md), which left this case.
- **Symptom.** Two columns of one type exchanged their names, and `AFTER` restored the order. The log was purged, and after `RESUME` a role read the other column under its grant.
- **Cause.** The definition was the same as before.
- **Fix.** Moving a column rebuilds the table, which changes its `CREATE_TIME`. The checkpoint has that time from the last reading that the stream has passed. After a lost log, a table with another time fails until `RELOAD TABLE`,
  if an exchange of two columns of one type would matter to an exclusion, a column grant, a policy, or a view with a reader who cannot read the table.
- **Rejected.**
  - Failing every such table: most have two columns of one type, and `RELOAD` is the ordinary remedy for a purged log.
  - Comparing `CREATE_TIME` with the watermark, which needs no stored field: a long `ALTER TABLE` can begin before the watermark and commit after it.
- **Left.** The time has whole seconds, so two rebuilds in one second, with a reading and the log's loss between them, look like one. A view that restricts no role still follows the names.
- **Cost.** One more query per verification, and one more checkpoint after a table is created or rebuilt. A promoted replica, or a checkpoint from below feature level 4, counts as a rebuild.
- **Tests.** `MysqlServerTest.purgedExchangeOfNamesAndPositionsOpensNoOtherColumn`, `operator/resume_misses_mysql_renames.py --purge --reorder`.
