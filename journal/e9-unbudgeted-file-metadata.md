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

**Not fixed.** The bitmaps of current files, and about 2 KB per file, still have no bound. Releasing them needs bitmaps that can move to the disk.

**Rejected.** Soft references for footers: they are cleared only when the heap is nearly full, and queries fail before that.

**Tests.** `FooterBudgetTest` and `ManyTablesMemoryTest`.

**Cost.** Beyond the footers' budget, a file's blocks in the buffer pool are lost with its footer, and the planner gets no column ranges from it.
