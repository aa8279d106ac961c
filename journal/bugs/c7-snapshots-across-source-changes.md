# C7: as_of_timestamp read other sources, and ACTIVATE moved a snapshot back

**Found by** an independent test of the log: `tools/repro/log/snapshots_across_source_changes.py`.

**How it showed.** After `ACTIVATE` or `DROP SOURCE`, a second connection counted 3 rows where the holder of the snapshot counted 2. After a staged source had
replaced the only one, a connection's snapshot was 60 s older.

**Cause.** `as_of_timestamp` selected sources from the newest catalog. The gateway's floor needed a source in common with the previous snapshot, and
dropped the timestamp of finished sources after 3 s.

**Fix.** A lease names its definition version. `DefinitionHistory` records the version at which each name of a source, relation or column last lost its
meaning, and `as_of_timestamp` fails with `40001` if the query uses one that is newer than the oldest lease at that timestamp. A session remembers
its previous snapshot, which a source that was staged must reach before the session reads it.

**Rejected.** Comparing the lease's source ids cannot tell a later `ACTIVATE` from a narrower selection. Keeping old catalogs costs too much heap. A floor
for the whole gateway, or for any new source, would refuse history that is loaded after all sources have been dropped or finished.

**Test.** `HeldSnapshotTest`.

**Cost.** Eight bytes per lease, from feature level 2 on; below it, `as_of_timestamp` is not checked. A node that has restarted since the definitions last
changed refuses `as_of_timestamp` for an older transaction. So does any node if two transactions hold one timestamp across such a change.
