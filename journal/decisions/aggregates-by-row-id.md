# Cached aggregates by row id range

## Problem

A partial per row group cost 12 µs per row group and run, and every new file was scanned by every dashboard. With 2,479 small
files a dashboard took 9.4 ms, and with 5,000 it no longer fitted the cache of a 3 GiB heap.

## Decision

A partial covers a range of row ids, which flushes and rewrites do not change. It is corrected from the table's deletion
log. Storage keeps that log, and the replaced row groups, back to the oldest partial. One total per source was rejected:
a maximum that cannot be undone would scan the whole source, on one thread.

## What failed

The first version passed every test and collapsed under the benchmark. At 3.5 M changes/s, dashboards took 400 to 1,900 ms
at the median instead of 11. These causes came from profiles and from reading the code, and were fixed together:

| Cause | Fix |
| --- | --- |
| All queries shared a copy of the deleted rows. At that rate it needs about 365 MB and had 37, so each query sorted and copied them again. [aggregate-cache.md](aggregate-cache.md) had already estimated that sharing gains nothing in small sources. | Share only above 128 row groups, and pause after an overflow |
| Logs were kept for a fixed time, and spilled | Each partial asks only for its own timestamp |
| A cancelled hedge discarded a range, where it used to discard a row group | Cancellation waits up to 200 ms |
| A run that found a partial locked scanned the range | It waits without its slot |

On four 8-core machines at 700,000 changes/s, with 30 million rows and one run each, dashboards then took 14 ms at the median
against 15, and queries 1.16 cores against 1.06. So the design gains nothing in small sources. Two more costs were removed:
each partial read the whole log, which was 10 to 24% of query CPU, and rebuilding the index of a moving time bound in one run
made p99 53 ms with 104,000 files against 11 ms with 5,450.
