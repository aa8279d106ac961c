# C19: valid queries failed with a code other than `0A000`

Found by an independent test of SQL. Scripts: `tools/repro/sql/repeated_subquery_not_matched.py` and
`tools/repro/sql/valid_queries_fail.py`.

| Case | Fix |
| --- | --- |
| A key repeats an output that has a subquery or a window call | The syntax trees are compared. Sharing the bound subquery instead would break `GROUP BY k, f(subquery)` with the subquery as an output. |
| A `RANGE` bound beyond `bigint` | The key is compared as `numeric`. Saturating would put the largest value in a frame that starts after it. |
| A window over an aggregate of sorted rows | The implicit order is removed. |
| An outer query's aggregate in `WHERE`, and `normalize` | `0A000` |

**Left.** A grouped subquery that is only a part of an output or of `HAVING` still fails with `42803`.

**Test.** The section "Keys that repeat a subquery or a window call" of `queries.sql`. **Cost.** A `RANGE` offset on a `bigint` key uses `numeric` arithmetic.
