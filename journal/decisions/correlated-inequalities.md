# Correlated inequalities

## Problem

A subquery that compared with its outer row by `<` ran once per row: over 20 s for 30,000 rows.

## Options

| Option | Cost | Use |
| --- | --- | --- |
| A window over the union of both inputs | One sort, or two for the nearest row. It spills and runs on all nodes like any window. | One inequality |
| A join, grouped by a number of the outer row | All pairs with equal keys | Other conditions, and few outer rows with selective keys |
| Once per outer row | A scan each | Up to about 200 outer rows of a large table |
| A join operator with sorted chains | Would save a sort, but needs its own spilling | Not built |

The first cost model assumed that a key without statistics is unique. A text key of five values then chose the join, and
300,000 rows took over 60 s. Such a key is now assumed to have 100 values.

## Results

Self-joins of a range of TPC-H's `orders`, on 3 nodes of one 8-core machine at `1954510a`. Medians of 3 to 5 runs in ms. The
first column includes JIT compilation, and its last runs took 34, 19 and 20 ms.

| Rows | 30,000 | 300,000 | 3,000,000 |
| --- | --- | --- | --- |
| The latest earlier row of the same priority | 93 | 101 | 2,005 |
| The count of rows with a higher price | 28 | 73 | 503 |
| `NOT EXISTS` a higher price of the same priority | 20 | 15 | 56 |
