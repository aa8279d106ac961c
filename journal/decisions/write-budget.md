# One budget for background writes

## Problem

Each process could have 8 MiB of background writes in flight, in chunks of 2 MiB, and [deletions](paced-deletion.md) had a pause of their own.
Three nodes and the store on one device could therefore put 24 MiB in front of a sync of the log, and nothing reacted to that.

A script timed synchronous writes of 128 KiB beside 96 MiB of background writes, five times each, on a shared machine:

| Background writers | Log p90 | Background MB/s |
| --- | --- | --- |
| None | 1.8 ms | |
| 12, syncing every 2 MiB | 5.7 ms | 533 |
| 3, every 2 MiB | 3.6 ms | 724 |
| 3, every 512 KiB | 2.2 ms | 679 |
| 3, every 512 KiB, with `O_DIRECT` | 1.9 ms | 999 |

The delay follows the bytes in flight, and smaller chunks cost little throughput. Direct writes also took half the CPU time, but a new file is read
at once by both replicas, which would then read the device. They were not tried in the product.

## Options

| Option | Result |
| --- | --- |
| A smaller fixed bound on the bytes in flight | Not built. It multiplies with the processes, and limits a network disk by its latency. |
| A rate with a floor in proportion to the log's bytes | Not built. Deletes of wide rows exceed any proportion, and their backlog would grow without bound. |
| **A rate that follows the log's syncs, with a floor of twice the recent throughput** | Chosen |

`WriteBudget` spaces chunks of 0.5 to 2 MiB. A sync that takes 2 ms more than twice the 10th percentile, near a background write, lowers the rate by 30%,
to no less than 64 MiB/s. Each written byte raises it by one byte a second. While writers keep waiting, the floor grows by a factor of e every 2 s, so the budget
smooths bursts and cannot limit the mean. A deletion counts by its duration. Uploads' cache files, spills of storage and of queries, and objects in a directory
share the budget. Downloads do not, because a reader waits for them.

## Result

Three processes of `SharedDeviceBenchmark DIRECTORY SEED 12 48` ran on 4 cores of a machine with a load average of about 30, alternating with the earlier code three times.
Each writes 32 MB/s of log, and 48 MiB of files a second in bursts. The ranges cover all nine processes.

| | Before | With the budget |
| --- | --- | --- |
| Save latency, p90 | 1.3 to 2.9 ms | 0.8 to 1.3 ms |
| Save latency, p99 | 9.5 to 23.6 ms | 2.5 to 3.9 ms |
| Save latency, longest | 22 to 77 ms | 18 to 47 ms |
| Mean time until a file is written | 42 to 64 ms | 97 to 352 ms |

Files pay for it, and write buffers are held that much longer. The budget cannot help a device whose mean load exceeds its bandwidth.
