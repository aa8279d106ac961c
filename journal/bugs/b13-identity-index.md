# B13: rows were lost while the identity index was absent

An independent test of the PostgreSQL connector dropped a replica identity index, renumbered the keys and created the index again in one
transaction. One row of five remained (tools/repro/postgres/identity_index_recreated_loses_rows.py).

**Cause.** Only a primary key had a version, so keys that repeated for a moment were replayed as if they were unique.

**Fix.** A table that is keyed by an index reloads when a Relation message has another identity than exactly that key, or when it
changes between a primary key and an index. The index's OID would be a simpler version, but `REINDEX CONCURRENTLY` changes it. It serves
only for a partitioned index, which keeps its OID, and whose partitions may have other identities.

**Test.** `DdlPositionTest.keysThatRepeatWithoutTheIdentityIndexAreReloaded`.

**Cost.** A reload in those cases.
