# D13: one corrupt data file stopped its source, and so all snapshots

**Found by** an independent check of the promises. `tools/repro/storage/corrupt_data_file_stops_sender.py` shows it.

**Symptom.** With one data file corrupt and no copy of it, the source's sender stopped after 25 to 50 s on a `1g` node, also if it wrote only to
other tables. Every snapshot with that source was then stale.

**Cause.** Replay cannot apply a change without the table's files, so the changes had to stay in the log for a later repair. The replica therefore
wrote no checkpoint at all, and the log filled.

**Fix.** At feature level 2 a checkpoint can *defer* a table. Its manifest keeps the table's last complete state, and names objects with the changes
and definitions since. The log is then truncated as usual. A restore replays those objects if the files are readable again, and otherwise carries the
deferral on. A truncation, a reload, a drop or `discard-unreadable-rows` ends it.

The changes must be recorded from a checkpoint's cut. A replica that finds the damage during replay, or takes over from another uploader, therefore
restores once more, and treats the table as unreadable from the start. Deferral begins after 7 s, so that a peer's repair or a healthy leader comes first.

**Rejected.**

- Applying the changes around the corrupt file: its row ids, its hashed keys and the values that updates omit are all in it.
- Storing the changes as rows of a hidden table: replicas disagree on what is readable, so their row ids would differ.
- Uploading the whole log: the healthy tables would still get no checkpoint, and would fill the local disk.

**Tests.** `DeferredChangesTest` and `ObjectRecoveryTest.unreadableTableStopsNoSenderAtFeatureLevel2`.

**Cost.** A manifest with a deferral, and the new `changes` objects, have version 3. The changes are stored uncompressed. After the repair, the source
is unavailable while its replicas replay them. While a referenced object is missing, and not just corrupt, the source's garbage is not deleted.
A corrupt manifest, listing or deletion object with no running replica still keeps the whole source from being restored.
