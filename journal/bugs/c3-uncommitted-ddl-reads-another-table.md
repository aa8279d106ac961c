# C3: a transaction with uncommitted DDL read another table's rows

**Found by** an independent test of definitions: `tools/repro/definitions/uncommitted_ddl_reads_other_table.py`.

**How it showed.** After `BEGIN; CREATE TABLE note`, and another session's `CREATE TABLE invoice`, `TABLE note` returned the invoices.

**Cause.** Both sessions had allocated the same id and version, which was all that the check for pending tables compared. The transaction also kept
the catalog of its first DDL statement, whatever its isolation level.

**Fix.** Each query repeats the pending statements on the committed catalog that it reads: the newest, or the snapshot's. Ids then cannot
collide. If the statements conflict with that catalog, a query fails with `40001` unless the tables and views that it reads are the same in both. (At first every such query failed, which an independent check found.) A script that commits its DDL early also takes a
new snapshot.

**Rejected.** Comparing whole definitions leaves the stale views and reference sources.

**Test.** `ConcurrentDefinitionTest`.

**Cost.** A query repeats the transaction's DDL when the definitions have changed.
