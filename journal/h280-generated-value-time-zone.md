# H280: a superseded generated value had the connector's time zone

**Found** by reading the code for [H195](h195-generated-value-search-path.md). It has no script.

**Cause.** A test such as `extract(hour FROM t) BETWEEN 9 AND 17` can give one result in all three time zones that `EvaluationChecker` tries.

**Fix.** A function that takes a field of a timestamptz and names no time zone is not evaluated. One that names a time zone for only some of its values
still passes on the evidence of the variants. Trying every offset would evaluate each batch about 40 times.

**Test.** `DdlPositionTest.deletedRowHasNoGeneratedValueThatItsWriterDidNotStore`. **Cost.** A hot row with such a function refuses most snapshots.
