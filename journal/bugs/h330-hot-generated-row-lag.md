# H330: a hot row with a generated column made its source fall behind

**Found by** an independent test of the fix of [H195](h195-generated-value-search-path.md): `tools/repro/postgres/hot_generated_row_delays_source.py`.

**Cause.** Each refusal of snapshots edited the catalog, which discarded the evaluated backlog, so the work was quadratic. Also, the `%` of a literal
counted as an operator of `pg_trgm`, and the functions were analyzed for each batch.

**Fix.** `StreamedRelation` keeps its targets while their definitions are equal. `EvaluationChecker` skips literals, and caches its result by a checksum.

**Test.** `DdlPositionTest.refusalKeepsTheGeneratedValuesOfTheBacklog`, where 60 updates took 1,320 lookups without the fix. **Cost.** None.
