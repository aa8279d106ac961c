# J3: a view guessed what its enum constants meant

**Found by** rereading the limits of [H338](h338-replaced-enum-changes-a-view.md), [H194](h194-reverted-enum-rename.md) and
[H246](h246-view-names-a-renamed-enum.md): `tools/repro/postgres/documented_cases_answer_wrongly.py --case renamed_and_converted_enum`.

**How it showed.** One transaction gave the label `premium` to another value and converted the column. A view of `premium` then returned that
value's rows. So it did with a new or staged source that had run the rename, and a cast followed type names that a staged source had exchanged.

**Cause.** A view recorded only the renames that a connector had seen, and took their absence as proof that a label had kept its value.

**Fix.** A view lists hashes of the enum definitions in which its meaning is recorded (`KnownEnums`). It starts with those at its creation. A connector adds a
definition that shares OIDs with a listed one. It adds a conversion's new type only if `pg_enum` still has all the old type's labels, or if the backfilled column
equals the old one in every mirrored row; otherwise it removes both types. A constant or a cast fails with `55000` while an active source has an unlisted definition.
A query of a staged source fails if that source's labels can differ.

**Rejected.**

- Failing only if the new type's labels differ: an exchange of two labels, followed by a conversion to the original labels, passes that check.
- Failing after every conversion: the documented backfill would need a new step.
- Marking a view when a new source differs: each other path, such as a table swap or a dump, would need its own mark, and the view would not recover when the other shards migrate.

**Wrong guess.** The first version failed no constant, because the plan cache's lookup did not forward the check. `PlanDependencies` now also repeats it for a cached plan.

**Test.** `ViewEnumTest`. Its 9 cases of constants that must fail returned rows without the check.

**Cost.** A catalog field at feature level 3; below it nothing is checked. A transaction that converts a column and drops its old enum leaves no evidence, so a view with
a constant or a cast of that enum must be replaced, as on PostgreSQL itself.
