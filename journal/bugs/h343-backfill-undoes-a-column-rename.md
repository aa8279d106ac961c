# H343: a backfill on the source undid an operator's rename

**Found by** an independent test of the operator's procedures, as a lead. `tools/repro/operator/backfill_undoes_column_rename.py` shows it.

**Symptom.** The operator had renamed `price` to `net`, and `gross` to `price`. After a backfill of the source's `price`, the mirror's `price` had the net values.

**Cause.** Only the mirrored column had the operator's name, and a backfill drops or hides that column.

**Fix.** `TableOrigin.columnAliases` keeps the name until the sources' name has a visible column again.

**Test.** `MirrorNamesTest.backfillKeepsTheOperatorsColumnNames`.

**Cost.** One catalog field at feature level 2. An unrelated column that later takes the sources' name gets the operator's name too.
