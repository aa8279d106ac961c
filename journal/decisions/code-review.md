# Code review

A model that wrote none of the code reviewed it against the design and the style guide, in about half an hour. It read
type changes, snapshot choice, fragment failover, query memory, checkpoints, the catalog and the object stores. It did
not read the replicated log, the planner, the join and sort operators or the PostgreSQL connector. Experiments ran on
three nodes with `--memory 1500m` that shared four cores.

## Defects found

| Problem | Evidence | Fix |
| --- | --- | --- |
| A query could stop a node | 12 concurrent `SELECT max(length(id \|\| repeat('x', 1000000)))`: the log thread got an `OutOfMemoryError`, and the node halted. The limit of 256 MiB per batch applied to each thread. | See below |
| A numeric that was widened twice depended on when its rows were flushed | `bigint`, then `numeric(25,2)`, then `numeric` gave `-5`. A column that was flushed between the steps kept its two decimals, as in PostgreSQL. | The column records its former scale, and defaults are converted at each step |
| A source behind the restored horizons gave `40001` | After a restart, the gateway's horizon is behind those of the replicas | A final refusal names the source that holds the snapshot back, with `55000` |
| A simple query that raced with `ALTER TABLE` gave `0A000` | Reported by the fault test. The query is described and executed with separate reads of the catalog. | It is prepared again |
| A query that raced with `DROP SOURCE` waited 10 s and failed | Reported by the fault test | It restarts without the source |
| Another node's shutdown closed a client's connection | Reported by the fault test. Its `57P01` reached the session. | The gateway reports it as `40001` |
| A node with `--memory 768m` ran out of heap during a catch-up | Reported by the fault test, whose histograms showed no leak: 88 to 110 MB alive in a heap of about 150 MB. The first suspect, cached dictionaries, was wrong. | The heap has at least 256 MiB, and the history array pool and concurrent index sorts scale with it |

### Memory of long values

1. Reserving each column above 4 MiB against the node's query memory kept the nodes up, but it refused reasonable
   queries: all 12 concurrent `max(length(repeat(id::text, 1000)))` failed with `53200`.
2. Expressions therefore retry an oversized batch in slices first. That query and the one in the table then succeeded 12
   times of 12, on fewer rows. Only results and single values that are really large need the reservation.

The cost: 12 concurrent scans of 10 MiB rows all succeeded without reservations, and 7 or 8 of 12 with them; the rest got
`53200`. Their buffers can exceed that node's heap, so the earlier success depended on timing.

A wrong guess: that a scan's block of 2,048 wide rows needed slicing too. Storage already ends a block at about 16 MiB.

## Checked without a finding

18 sequences of two type changes ran on key and other columns, with old rows, old defaults and partial updates, and were
compared with PostgreSQL 18. Each change of a key's stored form was refused. Batches in flight during a change were not
tested.

## Removed

Seven unused methods, four unused SQLSTATE constants, the memory pool's peak counter, and the dependency of `cluster` on
`sql`. LZ4 and Zstandard moved from `core` to the modules that use them.

## The planner, joins, sorts and windows

A second model, which wrote none of them, read the optimizer, the distributor, the physical planner and the join, sort,
window and hash aggregation operators. It read about half of the binder and little of the parser.

| Problem | Evidence | Fix |
| --- | --- | --- |
| `lag`, `lead`, `ntile`, `first_value` and `ROWS` frames without `ORDER BY` ignored the order of a sorted subquery | Read: only `row_number` inherited it, and the pruner then removed the sort | Every call that shows the order inherits it |
| Conjuncts ran as written, so `y / (x - y) > 0 AND x <> y` failed here and not in PostgreSQL | Read, while looking for the cause of the sql-logic-test difference | `ConjunctOrder` |
| The join order's cost model charged `IS NOT DISTINCT FROM` as a nested loop, although it is a hash key | Three definitions of an equality disagreed | `ComparisonOperator.isEquality`, and `isStrict` for five copies of another test |
| `RuntimeFilter` repeated `ValueFilter`, and `ColumnFilter` delegated each method. `TopNThreshold.filterValues` was never called. | A line-based detector found the accessors | One interface, whose bounds are one record |
| The rewrites of `DISTINCT` aggregates and of percentiles each built the two-level plan | The same detector | `AggregateDecomposition.buildPlan` |
| `HashJoin` also held the block join and the output of unmatched right rows; `FrameAggregator` also held the segment tree | Read | `BlockJoin`, `TableProbe` and `SegmentTree` |

A count of identifiers found no other unused method or field in `sql` and `execution`. Three findings remain:

- The choice of a broadcast trusts the estimate. An input that is far larger fails at the 256 MiB limit instead of being
  joined on the gateway.
- The join order does not know which joins are co-located.
- A false shard key is still not detected. The documentation of `CREATE TABLE` now says so, and has a query that checks one.

## Left alone

- The catalog, the connector's mapping state and storage's envelope each frame JSON with a checksum. They are three
  stored formats with different layouts, so merging them needs a format version.
- The other duplicates that a line-based detector found were almost all constructors and accessors. Thread factories,
  `/proc` reads and directory deletion are short library calls.
- A corrupt object that prevents a restore stops the whole source. Marking one table as missing data would be a decision
  of one replica, which a bad cached copy could trigger, and replay must be equal on all of them.
- Intermediate results below 4 MiB each are not reserved, so one call with a hundred long computed arguments can still
  exhaust a small heap.
- The budgets of the heap's users are separate fractions, and nothing checks their sum. On a node of 1 GiB or less they
  can exceed the heap if all are full at once.
- Idle CPU grows with sources times tables: maintenance and load reports visit empty tables. With 200 sources and 200
  tables it was reported as half a core per node.
