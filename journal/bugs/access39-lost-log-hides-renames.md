# ACCESS39: renames in a lost part of MySQL's log gave grants and views other data

**Found by** the [fix that replays the skipped log](mysql-resume-skips-renames.md), which left this case.

**How it showed.** Two tables exchanged their names, a column took the name of a dropped one, and the log was purged. After `RELOAD` or `RESUME`, a role read both under its old grants.

**Cause.** MySQL has no ids for tables and columns, so the new definitions were matched by name. [`UnprovenColumns`](j2-new-source-is-matched-by-names.md) needs a column that is new to the table.

**Fix.** `LostRenames` fails a table until `RELOAD TABLE`, without loading it, if renames and drops alone can have put other data there:

- Another saved table has its columns, or most of them if its own have changed, and has row security, an excluded column, or no grant for one of this table's readers.
- A column has the type of a saved column that is missing, or whose position it has, and the table has a view, a policy, a column grant or an excluded column.

**Rejected.**

- Failing every table: `RELOAD` is the ordinary remedy for a purged log.
- Ending the grants: a wrong suspicion would destroy them.
- Accepting another shard's equal names as proof: an exchange leaves the names equal.
- InnoDB's table ids and `CREATE_TIME`: the log has neither, and they differ on a promoted replica.

A rename together with `AFTER`, which restores the order of the names, is [ACCESS52](access52-lost-log-hides-exchange.md).

**Cost.** After a lost log, a table needs one `RELOAD TABLE` if it has such a counterpart, even without any rename.

**Tests.** `MysqlServerTest.purgedRenamesOpenNoOtherData`, `LostRenamesTest`, `operator/resume_misses_mysql_renames.py --purge`.
