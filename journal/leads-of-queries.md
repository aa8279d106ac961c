# Wrong answers and leaks in queries, after 0.6.0

## Fixed

| Bug | Cause and fix | Test |
| --- | --- | --- |
| A filter on the form of equal keys changed a window, `DISTINCT ON`, `GROUP BY` or `UNION`. | `PredicatePushdown` and `SubqueryRestriction` moved any condition on a key. `EqualValues` lets only comparisons pass, unless the type has one form per value. The other rewrites already checked the type, or only choose a group's representative. `PredicateInference` no longer copies a range to another collation. | `EqualValuesTest` |
| Binary `COPY` sent an opaque column's text. | It is refused. Refusing always broke ADBC, which describes a query as `text` and then copies it, so that sequence is allowed. At first any earlier description sufficed, and asyncpg describes every query; now only that of the copied text does, until the next statement. | `SourceTypesTest` |
| `max_staleness` ignored materialized views. | The commit of a refresh stores its oldest snapshot. | `MaterializedViewFreshnessTest` |
| `livemirror.max_staleness` and misspelled hints set no limit. | Both are errors. An alias was rejected, because the planner's checks of `set_config` compare names. | `SettingsTest` |
| `VACUUM FULL` left an upload on MinIO. | It lists the whole bucket's uploads, and fails if it may not. Only a proxy and a mock were tested. MinIO is said to answer that listing from a cache, so its restart may hide an upload; a marker object per upload would not depend on that. | `S3BucketTest` |
| QUERY56 | A correlated subquery with a side effect is never decorrelated, and `SideEffectLimits` refuses what would still precede a `LIMIT`. | `SetConfigTest` |

PostgreSQL 18 itself moves a filter such as `n::text LIKE '%.0'` below a window or `DISTINCT ON` on `numeric`, `interval` and `float8` keys. The oracle is therefore its answer with a materialized subquery.

Of 235 generated statements with side effects, 27 are now refused, and 4 differ from PostgreSQL 18 in their effects alone. In those its own plan decides: two inputs beside an empty one,
the condition of a join that it removes, and the rows that `IN` reads.

## Verdicts on [the leads](leads-after-0.5.0.md) and [suspicions](suspected-in-0.5.0.md)

| Lead | Verdict |
| --- | --- |
| `SET livemirror.max_staleness`, and a misspelled hint | Reproduced and fixed |
| A recursive `WITH` below a `LIMIT` runs further side effects. | Reproduced if a step has several rows, and now refused. A chain of single rows equals PostgreSQL. |
| The condition of an unneeded `LEFT JOIN` runs side effects. | Reproduced, and unchanged: PostgreSQL skips them only if it can prove the join unique. The manual says so. |
| The date `010203` is read as 2001-02-03. | Refuted as a bug: PostgreSQL reads the same. |
| A view reads a renamed table until its successor is published. | Not a wrong answer: PostgreSQL's view follows the rename too. Not run. |
| Put-backs that deviate from the procedure | Not reproduced in one run of `operator/put_back_survives_deviations.py`, which starts an empty node first, or kills all nodes after the first catalog write. The copy's rows and a later `REVOKE` survived. An earlier run timed out in `admin recover` while its checkout was being rebuilt. |
| `source load` and defaults during an upgrade from before 0.5.0 | Cannot occur: a cluster now runs at feature level 4 or above. |
| A date after the year 294276, an unreferenced `WITH` query's privileges, missing catalog views, `SUBSCRIBE` or pipelining over HTTP, a backup's directory sync, views after `FINISH FORCE` or a put-back | Each is an error or a wait as reported, and no loss, wrong answer or leak. Not run. |
