# H440: a view failed after two enums exchanged their names

**Found by** an independent review, in 2 of 24 random sequences of renames. `tools/repro/postgres/replaced_enum_changes_view.py --case former_definition_of_another_type` shows it.

**Cause.** A view records its labels by an enum's name and labels. When the second enum reached a definition that the first once had, the old entry looked like a disagreement between shards, and the view failed with `55000`.

**Fix.** An enum that takes a name removes the entries under it that no source's definition needs. Both sequences pass.

**Rejected.** Overwriting every entry that no source has would also hide a real disagreement of a shard that is behind.

**Test.** `LabelLineageTest.enumCanReachAFormerDefinitionOfAnother`. **Cost.** None.
