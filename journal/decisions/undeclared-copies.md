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

A shard key counts as a declaration, because it states that a row's values determine its source. A distinct table of over a million rows is compared only every 10 s.

**What remains.** Copies that differ in one value, such as a `created_at` of their own, are not refused. Under load, a table that becomes a copy can be joined for up to 10 s.
A transaction's older snapshot can be judged by a newer comparison.
