# C11: a correlated subquery with `random()` ran once per key

Found by an independent test of SQL. Script: `tools/repro/sql/correlated_random_evaluated_once.py`.

**Cause.** `CorrelationExtractor` tested only filters for volatile calls.

**Fix.** It refuses a volatile call in any operator that depends on the outer row, and so does the merge of an inequality.

**Wrong guess.** The first version also refused one in an uncorrelated input. An independent test of the fix showed that `EXISTS` over a random
sample then drew it again for each row (`tools/repro/sql/random_sample_repeated_per_row.py`). Such an input runs once.

**Test.** The section "A volatile call in a correlated subquery" of `queries.sql`. **Cost.** Such a subquery runs once per outer row.
