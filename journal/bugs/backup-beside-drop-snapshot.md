# A backup failed if a named snapshot was dropped meanwhile

The promise check's backup exited with `snapshots/ID/definitions does not exist`. Nothing was lost, but with rolling snapshots a long backup could never finish.

A backup relied on the snapshot's own holds, which `DROP SNAPSHOT` deletes. It now copies them to a hold of its own, and then checks that the catalog still has the snapshot.
If not, it chooses its cut again. `NamedSnapshotTest` drops two snapshots after the cut; the retry before the cut has no test.
