# H280, H331: a superseded generated value had the connector's time zone

**Found** by reading the code for [H195](h195-generated-value-search-path.md). An independent test showed that a list of operations, the first fix,
missed interval arithmetic: `tools/repro/postgres/generated_interval_ignores_dst.py`.

**Cause.** A test such as `extract(hour FROM t) BETWEEN 9 AND 17` can give one result in all three time zones that `EvaluationChecker` tries.

**Fix.** A function is not evaluated if it names a timestamptz, or uses such an argument without an explicit time zone. Trying every offset would evaluate each batch about 40 times.

**Test.** `DdlPositionTest.deletedRowHasNoGeneratedValueThatItsWriterDidNotStore`. **Cost.** A hot row with such a function refuses most snapshots.
