# H243: a superseded generated value compared `citext` as text

**Found by** an independent test of the connector: `tools/repro/postgres/generated_citext_loses_operator.py`.

**Cause.** SQL cannot qualify the operator of `CASE x WHEN`, `NULLIF` or `IS DISTINCT FROM`, nor each one of a row comparison. The deparsed expression
therefore resolved to the operator of text under the connector's search path.

**Fix.** Such an expression is not evaluated, as in [H195](h195-generated-value-search-path.md).

**Test.** `DdlPositionTest.deletedRowHasNoValueOfAnotherSearchPath`. **Cost.** The snapshots before a superseded row of such a table are refused.

**Open: a hot row refuses every query.** The first four cases of the script pass if their writer pauses once: two of them got 10 and 24 answers in 10 s. `--case continuous_updates` got none in two runs.
Both parts were tried by hand on PostgreSQL 18.

- A function's body has no fix. Two writers with different search paths inserted `Delivered`, and `is_final(status)` stored true for one and false for the other. The stream has neither the value nor the path.
- `NULLIF` gave the stored value once the search path had the operator's schema, and the wrong one without. That was not built: the expression's other names would then resolve
  in that schema too, so its owner could run code as the mirror's role.

`publish_generated_columns = stored` avoids both.
