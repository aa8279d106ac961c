# H113: a view's enum constant followed the label

**Found by** an independent test of the clients: `tools/repro/postgres/view_enum_constant_follows_label.py`.

**How it showed.** After `RENAME VALUE 'pro' TO 'legacy'`, a view with `plan = 'pro'` failed with `22P02`. Once the source added another `pro`, it returned other rows.

**Cause.** The constant was parsed again at each use, by the current labels.

**Fix.** `LabelLineage` records each source's renamed values by OID in the views that can name them. `LabelResolver` gives the label on which all sources agree,
and the view's text is bound with it. While they differ, the view fails with `55000`. So does one with a renamed label inside an array's text.

**Wrong guess.** The first version rewrote the bound plan, as for dates. An enum constant is parsed, and fails, before there is a plan.

**Test.** `ShardedViewTest.enumConstantFollowsItsRenamedValue`.

**Cost.** A catalog field at feature level 2.
