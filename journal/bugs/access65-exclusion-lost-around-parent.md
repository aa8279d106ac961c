# ACCESS65, ACCESS66, ACCESS67: an excluded column was mirrored again around a parent

- **Found by** an independent test of the fix for [ACCESS51](access51-parent-mirrors-excluded-column.md).
- **Symptoms.** A column was dropped from a mirrored table, and its values returned:
  - ACCESS65: the table was attached to a parent, which failed as intended, and was detached again. Its new mirrored table had the column.
  - ACCESS66: the column was renamed in the same reading as `ATTACH PARTITION`, and the parent did not fail.
  - ACCESS67: an inheritance parent added a column of that name, which PostgreSQL merges with the child's.
- **Causes.** `ATTACH` removes the member's mirrored table, so only the parent's problem recalled the exclusion, and no successor read that. The parent compared only the excluded names, and only those of new members.
- **Fix.** `MemberExclusions.listInheritedNames` is the one rule for new tables and for existing parents: the excluded names, those for which the predecessor has failed, and beside any of them each name that it does not mirror.
  A parent's new column is compared with the columns that its children had and left out.
- **Rejected.** Applying the wide rule to a parent's new columns: every `ADD COLUMN` reaches the child too, and would fail the parent.
- **Cost.** Any partition that leaves a failed parent omits the column, until `ADD COLUMN` on the mirror.
- **Second fix.** [ACCESS70](access70-failed-parent-outside-publication.md) covers a time outside the publication.
- **Tests.** Three in `ShardDifferenceTest`, and the cases `detached_again`, `renamed_with_attach` and `merged_column` of `postgres/excluded_column_is_mirrored_again.py`.
