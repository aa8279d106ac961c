# A join with undeclared copies fails

**Problem.** If every shard has a copy of a table, a join returns each row once per shard. Release 0.6.0 only warned, only at `CREATE SOURCE ... FROM POSTGRES`, and only from the first 100 rows of two shards.

**Decision.** The gateway compares the mirrored rows when a join needs the table (`UndeclaredCopies`, `CopyDetector`). That covers every kind of source, pushed ones too, and tables that are created or filled later.

| Option | Why not |
| --- | --- |
| Each connector compares after a load, and sets a flag in the catalog | Joins between the load and the flag are wrong. A pushed source has no connector, and a table that is filled by inserts has no load. |
| Equal first rows, or equal keys | Shards that reuse ids and share their seed rows would be refused. |
| Mostly equal rows | It would find a copy that is updated shard by shard. But any threshold refuses some sharded table, such as one whose tenant is moving. |
| A checksum that replay maintains | Exact and free for queries, but each update would have to read its old row. |

The comparison reads up to 8 keys of each source, and hashes the rows with those keys on all sources. Only sources that are still equal are counted, and only those with equal counts are hashed whole.
A sharded table therefore costs two short queries at any size. The result holds until a source commits. After that it is repeated within a budget of 1% of the time per table and gateway, with a burst of 1.2 s, and at least every 10 s.

A shard key counts as a declaration, because it states that a row's values determine its source. A distinct table of over a million rows is compared at most every 10 s and 1% of the time, in the background.

**An independent test** on PostgreSQL shards found four faults, which are fixed:

| Fault | Evidence | Fix |
| --- | --- | --- |
| With a composite key, each comparison scanned the whole table, and tested each row against up to 384 keys. The primary index serves no list of rows. | `EXPLAIN ANALYZE` of that condition with three keys: 2,000,000 rows scanned, against 6 | One list of values per column, or one lookup per key if they have too many combinations (`CopyDetectorTest`) |
| The query that found the result outdated waited for the next one, also a dashboard. | Read | A query with `max_staleness`, a subscription and a join with a large table start it in the background. Only a gateway's first join waits, and a dashboard on a small table after an idle minute. |
| A comparison of a half-loaded copy admitted joins after the load. One of a late source was never outdated by that source's older commits. | A copy of 1.5 million rows that a second shard published gave a count of 4 instead of a refusal, for 7.5 s. The late source was only read. `UnpublishedTableTest.comparisonBeforeTheLoadOfACopyAdmitsNoDashboard` | The result has a timestamp per source, and is void before the end of the table's load there. |
| A view with an unused `_source` column turned the check off. | A count of 2 instead of a refusal | The plan's scans decide, instead of the query's text. |

Without a find: keys of `NaN`, `infinity`, dates before Christ, enums, `inet` and inheritance children; columns without an equality; views, cursors, prepared statements, materialized views, `IN`, `NOT IN`, `EXISTS` and scalar subqueries;
`SET SHARDED` through a change of the key. The comparison has not been timed with 48 sources. The benchmark's joins do not run it, because they have a shard key or join on `_source`, except `HubReconciliationQuery` and `CrossSourceJoinQuery`.

**What remains.** A key with a column that the index does not serve, such as a `float8`, still costs a scan of the key's columns. A role learns from the refusal that two sources have equal rows, also if a policy hides them. Copies that differ in one value, such as a `created_at` of their own, are not refused. Under load, a table that becomes a copy can be joined for up to 10 s.
A transaction's older snapshot can be judged by a newer comparison.
