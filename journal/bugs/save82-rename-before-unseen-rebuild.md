# SAVE82: a rename before an unseen rebuild gave a column's grant and view to another column

**Found by** an independent test of restores: `tools/repro/operator/resume_misses_rename_before_rebuild.py`. 0.5.0 has the bug too.

**Symptom.** While the mirror was down, or between a backup and `RESUME`, PostgreSQL renamed `code`, added a new `code`, and replaced the table by a copy.
The former column's view and grant then read the new column.

**Cause.** `UnprovenColumns` matched a replacement in the same database by name, as if the last reading had all DDL of the replaced table.

**Fix.** That no longer holds if the session's first reading lacks the replaced table, or if that table is still published and has a renamed column.
The columns that follow a new or missing one then fail, as in [J2](j2-new-source-is-matched-by-names.md), until `RELOAD TABLE` or a shard with the same names confirms them.
This spares the key, a table with the same names or only appended ones, and a table without a view, a policy, a column grant or an excluded column.

**Rejected**, by reading the code.

- J2's comparison as it is: it counts a column that a peer lacks, or that is not mirrored, as new, and so would fail a copy with equal columns.
- Comparing only in the session's first reconciliation: that can be a partial reading, which still has earlier definitions.
- Comparing every replacement: an online migration that inserts a column would fail, although the mirror has read the old table until the swap.

**Tests.** `UnprovenColumnsTest`, and the script.

**Cost.** A rebuild during an outage that inserts or drops a column before others needs `RELOAD TABLE`.

**Not detected.** An exchange of two names leaves the same names, which the [assumption](../../docs/guarantees.md#assumptions) on names covers.
A running mirror still matches by name if the rename, the rebuild and the drop of the old table all fall between two readings.
