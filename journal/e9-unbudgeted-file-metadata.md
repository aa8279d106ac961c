# E9: file metadata, empty tables and pinned files had no budget

**Found by** reading, after two failures of the stress test on `1g` nodes. There is no script of its own.
`tools/repro/stress/wide_tables_exhaust_heap.py` showed the footers once [E2](e2-write-buffers-charged-by-payload.md) was fixed.

**Causes and fixes.**

- Each open file kept its footer, 65 bytes per column, and 400 more for each column that had been read. `FooterBudget` keeps those in a tenth of the
  heap. A file beyond it holds its footer weakly, and reads it again after a garbage collection.
- Each table took about 3.5 KB in each replica before its first row, so 48 sources with 2,000 tables filled a heap of 384 MiB. A table now
  gets its store with its first change.
- Pins kept the bitmaps and objects of any number of replaced files. Above an eighth of the heap, the oldest snapshots are released with
  `53200`, as they are on a full disk.
- The bitmaps of current files, 2 KB per file and 4 KB per table had no bound. `MetadataBudget` counts them against the heap that replay can do without.
  Above that, a replica closes with `53200`, and its restores fail before they fill the heap. Its log keeps the changes, the node and its other
  replicas go on, and it returns on a node with room.
- Cached plans kept the definitions of wide tables without counting them: about 15 MiB against a share of 4 MiB in a dump of the stress test.
- Replay's scratch space kept closed files and their footers reachable, 20 MiB in that dump. A file now drops its footer when it closes.

**Not fixed.** That limit is a refusal: bitmaps still cannot leave the heap, so a node's `memory` bounds its rows.

**Rejected.** Soft references for footers: they are cleared only when the heap is nearly full, and queries fail before that. Bitmaps in a
mapped local file: they would be the only data read from a disk without a checksum, and one wrong bit is a wrong answer.

**Tests.** `FooterBudgetTest`, `MetadataBudgetTest`, `CachingQueryPlannerTest` and `ManyTablesMemoryTest`.

**Cost.** Beyond the footers' budget, a file's blocks in the buffer pool are lost with its footer, and the planner gets no column ranges from it.
