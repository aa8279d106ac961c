# H194: a reverted enum rename made a view select other rows

**Found by** an independent test of the fix of [H113](h113-view-enum-constant.md): `tools/repro/postgres/reverted_enum_rename_changes_view.py`.

**How it showed.** A migration gave the label `pro` to another value, and was reverted. A view with `plan = 'pro'` then returned that other value's rows,
if two tables had the enum. So it did after a second rename on a source that had replaced the first.

**Cause.** A view recorded renames by source and OID, and took a constant without a record for one that still had its original label. The second table repeated
the reversal after the first had removed the record, and a new source had none. A connector that repeated a reading after a restart also moved the constants of a newer view.

**Fix.** A view records its constant's label for each *definition* of the enum, which is the type's name and its labels in order. Values keep their order, so a rename
always gives another definition, on whichever source. Each enum is followed once per reading, from the definition in the catalog. If two sources reach one definition with different
values for the constant, the view fails with its remedy. A shard that has renamed the type too now counts when the shards are compared.

**Rejected.** Keeping the records of reverted renames fixes only the first case. Storing each source's OIDs in the catalog grows with shards times labels.

**Limit.** A new source whose definition the view has never seen gets the constant's latest label if it has that. Nothing links its values to another server's. [J3](j3-view-guesses-enum-values.md) makes such a view fail.

**Test.** `LabelLineageTest`, with random migrations of two modelled shards, lost readings and replaced sources.

**Cost.** A list of the labels per rename and constant, in the unreleased catalog field.
