# H243: a superseded generated value compared `citext` as text

**Found by** an independent test of the connector: `tools/repro/postgres/generated_citext_loses_operator.py`.

**Cause.** SQL cannot qualify the operator of `CASE x WHEN`, `NULLIF` or `IS DISTINCT FROM`, nor each one of a row comparison. The deparsed expression
therefore resolved to the operator of text under the connector's search path.

**Fix.** Such an expression is not evaluated, as in [H195](h195-generated-value-search-path.md).

**Test.** `DdlPositionTest.deletedRowHasNoValueOfAnotherSearchPath`. **Cost.** The snapshots before a superseded row of such a table are refused.
