# A node that is behind must not spill

**Problem.** At full size, runs that fell behind spilled 30 to 57 bytes per change. That stalled the log, so they fell further behind.

**Measurement.** The guess was history, which stores each deletion twice. Counting spills by kind showed otherwise. These are development figures, one run each of
`bench --sources 6 --rows 12000000 --rate 900000 --memory 2g --duration 45s --warm-up 20s --no-pinning` on 4 cores of a busy machine:

| Bytes per change | Before | After |
| --- | --- | --- |
| Pinned write buffers | 26.0 | 0.0 |
| History | 7.5 | 0.0 |
| Followers' own flushes and runs | 4.5 | 0.0 |
| Uploaded objects | 32.5 | 28.0 |
| Changes per second, limited by the cores | 558,000, and 608,000 in a second run | 614,000 |

Starved scans last 30 s and overlap, so they pinned every buffer. Each stayed in memory for 15 s, in all about 200 of a node's 540 MB, and was then written again on both replicas.
That pressure made followers flush, and leaders flush before rows had died.

**Options for pinned buffers.** Only the last was built.

| Option | Why not |
| --- | --- |
| Keep them longer | They take the buffer pool's memory. |
| Keep only the query's columns | Leases would need column sets, and a missing column reads as its default. |
| Move the pin to the flushed file | A running scan has the buffer's row indexes. |
| Keep only the rows that a pin sees | A cached aggregate also reads rows that its pin sees as deleted. |
| Read through the flushed file, and keep only the rows that the flush dropped | Chosen. Each block is assembled when it is read, so no reader changes. |

**Short-lived files.** The dropped rows and packed history go to a write-back cache in native memory. It borrows up to a third of storage's memory,
and writes a file only when replay needs the memory, or after two minutes. Leaving them in the page cache was rejected: its writeback is unpaced, and delays the log's syncs.
