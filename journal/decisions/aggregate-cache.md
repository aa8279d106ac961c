# Aggregate cache

Partials now cover ranges of row ids; `cache-of-small-sources.md` has the later measurements. This entry is the first design.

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

## Scattered reads

At 3.5 M changes/s a dashboard cost about 30 ms of CPU per node, two thirds of it for the values of deleted rows. Four ways to read
them were chosen at random for each row group in one run, so one profile compares them (samples of 2 ms):

| Method | Samples |
| --- | --- |
| Dense deletions as a bitmap through the vector filters (0ddd0d4) | 1,021 |
| Sort through a bitmap, then gather | 1,006, of which 152 sort |
| The same, after a tight loop that touches each value | 928 |
| Counting sort by block and the touching loop; the bitmap from 64 rows per block | 935, of which 26 sort |

**Wrong guess: the misses do not overlap.** The touching loop took as long as the loads that it replaced, which points to page table
walks. Only the counting sort is kept. Huge pages for files need 2 MiB writes: in a C test they took a random read from 22-24 to
12-19 ns, but writing 1 GiB took 4.1 to 4.5 s instead of 0.4.

## Refreshing ahead

Since that work cannot be made cheap, it was moved. A node predicts a periodic query's next run, and corrects its partials 150 ms
earlier at low priority. Samples on one node in 10 s, over 200 M rows on a busy machine:

| | In the query | In refreshes |
| --- | --- | --- |
| Without | 6,030 | |
| With | 3,107 | 4,354 |

The query's share halves, and the total rises by a quarter. The guess was a sixth: sparse deletions share fewer pages, and each row
group costs about 12 µs however little has changed.

On an idle machine without AVX-512, switching refreshes off and on within one run at 3.5 M changes/s gave a dashboard p50 / p99 per
10 s of 15 / 31-34 ms without and 10-11 / 20-22 ms with them, among the answered queries.

`min` and `max` keep a group's four best values, so that deleting its maximum seldom causes a scan, and a repeated aggregate waits
briefly for the replica that has its partials. Neither was measured by itself.

## Not built

- A log of each row group's deleted values, shared by all dashboards, would read each deleted row once instead of once per
  query. Scattered reads are a third of the query CPU under the benchmark, which bounds the gain. Filled in pieces
  small enough to be current, it would read every queried column of every deleted row, at an estimated 700 ns per row against
  560 ns for today's twenty queries, which read their other columns only for the rows that pass.
- A total over the row groups that have not changed. In the benchmark every file loses rows every second, so it would be rebuilt in
  each run. It would help a large table whose old files never change.
