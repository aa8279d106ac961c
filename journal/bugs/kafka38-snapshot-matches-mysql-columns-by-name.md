# KAFKA38: a new snapshot matched MySQL's columns by name

**Found by** the fix of [KAFKA37](kafka37-snapshot-forgets-renames.md), which left this case.

**How it showed.** After `RENAME COLUMN address TO public_address, RENAME COLUMN private_address TO address` and a new snapshot, a grant on `address` read the private values.

**Cause.** MySQL has no column numbers, and the source discarded the renames of the schema change topic once it had failed the table.

**Fix.** `TableLineage` saves the present name of each mirrored column with the table, and `TableSuccession` gives the columns those names before the load. A failed table keeps its columns until then, since a later record would drop the renamed ones.
A snapshot skips the statements that the source has not applied, as when Debezium was stopped. For those, the rule of [ACCESS39](access39-lost-log-hides-renames.md) fails the table until a second snapshot.

**Same mistake elsewhere.** A column that was dropped and added again kept its grants, in PostgreSQL too; it now gets a new number. `RELOAD` and an interrupted load read a snapshot again, and applied to it the renames that came after it, so two exchanged tables ended under each other's grants. The lineage therefore has its snapshot's time. That case was found by reading.

**Not chosen.** The tracker's state, which a gap in the stream discards, and the table's `membership`, whose change reloads the table although a plain rename leaves it online.

**Left.** Renames that the source has not applied and that restore the order of the names leave no difference, which is the [assumption on names](../../docs/guarantees.md#assumptions).

**Cost.** A table with a view, a column grant or an excluded column needs a second snapshot if, unseen by the source, a column was moved, dropped or renamed beside another of its type.

**Test.** `TableSuccessionTest`, `kafka/new_snapshot_keeps_grants_of_reused_names.py`.
