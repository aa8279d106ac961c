# ACCESS70, ACCESS71: an excluded column returned after its failed parent's rows had left the publication

- **Found by** a reading of the fix for [ACCESS65](access65-exclusion-lost-around-parent.md), and an independent test of it.
- **Symptoms.** A parent had failed for a column that its new partition excluded, and that column's values returned:
  - ACCESS70: the partition was detached outside the publication, and published later.
  - ACCESS71: the parent left the publication and returned, and then no longer failed.
- **Cause.** Only the problem of the parent's binding recalled the column. A removed relation did not record it, and leaving the publication replaces that problem.
- **Fix.** `RemovedTable.failedColumnNames` keeps those columns. A table that returns omits them, and a parent that mirrors them fails again.
- **Rejected.** Freezing the relation's restrictions would miss a later `REVOKE`.
- **Cost.** A partition that left a failed parent fails it again on its return, even after `RELOAD TABLE` has accepted the column for the others.
- **Tests.** Two in `ShardDifferenceTest`, and the cases `unpublished_member` and `unpublished_parent` of `postgres/excluded_column_is_mirrored_again.py`.
