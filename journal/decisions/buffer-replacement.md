# Replacement in the buffer pool

## Problem

With [one budget](memory-budget.md), a `2g` node still took 2.3 s per dashboard. The pool used second chance, and admitted one in 16 sequential
reads and every other read. Dashboards read the old values of deleted rows, which touches most blocks of their columns each second, but not in
sequence. The index also took three quarters of the pool, however rarely its pages were used.

## Options

The share of reads that miss, for the loop of `BufferReplacementTest` over a pool with 1,000 MiB for resident blocks:

| Policy | Loop of 1,100 MiB | The same, with 1% of the files rewritten per scan | 2,000 MiB |
| --- | --- | --- | --- |
| The optimum | 9.1% | 10% | 50% |
| Second chance, as 0.4.0 treats scattered reads | 100% | 100% | 100% |
| With random admission, as 0.4.0 treats sequential reads | 9.5% | 19.4% | 52.4% |
| Decaying access counts for admission and eviction; chosen | 9.1% | 17.7% | 50.0% |

Random admission is as good for one loop, but cannot prefer a dashboard's column to an analyst's, or either to a cold index page. The
second column is above the optimum because a segment is compacted only once an eighth is unused. Second chance is in 876d987e.

The benchmark of memory-budget.md at `2g`, in single runs, where the working set is about twice the pool:

| Build | Dashboard p50 (ms) | Analyst p50; p99 (ms) | Lag p99 (ms) |
| --- | --- | --- | --- |
| Second chance, beside a test suite | 2,308 | 6,275; 18,821 | 74 |
| Access counts, beside a test suite | 12 | 200; 3,150 | 47 |
| The same, with a flight recording and a heap histogram | Refused | 16,206; timeouts | Refused |
| Access counts and bit-packed files, on quieter cores | 8 | 115; 474 | 30 |

Only the last passed. At `4g`, where everything fits, the analysts' median is 51 ms.

## The cost of a miss

Seven scans of 29 million rows in a loop, on a `1g` node, loaded 550 MB per round from the page cache. Loading took about a fifth of their CPU time.

| Variant | Unpacking | Kernel's copy | Time per round |
| --- | --- | --- | --- |
| Scalar unpacking | 9.0% of the samples | 3.9% | 220 ms |
| A Vector API prototype | 5.8% | 4.6% | 228 ms |
| Also 8 MiB of transient segments instead of 28, to stay in the processor's cache | 5.2% | 3.8% | 225 ms |

Choosing victims took 1.3%. The guess that the two `cachestat` calls per miss matter was wrong: they are not among the profile's first 24 entries.
The smaller transient region was not kept. Misses that reach the device were not measured.
