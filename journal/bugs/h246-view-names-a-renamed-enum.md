# H246: a view resolved an enum's name at each read

**Found by** an independent test of the clients: `tools/repro/postgres/view_names_renamed_enum_type.py`. Release 0.3.0 has it.

**How it showed.** After `ALTER TYPE priority RENAME`, a view with a cast to it failed with `42704`, or used the labels of the name's next type.

**Cause.** A view's binding did not cover types.

**Fix.** `TypeLineage` records the rename, and `SourceTypeResolver` follows it. Once no column has the renamed type, the name means its next type,
because the usual way to drop a value renames the old type and creates another.

**Rejected.** Following the type of a column takes `ALTER COLUMN ... TYPE` to an unrelated enum for a rename.

**Limit.** A rename on a staged source is not followed. [J3](j3-view-guesses-enum-values.md) makes such a view fail.

**Test.** `ShardedViewTest.typeNameFollowsItsRenamedEnumUntilThatIsReplaced`. **Cost.** A catalog field at feature level 2.
