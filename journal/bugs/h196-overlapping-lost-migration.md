# H196: a failover lost a migration that overlapped other DDL

**Found by** an independent test of the fix of [H116](h116-reused-column-number.md): `tools/repro/postgres/failover_loses_overlapping_migration.py`.
A view of the lost column read the one that reused its number.

**Cause.** A kept catalog row with a higher transaction id counted as proof, but ids are not in commit order.

**Fix.** Such a row shows only that the lower id was not reused. `DivergedMappings` then asks `pg_xact_status`, which reports a lost commit as aborted.

Two more reused numbers had the same fault: the keys of the catalog's `movedColumnIds`, and the OID of a lost enum value.

**Tests.** `SourceFailureTest.keptDdlOfALaterTransactionDoesNotProveALostColumn` and `enumValueThatTakesTheOidOfALostOneIsNoRename`. `movedColumnIds` has none.

**Cost.** One query at such a reload. A view fails if the newest enum value is renamed between the failover and the reload.
