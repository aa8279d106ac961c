# What staggered pins retain

**Problem.** Sixty transactions, opened 10 s apart, kept nearly every file that was written. The target is that they retain at most 1.3 times the bytes that they can read.

**Method.** `PinRetentionBenchmark 5000000 75000 600 10 600` runs one of the two sources of 10 million rows at 150,000 changes a second, in the soak's mix and in simulated time. *Readable* bytes
are those of each row version that any pin sees, with its index entry: about 740 MB. *Retained* bytes are the objects and local files above the 227 MB of a run without pins.

| Each row adds to the previous one | Rewritten files | Local files | Retained | Ratio | Stored rows per live row |
| --- | --- | --- | --- | --- | --- |
| Before | 536 MB | 759 MB | 2,040 MB | 2.72 | 1.38 |
| A durable pin moves to its checkpoint's files, with the [spill cache](spills-while-behind.md) and the new index | 535 MB | 41 MB | 1,293 MB | 1.75 | 1.38 |
| A pinned dead row counts a tenth, until 32% of the table is dead | 511 MB | 41 MB | 1,272 MB | 1.72 | 1.40 |
| So does merging a pinned file. | 434 MB | 41 MB | 1,195 MB | **1.62** | 1.46 |
| No limit of 32% | 116 MB | 41 MB | 882 MB | 1.21 | 2.00, and 2.44 at 500 s |
| A limit of 60%, only while pins from three intervals of 10 s are 30 to 180 s old. **This is the default.** | 116 MB | 41 MB | 881 MB | **1.21** | 2.07, and at most 2.26 |

**Meeting the target costs scans.** Under these pins the table turns over five times, and an uncached scan reads up to 1.6 times as many rows as without them.
The unlimited variant was off by default for three reasons, each of which now has a bound:

| Risk | Bound |
| --- | --- |
| One long scan, or 600 cursors that open together, makes the rewrite backlog grow, although it keeps only one generation of files | Those keep the limit of 32% |
| Slow scans defer rewrites, which slows the next scans | Pins count from 30 s |
| A large table doubles | At most 4.2 million dead rows above the 32% |

The first guess was that dead rows trigger the rewrites. With a weight of a quarter and no limit they still wrote 502 MB, because merges of the small flushed files paid for them.

Not built: old pins could read through the rewritten files, as they do through a flushed one. That stores no row twice, but a restored checkpoint would need the same indirection in the object store.
Dropping the pins' replaced index runs would save 220 MB, and would turn a transaction's key lookups into scans.

**A statement's lease names its tables,** and so do its fragments' pins and the checkpoints that are kept for it. A restore for such a lease opens only those tables.

**A streamed scan releases each source that it has finished.** Finer steps were rejected by reasoning. Another replica resumes by skipping rows, so it reads the passed files again. And a scan reaches the youngest files, which
are the ones that get replaced, last. An aggregate releases no source, because a failed fragment starts again from its first row.

**`livemirror_pinned_bytes`** added up the pins, which share files. It now counts each part once: 1,134 MB in the default's run. It omits the kept checkpoints' deletion objects, of which there were 80 MB.
