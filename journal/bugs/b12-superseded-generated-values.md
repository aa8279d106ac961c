# B12: a short-lived row version had another generated value

An independent test of the first fix (b12-generated-columns.md) left this case open. It has no script. A row was inserted under another `TimeZone` and
deleted before the mirror read it, and the snapshots in between showed the connector's evaluation.

**Cause.** Reproducing the batch's current rows was taken as evidence for its superseded ones, also if there was no current row.

**Fix.** `EvaluationChecker` repeats the evaluation under two other sets of settings, with time zones over a day apart, and compares the binary
values. It also requires that the functions are older than the change, and that their text names no other state of a session, such as `current_setting`
or a table. Otherwise the earlier snapshots are refused. Each column is now exact by its own inputs, so a hot counter beside an unchanged timestamp refuses nothing.

Trusting only functions that PostgreSQL inlines would be a proof, but makes a hot row with any PL/pgSQL function unreadable.

Compiled code has no text to check, so its symbol must be one that the server declares immutable or stable, or that an extension declares immutable. A user's own declaration does not count, nor does `ALTER FUNCTION`.

**Test.** `DdlPositionTest.deletedRowHasNoGeneratedValueThatItsWriterDidNotStore`, `deletedRowHasNoValueOfFalselyImmutableCompiledCode` and `immutableCompiledCodeRefusesNoSnapshot`.

**Cost.** A batch with a superseded row is evaluated four times instead of once. A table whose rows are always superseded, and whose function does depend on the session, stays refused.
