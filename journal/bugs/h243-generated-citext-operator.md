# H243: a superseded generated value compared `citext` as text

**Found by** an independent test of the connector: `tools/repro/postgres/generated_citext_loses_operator.py`.

**Cause.** SQL cannot qualify the operator of `CASE x WHEN`, `NULLIF` or `IS DISTINCT FROM`, nor each one of a row comparison. The deparsed expression
therefore resolved to the operator of text under the connector's search path.

**Fix.** Such an expression is not evaluated, as in [H195](h195-generated-value-search-path.md).

**Test.** `DdlPositionTest.deletedRowHasNoValueOfAnotherSearchPath`. **Cost.** The snapshots before a superseded row of such a table are refused.

**Second fix.** A hot row then refused every query: `--case continuous_updates` got no answer in two runs. `ImplicitOperators` now rewrites `CASE x WHEN`, `NULLIF` and `IS DISTINCT FROM` as comparisons with
`OPERATOR(schema.=)` and the exact operand type, which it takes from the stored expression. It requires that all of them use one operator, and that it has rewritten as many as that expression has.
`DdlPositionTest.implicitOperatorOfAnExtensionRefusesNoSnapshot` compares each snapshot with the source.

**Rejected.** Adding the operator's schema to the search path gave the stored value on PostgreSQL 18. But the expression's other names would resolve there too, so the schema's owner could run code as the mirror's role.

**Open.** A function's body that depends on the search path or the time zone has no fix (`--case function_body`). Two writers with different search paths inserted `Delivered`, and `is_final(status)` stored true for one and false for the other.
The stream has neither the value nor the path. A row comparison, and such comparisons of several types in one expression, are not rewritten. `publish_generated_columns = stored` avoids all of these.
