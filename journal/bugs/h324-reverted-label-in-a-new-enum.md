# H324: a replaced enum got a label that had been reverted

**Found by** an independent test of the fix of [H194](h194-reverted-enum-rename.md), which caused it: `tools/repro/postgres/recreated_enum_uses_reverted_label.py`.

**How it showed.** After a reverted rename and a replacement of the type, a view of `premium` returned the rows of `pro`.

**Cause.** An unknown definition took the last recorded label that it had, and a reversal recorded nothing new.

**Fix.** The definition that a source reaches moves to the end, and only that entry's label counts. Older labels can belong to other values.

**Test.** `LabelLineageTest.newDefinitionDoesNotGetARevertedLabel`. **Cost.** Once a constant was renamed, each added value records a definition too.
