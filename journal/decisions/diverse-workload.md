# Wide rows, random keys and realistic dashboards

The default benchmark has ascending integer keys, narrow rows and small groupings. The diverse workload has none of
them. Its targets were 1.8 M changes/s on 32 cores and 3.5 M/s on six 8-core nodes.

## Roofline

Per change of the mix, with 10 ns per overlapped cache miss:

| Work | Amount | Floor | Measured |
| --- | --- | --- | --- |
| Find and confirm a key | 0.9 lookups of about 10 misses | 90 ns per replica | 750 ns |
| Read omitted values | 0.09 updates of 28 values, 1.5 misses each | 40 ns per replica | 1,250 ns |
| Append | 140 bytes | 20 ns per replica | 300 ns |
| Flush and rewrite | 190 bytes written | 0.3 µs | 1.3 µs |
| Log | 100 bytes, three times | | |

The measurements are from `ReplayBenchmark 2 2000000 40` with `-Ddiverse=true -DsourceRate=37000`, on a shared machine,
divided by its profile. They are far from the floor because a 4 ms batch has only 13 partial updates, each in another
file: a value costs about eight misses for the objects that locate it, and a batch touches 52 cold columns. One flat
table of block addresses per file would remove about half of those misses, and was [built later](diverse-workload-cost.md).

Two limits are not about CPU:

- **Network.** At 3.5 M/s the nodes send 660 MB/s to the object store and read as much from it, and the log carries
  1,050 MB/s. Three test machines that fell behind received at most 155 MB/s each, and one machine holds the store.
- **Memory.** Ten minutes at 1.8 M/s end with 163 million rows, an estimated 16 GB of files on each of three nodes, and
  updates read all of it at random. A node with `--memory 26g` has a buffer pool of 9 to 10 GB.

## Changes

| Change | Before | After |
| --- | --- | --- |
| `ScatteredReader`: each step for 256 values at once, without pins. Measured together with compression, which adds decoding. | Replay 3.9 to 4.6 µs, and 1,650 bytes allocated | 2.6 to 3.0 µs, and 550 bytes |
| FSST text and packed wide numerics | 181 to 201 bytes per row; 203 to 369 written per change; background 1.7 to 2.5 µs | 109 to 125; 153 to 212; 1.2 to 1.3 µs |
| One cached partial per node for many groups | Not cached | 37 ms for the top 10 of 100,000 groups |
| Histograms for `count(DISTINCT)` and percentiles, on three 8-core nodes at 200,000 changes/s | Medians of 963 and 1,047 ms | 63 and 60 ms |

Three more changes followed from profiles, and were not measured by themselves: a descending top-N reads the newest row
groups first; a full pool evicts its largest blocks first and keeps their offsets; and the columns that replay reads are
loaded before a file is installed.

Symbols have at most 7 bytes, not FSST's 8, so that one load gives both the bytes and the length. A block compressor such as LZ4
was ruled out because an update reads one value of a block.

With only updates of the wide table, 100,000 a second on one 8-core machine, partial updates took 49.7 CPU seconds per million and
1,164 bytes of disk writes each. Whole rows took 46.2 and 2,033. Replay alone was 2.4 times as expensive, and the log cheaper.
That was one run each, with the table in the pool.

## Results

Neither target is met. On six 8-core nodes with `--memory 26g`, one run each, with no wrong answer:

| Commit | Rate | Duration | Lag p99 by minute | Dashboard p99 | Analyst p99 | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `b77781f9` | 600,000 | 90 s | 47, 43 ms | Infinite | Infinite | Failed |
| `950dbb3a` | 300,000 | 180 s | 35, 29, 29 ms | 233 ms | 13.9 s | Passed |
| `950dbb3a` | 500,000 | 120 s | 42, 35 ms | 1,372 ms | 17.6 s | Passed |

In the first, the top merchants took 6 s. Failed corrections could remove a query from the cache for good, and a plan with an
exchange did not wait for its usual replicas. Both were fixed before the other runs. Their analyst p99 comes from a backlog that
forms at the start and ends after 60 s; afterwards it was under 2 s in each 10 s interval.

On 32 cores, three 20 s runs of `9aee3d20` at 1.8 M/s, with 30 million rows, failed. The two on an uncontended host had a
lag p99 of 142 and 357 ms and an analyst p99 of 3.5 and 5.7 s, at 12.3 CPU seconds per million, which is 22 of the nodes' 24 cores.

## What failed

- Overlapping the misses of values in write buffers too changed nothing measurable: 2.5 to 3.0 µs.
- With 1,000 updates per batch, `PartialUpdateBenchmark` did not change. Its blocks were already opened once for many values.
- Caching the grouping by (key, value) was not enough. Each run still sent up to 1.5 million groups to be merged.
- Compressing the write buffers that a pin spills chose new symbols for every file, and took most of the background time just
  when memory was short. They are no longer compressed.
- Three nodes on one 8-core machine, at a quarter of the rate, do not predict 32 cores: each JVM's compiler took up to half a
  core for over a minute, and the dashboards' cost does not shrink with the rate.
