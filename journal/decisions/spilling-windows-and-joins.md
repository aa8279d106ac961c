# Spilling one window partition or join key

## Problem

Partitioning on disk cannot divide one key. `row_number() OVER (ORDER BY ...)` of a large table, an outer join with a
frequent key, and any large `NOT IN` therefore failed with `53200`.

## Windows

1. **A streaming version of each common function.** Not built. Ranks, running sums, whole-partition aggregates and sliding
   frames would each need a second implementation, and one unlisted call in a query would still fail.
2. **Pages behind the existing code.** Chosen. The functions read rows, peer groups and partitions through an interface.
   In memory it has one page. On disk it has pages of at most 2,048 rows and about 256 KiB, of which 8 are cached. A wide
   frame merges the segment trees of its two boundary pages and a tree of whole pages.

Every function, frame unit and exclusion then spills, and one test compares the two forms. The binary search for a `RANGE`
boundary would have read a dozen pages per row, so it gallops from the previous boundary. The speed on disk was not
measured. An offset that varies by row, as in `lag(x, y)`, can miss the cache on every row.

## Joins

The block join already existed for inner and right joins. The other types need to know whether a left row matched in any
block, which now takes two bits per left row, and their left rows are output after the last block.

Blocks alone would make `NOT IN` quadratic, with one pass over the left input per block. It could not be partitioned,
because its result depends on whether the subquery is empty and whether it has a null. Adding any right row to any
partition never changes a semi-join's result, so each partition gets one row and one null row, if there is one. A `NOT IN`
of several columns still uses blocks.

## Not done

The result of one group's `array_agg` or `string_agg` is one value, which must fit in memory anyway.
