# J4: a backfill's copy of an excluded column was readable

**Found by** testing a caveat of the manual: `tools/repro/postgres/documented_cases_answer_wrongly.py --case copy_of_excluded_column`.

**How it showed.** After `DROP COLUMN tax_id` on the mirror, the source added `new_tax_id` and filled it. Each role with a grant on the table could read it until the final rename.

**Cause.** An exclusion was a name, and nothing shows what a new column is a copy of ([H192](h192-rename-restores-excluded-name.md)).

**Fix.** While a table has an exclusion, `ColumnMatcher` mirrors no new column until `ADD COLUMN`. A table that inherits exclusions, as a detached partition or
the next table of a name does, gets only its predecessor's mirrored columns.

**Rejected.** Comparing values is impossible, because the mirror lacks the excluded ones, and a copy can be transformed. Adding each new column's name to the exclusions
would drop a mirrored column that is later renamed to it, as when a staged source has run that rename first.

**Test.** `ExcludedColumnTest`. **Cost.** Each new column of such a table needs `ADD COLUMN` on the mirror, which reloads the table.
