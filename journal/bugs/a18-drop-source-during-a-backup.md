# A18: `DROP SOURCE` deleted the objects of a running backup

**Found by** an independent test of the operator's tools:
`tools/repro/operator/drop_source_deletes_objects_of_running_backup.py`.

**How it showed.** A source was dropped during the copy phase, and the backup of all sources failed on a missing object.

**Cause.** The deletion of a dropped source listed all its objects and ignored the holds.

**Fix.** It now leaves out held objects, and repeats its pass until none is held. A backup checks the catalog after it has
written its holds, so a drop that it has not seen lists the holds after they exist.

**Test.** `DroppedAndMovedSourceTest.droppedSourceKeepsTheObjectsOfABackupUntilThatEnds`.

**Cost.** A dropped source's objects stay until the backup ends.
