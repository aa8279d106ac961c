# C11: a correlated subquery with `random()` ran once per key

Found by an independent test of SQL. Script: `tools/repro/sql/correlated_random_evaluated_once.py`.

**Cause.** `CorrelationExtractor` tested only filters for volatile calls.

**Fix.** It refuses a volatile call in any operator, also in an uncorrelated input, and so does the merge of an inequality.

**Test.** The section "A volatile call in a correlated subquery" of `queries.sql`. **Cost.** Such a subquery runs once per outer row.
