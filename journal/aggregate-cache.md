# Aggregate cache

## Problem

Forty dashboards a second over 100 billion rows would take thousands of cores even at a billion rows/s per core. Row
groups are immutable and a deletion chain says which rows died, so a refresh can cost in proportion to the changes.

## Choice

One partial aggregate per query and row group, corrected in place.

- **Per row group, not per source.** A total per source would be cheaper to merge, but a rewrite drops dead rows, and their
  values are then no longer there to subtract.
- **In place.** Immutable partials would turn the whole cache into garbage every second. A query that cannot lock a partial
  within 2 ms scans instead, because the holder may be suspended.
- **Exact or not at all.** A floating-point sum, a numeric sum of mixed scales, and the removal of a group's maximum cannot be
  undone exactly, so the row group is scanned again. `AggregateCacheTest` compares with scans while rows change, row groups
  are rewritten, and the snapshot and the time bounds move in both directions.
- **`now()`** is a literal by the time a node sees it. The first timestamp range is left out of the key, and a run adds and
  removes the rows between the old and the new bounds. Those are a few rows in each of many blocks, so the rows of the next
  two minutes are indexed once. That index made no measurable difference at 25 M rows; it is there because the blocks to
  search otherwise grow with the table.
- **From the second run.** Analysts' literals never repeat and must not evict dashboards.

## Measurements

Milliseconds of CPU per refresh over 25 M rows, on one core of a shared AMD EPYC virtual machine, from a throwaway program.
Between refreshes, 4% of a quarter of the row groups and 0.3% of the others are deleted, about the benchmark's rate.

| Query | Scan | Cached |
| --- | --- | --- |
| Filter and count | 3.3 | 5.1 |
| Stuck parcels, time range read first | 11.4 | 13.1 |
| Stuck parcels, dictionary column read first (another run) | 13.1 | 9.5 |
| Filter, 24 groups, sum | 21.6 | 9.1 |
| Filter, 120 groups, sum and max | 32.9 | 28.7 |
| Two sums, no filter | 39.4 | 10.1 |

The guess was a gain of ten times or more. It is about two at this size, and the cheapest scan beats the cache. A deleted
row is a cache and TLB miss of 15 to 30 ns, and a scanned row costs 0.1 to 1.5 ns. With 120 groups, most row groups lose
some group's maximum in every refresh. The cached cost does not grow with the rows that do not change, so the gain grows
with the table.

## Not built

- A log of each row group's deleted values, shared by all dashboards, would read each deleted row once instead of once per
  query. Scattered reads are a third of the query CPU under the benchmark, which bounds the gain. Filled in pieces
  small enough to be current, it would read every queried column of every deleted row, at an estimated 700 ns per row against
  560 ns for today's twenty queries, which read their other columns only for the rows that pass.
- Keeping each group's two highest values would make the rescans for `max` much rarer.
