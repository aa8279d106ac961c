# H260, H261: after a move by `pg_dump`, views and grants passed to other objects

**Found by** an independent test of the operator's procedures: `tools/repro/operator/moved_database_reuses_oids.py`.

**Cause.** Servers from one image share a system identifier and a timeline, so the columns that a dump had renumbered counted as renamed. In H261, a view
kept an enum value's OID from the old server.

**Fix.** A reload trusts numbers without a check only on a server that has the old slot and the saved WAL position. Otherwise it must have some column's catalog
row with its `xmin`, or everything is matched by name. Views no longer store OIDs, which ends H261.

**Test.** `SourceFailureTest.viewKeepsItsColumnAndLabelOnAServerFromTheSameImage`.

**Cost.** One more reading at such a reload. A stricter rule caused [H332](h332-renames-without-the-old-slot.md).
