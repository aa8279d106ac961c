# H81: a repeated subquery was null in a grouping set, and a volatile one ran too seldom

**Found by** `EvaluationGenerator`. Only the `42803` has a script, `tools/repro/sql/subquery_errors_remain.py`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A key with a subquery that two grouping sets spelled differently was null in one of them. As a part of an output or of `HAVING`, it failed with `42803`. | Each binding makes a new column, and only whole outputs were compared, by their syntax. | `ResultDefinitions` compares the bound plans, with their own ids renumbered. |
| Beside `generate_series` in a select list, a correlated subquery with `random()` had one value for all generated rows. | Subqueries were joined first. | A volatile one is joined last. |

**Wrong guess.** Definitions first stayed for the whole statement. `count(*)` of two subqueries in `FROM` would then have been one key.

**Test.** `QueryStructureTest`. **Cost.** None at run time.
