# Counters revealed rows that a policy or a view hides

`EXPLAIN ANALYZE SELECT FROM t WHERE id = 1` returned no row, but printed `Rows scanned: 1` if a hidden row had that key. `system.query_history` had the same
count. A view that filters rows leaked in the same way, and a writable table's estimates were shown to every reader. `system.tables`,
`system.indexes` and `pg_class` had exact totals. `system.queries` has no counter.

| Option | Assessment |
| --- | --- |
| Count only rows that pass the policy | Pruned row groups, index lookups, bytes read and spills would each still leak, as would every counter that is added later. |
| Hide the counters below the policy's barrier | Plain comparisons and joins are pushed through it, and the physical plan no longer has it. |
| **Hide all counters of such a query** | Only the result's row count and the total time remain. A superuser still sees the history's count. |

The totals are null while a table's policies apply to the role in the newest catalog, so an old transaction does not keep them. Time remains a side channel,
as in PostgreSQL.

**Test.** `RowPolicyTest.countersDoNotRevealHiddenRows`.
