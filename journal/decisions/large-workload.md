# The large workload

## Problem

No benchmark had the target's 100 million rows and 30 GB of files per GiB of memory. Earlier runs used a system property for uuid keys, narrow and fresh tables, and a tmpfs file
to take the page cache's memory.

## Choices

- **The page cache** is emptied by the benchmark every 200 ms, with `POSIX_FADV_DONTNEED`. A memory cgroup would be exact, but needs privileges. A node setting that bypasses the cache would measure
  a path that users do not run, and could not measure 0.4.0. A page that is read twice within 200 ms is still a hit.
- **Row width** comes from one random text. The guess of one byte per character was wrong, because files compress it to about 0.8. With 230 characters a row took 265 bytes, so the default is 280.
- **Aging** is part of the preload, so the oracle repeats it.

## Release 0.4.0

Scaled down, on 4 cores of a busy machine that also ran the generator: one `1g` node, and `--rows 60000000 --payload-length 0`, which is 60% of the target's rows per GiB. A script evicted its files
every 200 ms. **It never reached the measurement.** The load fell from 500,000 rows/s to about 100,000 at 35 million rows. Aging then ran at 2,000 to 13,000 updates/s, where the workload needs about 11,000 such cold changes a second.
The run was stopped after 15 minutes, at 96% of the preload.
