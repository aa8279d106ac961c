# A row policy is a hidden view, bound below a barrier

A policy must hold on every read path, and must not change its meaning when a source renames, swaps or backfills a column.

| Option | Assessment |
| --- | --- |
| Add a filter to the physical scans, as `RowMasks` does | No subqueries, and a reader's expression that fails could run first and reveal a row. |
| Store the condition's text | After `RENAME hub TO zone; ADD hub`, it would silently test another column. |
| **Store `SELECT FROM table WHERE condition` as a hidden view** | Views already follow DDL by ids or fail, and their barrier is tested. The aggregate cache, indexes, `COPY`, snapshots and subscriptions see an ordinary filter. This is the only one that was built. |

The policies are part of the `Relation` that the planner looks up, so a cached plan is validated against them. They come from the newest catalog, also in an old transaction.

## Ways around a policy that the design had to close

- `excluded_sources` could hide the rows that a `NOT EXISTS` in the condition looks for.
- A source's table swap gave the successor default privileges and no policy, and a rename moved protected rows under a name that had grants.
- Joining a group can remove rows, through a restrictive policy, so it now counts as a revocation.

Writes are refused instead of checked, because `UPDATE` would otherwise change every row that a `FOR SELECT` policy shows.
`RowPolicyTest` compares 31 changes of policies with PostgreSQL, and checks 14 states of rights against 22 read paths.
