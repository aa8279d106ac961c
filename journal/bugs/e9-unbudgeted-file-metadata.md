# E9: file metadata, empty tables and pinned files had no budget

**Found by** reading, after two failures of the stress test on `1g` nodes. Script: `tools/repro/stress/tables_above_metadata_budget.py`.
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

**Backpressure.** That limit alone stopped replicas whose rows were already saved. A member now reserves a batch's tables, files and bits before it appends it,
within seven eighths of the limit (`MemoryAdmission`). The last sixteenth of that is for the sources that hold the horizon back, since they let the others free files.
The script writes 8,000 tables from six sources on `1g` nodes. Three designs failed on it:

| Design | Why a replica still stopped |
| --- | --- |
| A member without memory delays the batch, and sets a flag | Another member had appended it, and relays saved it. Members now wait for each other's reservations. |
| They wait only for replicas that are restored | After a restart, the first restored one decided alone. |
| They wait only for members that answered within 600 ms | A nearly full heap stalls its node for longer. |

It also showed two causes of `53200` for small queries. The metrics kept seven registered meters per table, and are now formatted directly. And `HeapGuard` counted
the garbage that replay allocates during a concurrent collection as live: 318 MiB where the collector's log had 187 MiB. It now reads the old generation.

**What remains.** Bitmaps cannot leave the heap, so `memory` bounds a node's rows. A replica that was down reserves nothing, and can
still exceed the limit. The replica that admitted those rows holds them. [A follower of a connector](hang14-connector-fills-a-followers-heap.md) did the same.

**Rejected.** Soft references for footers: they are cleared only when the heap is nearly full, and queries fail before that. Bitmaps in a
mapped local file: they would be the only data read from a disk without a checksum, and one wrong bit is a wrong answer.

**Tests.** `MemoryAdmissionTest`, `HeapGuardTest`, `TableMetricsTest`, `FooterBudgetTest`, `MetadataBudgetTest`, `CachingQueryPlannerTest` and `ManyTablesMemoryTest`.

**Cost.** Each batch takes a reservation on the log thread, and [some wait for a peer](../../docs/internals/storage.md#limits). Beyond the footers' budget, a file's blocks in the buffer pool are lost with its footer, and the planner gets no column ranges from it.
