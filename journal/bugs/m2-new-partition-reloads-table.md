# M2: an insert into a new partition or child reloads the table

**Found by** an independent test of the connector: `tools/repro/postgres/insert_into_new_partition_reloads_table.py`. A table's first child is open.

**Cause.** The connector must prove that the member had no row before it joined the table, and sees only that it has rows now. A table's first child also adds the member's OID to the mirrored key, which replaces the table.

**Tried by hand,** on PostgreSQL 18: comparing the rows' `xmin` with that of the row in `pg_inherits`. A transaction got id 758, another then inserted a row with id 759, and the first then ran `ATTACH`.
The row looks younger than the `ATTACH`, but the stream never sent it for the parent, so that rule loses rows.

**Fix.** `NewMemberVerifier` reads a digest of each row of the member at a snapshot, and prefetches the stream up to it. If the rows equal the inserts that the snapshot includes and that are still to be applied,
and the relation has no other change there, the mirror is about to get exactly those rows. The parent then refuses only the snapshots before that one. A periodic reading with such a member is deferred, because only the stream can prove this.

Equal counts would not do: a member can be detached, changed and attached again between two readings.

**Tests.** `TableStructureTest.insertsRightAfterAnAttachNeedNoLoad`, and `partitionWithRowsThatTheStreamLacksIsLoaded` for the members that must still reload.

**Cost.** Five round trips and the wait for a heartbeat, when a new member has a page. The table still reloads if the member or the backlog exceeds 4 MiB, if the role cannot read the member itself, if an update or a delete comes
as soon, or if the source is disconnected meanwhile. Under `publish_via_partition_root` the stream does not name the partition, so any change of another partition in those milliseconds reloads it too.

**Open.** The first child needs a change of a stored table's key in place, which was not built.
