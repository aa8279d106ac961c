# Writable tables are file lists in the catalog

Of 35 statement shapes that modeling tools, pandas and psql send, 21 failed on 0.4.0 (`tools/repro/clients/modeling_statements_fail.py`).

## Options

Only the last was built; the first two were rejected by reading the code.

| Option | Assessment |
| --- | --- |
| An internal source per workspace | Reuses replay and distributed scans. But every row would pass through a replicated log and a primary index that mirrored changes need, and the source's watermark would hold every snapshot back. |
| A registry object per schema | Commits of different schemas would not contend. But a transaction that swaps a table, renames a view and grants on it needs an atomic commit across two objects, and propagation, ambiguous commits and backups would each be written again. |
| **File lists in the catalog** | One put-if-absent commits rows, DDL and rights. Savepoints, repair and backups already handle it. A row change does not raise `definitionVersion`, so it enters no source's log. |

The price is that all commits of a cluster are serial and rewrite the catalog: 13 ms for a one-row transaction, against PostgreSQL's 0.8 ms.
Each also leaves an 8-byte tombstone, which a starting node lists. If either matters, move the file lists to an object per table version first.

A temporary table is an entry in the session's private copy of the catalog, so it needs no code path of its own.
`UPDATE`, `DELETE` and `MERGE` are translated to queries that return row ids, and rewrite the affected files. Scans therefore need no bitmaps.
The gateway scans these tables, and broadcasts the rows or gathers the other side of a join.

## Development figures

Four cores and a shared disk, one run each.

| Statement | Time |
| --- | --- |
| `CREATE TABLE AS`, 105.6 million rows of 4 columns from a mirrored table crossed with a series; 3 nodes, 20,000 changes/s | 25.0 s |
| The same for all 14 columns of 10.6 million parcels | 6.7 s |
| Joining that copy with the mirrored table; the mirrored table with itself | 4.7 s; 4.2 s |
| `\copy` of 10 million CSV rows of 6 columns, 1 node; PostgreSQL 18 with default settings | 2.9 s; 12.3 s |
| `UPDATE` of one of those rows | 105 ms |
| pandas `to_sql`, 20,000 one-row inserts: through the query scheduler; evaluated on the session's thread; PostgreSQL | 4.1 s; 1.3 s; 0.4 s |

Once background writes shared one budget, the first two took 56.9 s and 11.3 s. Later runs of the first took 39.5 s and 32.2 s.
Thread dumps showed the writers mostly idle, and the gateway hashing and spilling `RowFingerprints`, which a join's failover needs. Copying those 106 million rows to another writable table took 5.5 s.
Creating, renaming or dropping a table is DDL, after which each connector reconciles its tables while its stream waits. That delay is unmeasured.

## Mistakes

- [Trino would have repeated each row](../bugs/trino-repeats-writable-rows.md).
- A node that was two versions behind listed all of `catalog/`, which was harmless while only DDL made versions. It now searches forward.
- `REFRESH` first required ownership. The comparison with PostgreSQL 18 showed that `GRANT ALL` includes `MAINTAIN`.
- `MERGE` as one outer join would make `INSERT (id) VALUES (id)` ambiguous, which modeling tools send. It is a union of one branch per kind of match.
- pandas had been tried only by hand, and never on a table with an index. SQLAlchemy failed to reflect one, because `pg_index.indoption` was an array. `ClientCompatibilityTest` now uploads with pandas and psql.

## Fingerprints of a large join

`CREATE TABLE AS` of 100 million rows of 5 columns from a join, on three `3g` nodes and four shared cores:

| Fingerprints | Time | Their share of the gateway's CPU time |
| --- | --- | --- |
| SHA-256 of boxed values, partitioned under a lock | 68.7 s, 54.5 s | 47%, 53% |
| Two seeded 64-bit hashes by column, partitioned only after a failure | 25.4 s | 11% |

Spilling the rows themselves would need no hash, but several times the disk. Restarting a whole write instead would also save the first gigabyte's spill; it was not built.
Training symbols for each file takes a sixth of the gateway's time. Sharing them was rejected, because `VACUUM FULL` would then have to rewrite every file.

## An audit as a data team

About 250 statements of load scripts were compared with PostgreSQL 18, as a role that is no superuser. The catalog had [wrong answers](../bugs/catalog-of-writable-tables.md).
`LIKE`, `ON COMMIT DROP`, `ANALYZE`, plain `VACUUM`, `SET DEFAULT`, `SET NOT NULL` and `ADD PRIMARY KEY` were refused, and now work. A new constraint is an exclusive row change,
so it conflicts with a concurrent insert in either order. `RETURNING`, `ON CONFLICT`, `SELECT INTO`, `DROP OWNED`, temporary views and `LOCK` are still refused.

| Change | Why | Gain |
| --- | --- | --- |
| Consecutive `INSERT ... VALUES` statements share a buffer, unless the table has a unique key or they omit a default | Encoding and merging a file per row was 59% of a batch's samples. | 100,000 rows through psycopg on a busy machine: 14.5 s before; 3.5 s cold and 2.2 s warm after; PostgreSQL 1.4 to 1.9 s |
| The tombstone is written while the peers sync the catalog | A small commit waited for ten syncs in sequence: two each for the file, the catalog, its local copy, the tombstone and the peers' copies. | Two of the ten; not timed on a quiet disk |
| **Reverted** (532d1848): files are encoded in the background pool of queries, as the statement's role | The writers' own threads ignore resource groups and the throttle, and have replay's I/O class, which is exempt from the write budget. | None for [subscribers](named-snapshots.md#the-subscribers-tail). Beside 1.8 million changes a second, 107 million rows took 34 and 37 s instead of 21 to 23, under a profiler. P99 lag was 36 ms either way. |

The other eight syncs order durability before visibility, so a `COPY` of a few rows stays slower than PostgreSQL's one sync.
