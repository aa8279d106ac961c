# RESUME and RELOAD of a MySQL source skipped renames, so grants opened other data

**Found by** an independent test of the operator's tools: `tools/repro/operator/resume_misses_mysql_renames.py`.

**Cause.** A new subscription read the server's present definitions, and matched them by name. MySQL has no OIDs, so an exchange of two tables or a reused column name left no trace.

**Fix.** `DdlReplayer` interprets the statements between the saved position and the new one. The mappings keep their ids, and the mirror follows the result like one PostgreSQL reading.

**Limit.** If the server has purged that log, has diverged from it or has another database, nothing records the renames. The source then matches by name, and [fails the tables that a rename can have opened](access39-lost-log-hides-renames.md).

**Test.** `MysqlDdlTest.reloadFollowsTheRenamesThatItSkips`.

**Cost.** The leader reads the skipped binary log once before the loads begin, without decoding its rows.
