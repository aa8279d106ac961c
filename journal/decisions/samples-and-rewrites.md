# Samples, rewrites and warm-up for unseen queries

## Problem

On TPC-DS, for which nothing was tuned, release 0.4.0 took 1.39 of DuckDB's time by geometric mean, and up to 12.5 times. `EXPLAIN ANALYZE` showed why: one year of a
200-year calendar was assumed to keep 0.5% of the facts instead of 19%, so query 7 estimated 11 rows for 7,747 and hashed its facts.

## Where statistics come from

| Option | Verdict |
| --- | --- |
| Sketches and samples in each data file | Not built. Every flush and rewrite would hash every value, old files would have none, and a gateway would merge those of a million files. A sketch cannot answer a `LIKE` or a join with a calendar. |
| One count query for each predicate | Not built. Every new literal would cost a round trip. |
| Gateways cache rows that `TABLESAMPLE` reads from the files | Chosen. Replay and the formats are untouched, and any expression can be evaluated. |

A small table is read whole, so that its surviving keys can be matched with the facts' sample. Planning a join with a new literal took 1.7 to 5.5 ms instead of 0.4 to 1.0 ms on a
loaded machine. Estimates about unfiltered columns are therefore kept with the sample; that was not timed again.

## Steps

Development figures in ms: 3 nodes of `4g` and DuckDB on the same 4 cores of a shared machine, 6 sources, the fastest of 4 to 6 runs. TPC-DS is at scale factor 1, and
the tables of `livemirror queries` at 3. The builds differ by all these changes, so a row names queries that mainly its own change affects. No change was timed alone.

| Change | Query | Before | After | DuckDB |
| --- | --- | --- | --- | --- |
| Samples, and costs for moved rows | TPC-DS 7 | 156 | 25 | 50 |
| Grouping before joins, with `CASE` on a dimension deferred | TPC-DS 2 | 98 | 23 | 32 |
| Also readers' predicates in a shared `WITH` query | TPC-DS 11 | 578 | 149 | 78 |
| A selective join in a `WITH` query runs once | TPC-DS 27 | 470 | 20 | 59 |
| Also set operations as one grouping | TPC-DS 14 | 1,028 | 110 | 128 |
| Each `ROLLUP` level from the last | TPC-DS 67 | 1,326 | 382 | 374 |
| `stddev` in 128 bits, with readers' predicates | TPC-DS 39 | 422 | 83 | 34 |
| A sum's overflow carries into upper bits | `avg` of large `bigint`s | 25 | 11 | 5 |
| One sum for a column plus constants | 16 such sums | 19 | 7 | 6 |
| A `FILTER` on a dimension runs once for each of its rows | Two `LIKE` filters | 75 | 40 | 102 |
| A cast of a timestamp to a date cannot fail, so needs no guard | `same_day_conversions` | 144 | 62 | 93 |
| `position` on bytes | `reviews_naming_category` | 74 | 44 | 61 |
| All | TPC-DS, geometric mean | 1.39 | 0.88 | 1 |
| | TPC-DS, total | 10,515 | 4,922 | 4,435 |

TPC-DS and the holdout suite were profiled for this work, so neither predicts new queries any more. On 32 quiet cores at scale factor 10, before the warm-up, the main suite took 0.85 of DuckDB's time and the holdout
suite 0.99. The target of 0.5 is missed. Why the main suite had 0.58 in an earlier run on another machine is unknown; on 4 cores both suites together became 14% faster.

Thirty star-schema queries, written without knowledge of these changes, took 0.96 of DuckDB 1.5.1's time at their first measurement, and at worst 3.4 times, with equal answers. That was on 6 million facts and 4 loaded cores.

## Warm-up

On 4 loaded cores, the first pass over the holdout suite after a restart took 12.2 s, and the last 2.0 s. With the warm-up they took 6.3 and 1.8 s. The compiler's share of the CPU time of five passes fell from 48% to 30%.
Synthetic tables were rejected, because they would miss the file readers, the encodings in use and the network.

Nodes that had idled for 20 minutes spent half of their CPU time compiling again. `-Xlog:codecache` showed that the JVM treated code as cold after 6 collections without use, with 11% of the code cache in use.
`-XX:NmethodSweepActivity=0` turns that off. The idle period was not repeated.

## What failed

- **The jackknife estimator of distinct values** gave 8,216 for 485,560 Zipf-distributed URLs, and a grouping moved below a selective join: 198 ms instead of 60. Using the values that occur twice gave 38,950, which still was not enough. The rule now also compares the keys with the rows of the hash table, which gave 93 ms on new nodes.
- **Costs without row widths** joined a table with five text columns first. TPC-H 10 went from 63 to 97 ms.
- **Tracing a key through an aggregation** to its table's distinct count estimated 11 rows for 71,540 in TPC-DS 59.
- **Loading strings ahead** of hashing and comparing them, and copying up to 128 bytes by words, left the profile's shares unchanged. Not kept.

## What remains

- Large groupings by text or uuid take 1.5 to 2.5 times DuckDB's time. A string is hashed up to four times and copied about eight times.
- A sample takes one row in 64, so it misses that the ten rows of one order share their customer.
- The branches of a `UNION ALL`, and the inputs of a join on the gateway, run one after another.
