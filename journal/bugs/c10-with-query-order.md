# C10: the `ORDER BY` of a `WITH` query was dropped

Found by an independent test of SQL. Script: `tools/repro/sql/cte_order_by_dropped.py`.

**Cause.** The binder asks a `FROM` clause for its order before `WITH` queries are inlined, and a scan of one had none.

**Fix.** A `WITH` query also outputs its sort keys, and each reference is a sort over its scan, which the pruner removes if nothing
needs it. That covers materialized and chained queries. A window without keys and `DISTINCT ON` also keep a sorted input's order now.
A join or `UNION ALL` of sorted inputs does not, since PostgreSQL's order there depends on its plan.

**Test.** The section "The order of a WITH query" of `queries.sql`, in `QueryStructureTest`. **Cost.** A sort where the order is visible.
