# ACCESS50: a staged source turned off a view's filter

- **Found by** an independent test of access control.
- **Symptom.** A role selected a shard and its staged replacement in `snapshot_sources`. Every count doubled, so a view with `HAVING count(*) > 1` showed a group of one. The staged rows also satisfied a join for the shard's hidden rows.
- **Cause.** The fix of ACCESS9 considered only selections that remove rows.
- **Fix.** A view of a sharded table needs `SELECT` on its tables if a staged source is selected beside another source. A staged source alone follows the earlier rule.
- **Rejected.** Allowing views that seem to combine no rows. The analysis of omitted sources has missed cases three times.
- **Cost.** Such a selection fails with `0A000` for a role that can read only the view.
- **Test.** `FormerObjectRightsTest.stagedSourceIsNotMixedWithAnotherInAView`, and `definitions/staged_source_disables_view_filter.py`.
