# WRITE22: a copied enum value followed another value's rename

- **Found by** an independent test of the fix for [WRITE21](write21-shards-group-enum-changes.md): `tools/repro/postgres/copied_enum_label_follows_another_rename.py`.
- **Symptom.** One shard renamed `done` to `delivered` and added `done`. A row with the new value was copied, and became `delivered` when the last shard migrated. If the first shard used one transaction, a copy of the
  other shard's old value stayed `done` instead. A table that was created between the two renames never followed them.
- **Cause.** A writable table stores labels, and the mirrored column had one label for two values. The definitions do not show that: `ADD VALUE 'delivered' BEFORE 'done'` gives the same ones.
- **Fix.** The catalog records a rename until every running source has it (`ReusedLabels`). While its label is reused, a statement that reads the column and stores that enum fails with `55000`. Temporary tables and
  materialized views are exempt. A column with the shards' merged definition takes the rename at the last shard's, or before the label is reused.
- **Rejected.** Following at the reuse makes the copies of the other shard's rows wrong instead. Following at the first rename and withholding the reused label needs no catalog field, but misses a new table.
  Not following a table that was written meanwhile would refuse its joins for good.
- **Cost.** A catalog field at feature level 4. The refusal does not depend on the rows, so it also meets a statement that copies only other values.
- **Tests.** `SavedTableTest.labelWithTwoMeaningsIsNotStoredUntilTheLastShardHasRenamedIt` and `tableThatIsCreatedDuringARenameFollowsIt`.
- **Second fix.** An independent test found that this fix rewrote a copied value when a lagging shard gained a label that the leading one had reused earlier. A column now follows at a reuse only if no source
  had reused that label before: `SavedTableTest.copyKeepsAReusedLabelThatALaggingShardGainsLater`.
- **Third fix.** [WRITE25](write25-exchanged-enum-labels.md) replaced the recorded renames with identities of the values.
