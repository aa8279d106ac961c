# ACCESS76: the backfill of a renamed excluded column was mirrored

**Found by** an independent test of random migrations before `RESUME`, and reduced to `tools/repro/operator/resume_mirrors_backfilled_excluded_column.py`.

**Symptom.** Between two readings, the excluded `tax_id` and the mirrored `code` exchanged their names, and a backfill replaced the new `code`.
Each role with a grant on the table then read the excluded values. A mirror that read each step kept them out.

**Cause.** An exclusion follows a column's number. That number was gone, and `ColumnMatcher` let the new column take over the mirrored one with its name.

**Fix.** If an excluded column disappears in the reading in which a new column takes the name of a renamed one, that name is excluded too.

**Tests.** `NameMatchingTest.backfillOfARenamedExcludedColumnStaysOut`, and the script.

**Cost.** If the drop was unrelated, the new column needs `ADD COLUMN` on the mirror, like [each new column](j4-copy-of-an-excluded-column.md) of such a table.

**Not detected.** If the mirrored column is dropped too, the reading equals that of its own backfill beside a drop of the excluded one.
Excluding the name then would end the views of a valid migration, so the new column counts as data.
That is a reading of the code: in one run of that sequence during an outage, the new column stayed excluded.
