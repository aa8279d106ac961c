# A source's new enum label broke the writable tables with that enum

- **Found by** an independent test of writable tables.
- **Symptom.** After `ADD VALUE`, a join with the mirrored table failed, and INSERT stored a label that no later query could sort. After `RENAME VALUE`, the table kept the old label.
- **Cause.** A writable column kept the definition of its creation, and an assignment between two definitions checked nothing.
- **Fix.** `EnumColumns` gives writable columns the mirrored definition in the catalog edit that changes it. (Temporary ones followed too, until WRITE16.) A rename, which the labels' OIDs show, adds a `LabelMap` to each existing file, which readers apply and rewrites remove. An assignment checks the label if the definitions differ. A view of a writable table records the enums of its columns.
- **Rejected.** Rewriting the files at a rename, which a connector's edit cannot wait for. One map per column: after a reused label, old and new files need different ones.
- **Cost.** A catalog field at feature level 4. Below it, and in a temporary table, a rename is not followed: the table keeps its labels, and mixing them with the new ones fails. A relabeled file is slower to scan. A migration fails a transaction that is writing the table with `40001`.
- **Test.** `SavedTableTest.savedTablesFollowAnAddedLabel`, `savedTableFollowsRenames`.
- **Views of 0.5.0.** That release records no enum for a view of a writable table unless its text has the type's name, so such a view with a constant fails with `55000` on 0.5.0 alone too. That was the failure seen in a
  cluster of both releases. `CREATE OR REPLACE VIEW` on an upgraded node repairs it.
- **A finished shard** keeps a renamed value's old label, as its database had it, so the column never follows and a join fails with `42883`. Following with the running shards would silently drop the finished shard's matches.
  Renaming its stored labels needs a map in every scan, filter and cache of a mirrored table, and was not built.
