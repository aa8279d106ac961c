# Fewer bytes in files

## Problem

The disk limits the change rate, and objects were 40% of its writes. The goal was 20 bytes of objects per change in the default workload, and 85
in the diverse one. **Both were missed:** the result is 26 and 112.

## Method

`ReplayBenchmark 1 4170000 600` with `-DnodeReplicaCount=110 -DreportSeconds=120`: one source of the full benchmark, for 600 simulated seconds. The diverse
runs have `-Ddiverse=true -DsourceRate=37500` and 1,040,000 rows. Each figure is from one run, and is the mean after the first 120 s. In those, rewrites
have hardly started, and the total is 4 to 9 bytes lower. Dead rows are a percentage of the live ones.

| Step | Flushes | Rewrites | Total | Dead rows | Row groups | File bytes per live row |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 19.0 | 25.6 | 49.4 | 37% | 70 | 51.7 |
| Bit packing | 12.6 | 16.9 | 34.2 | 37% | 70 | 34.0 |
| And one flush per checkpoint | 11.5 | 10.4 | 26.6 | 38% | 67 | 34.1 |
| And rewrites weighted by age | 11.5 | 9.4 | **25.8** | 35% | 70 | 33.3 |
| Diverse, before | 62.8 | 72.8 | 141.7 | 36% | 62 | 135.9 |
| Diverse, the first two steps | 53.2 | 52.6 | 112.1 | 34% | 52 | 117.5 |
| Diverse, all three | 53.2 | 52.4 | **112.0** | 34% | 52 | 118.6 |

The rest is index runs, 3.4 to 4.8, and deletions, 1.3 to 1.5. Over 1,800 s, in which the source grew to 17 million rows, the total was 26.7, and the dead rows ended at 37%.

## Bit packing

Kernels on packed bits would also shrink the buffer pool, but every filter, gather and address table would need a version per width. Instead a block
is packed only in the file, and is unpacked in place as it enters the pool. Scans and single-value reads in the pool run the same kernels on the same bytes.

A miss pays for it. This is the CPU time to load a value from the page cache, relative to a plain block, in single runs on a busy machine:

| Bits | 3 | 9 | 18 | 42 |
| --- | --- | --- | --- | --- |
| Scalar kernel | +28% | +51% | +70% | +37% |
| Vector API | -17% | +16% | +10% | +26% |

Dividing by the differences' common divisor costs one multiplication per vector. Strings of one length use the same kernel on their bytes.

## Flushes and rewrites

The guess was that longer retention helps because rows die in memory. That saved only 1.1 bytes. The other 6.5 were merges: the files of 2 s were so small
that they were merged at once, before their rows had died. Buffers therefore did not need to grow, only to be flushed together.

A replica now holds up to 10 s of rows instead of about 3, by calculation 22 MB instead of 7. Above an eighth of storage's memory, the old timing applies.
The checkpoint interval is the same, so a restart replays as much as before.

## Not chosen

| Option, on top of the first two steps | Total | Cost |
| --- | --- | --- |
| `checkpoint_interval_seconds = 30`, with the age weight | 24.7 | Three times the replay after a restart |
| That interval, and buffers that wait for it, without the age weight | 21.2 | Also three times the write buffers. It was merged and reverted: a small table exceeded the row groups that `GarbageCollectionTest` allows. |
| A limit of 37.5% dead rows in files, instead of 28.5% | 22.5 | 56% dead rows in the pool and in scans. The benchmark counts those above 50% as backlog. |
| The same for at most 524,288 more rows per table, with the age weight | 23.8; diverse 103.3 | 47% dead rows |
| A quarter of the cost of a file in merges | 25.5 | 118 row groups |
| Rewrites only at 75% dead while under the limit | No change in rewrites | It gains only in the first 120 s. Afterwards the limit decides. |
| Index merges at a ratio of 5, and at two thirds dead | 0.3 less | More runs per lookup |

Not built: delta coding, exceptions for outliers and an alphabet per position of a string, estimated at 15% of a default file; entropy coding of text.
Wide rows that are written whole for an update of one column probably cause most of the diverse bytes. That needs files of changed columns.

## Listing garbage

New searches for garbage were already 10 s apart per 1,000 objects. But a pass that left a referenced object was repeated after 12 s, with a whole
listing. Every pass now has that spacing, so a source makes about one request per 10 s at any size, and garbage among 45,000 files stays for 7.5 minutes.

Deriving the garbage from manifests would save that request, about $60 a month for 48 sources. It was rejected, because only a listing shows that the newest
checkpoint is complete. Without one, a leader on a store that was put back would delete the only complete checkpoint.
