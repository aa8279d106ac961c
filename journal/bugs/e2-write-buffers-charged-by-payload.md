# E2 and E7: write buffers were charged for their values, not their arrays

**Found by** independent tests of storage and of its limits, with `tools/repro/storage/many_wide_tables.py`,
`tools/repro/stress/wide_tables_exhaust_heap.py` and `tools/repro/storage/write_buffer_heap_in_store_outage.py`.

**Symptom.** 3,600 rows in 1,200 tables of 100 columns stopped three nodes, again after each restart (E2). In an S3 outage, a follower
ran out of heap with 20 MiB of write buffers on its books (E7).

**Cause.** A column's first row allocates about 1.7 KB and was charged 8 bytes. An encoded block left its arrays and its dictionary on the
heap, and was charged nothing.

**Fix.**

- `AppendableColumn.getHeapBytes` counts the capacity of its arrays, its dictionary and its objects, and a write buffer is charged that.
- Sealing a buffer frees the arrays that only further rows would use.
- A replay step ends after 2 MiB of allocation as well as of values, so replay can pause inside a batch that touches many tables.
- A store without buffers used to go on at any pressure, so each source could add a step. At 125% of the limit all stores pause.
- The node still ran out of heap in the second script. A histogram showed 500,000 column vectors: a batch with one row in each of 300 tables
  of 200 columns declares 480 KB and decodes to 8 MB, and each paused source held one. Validation and replay now decode 2,048 columns at
  a time (`TableSequence`). The rest was the files' footers; see [E9](e9-unbudgeted-file-metadata.md).
- Replay then waited for one synced object per table. While memory is short, the small flushes of up to 32 tables now share a pack.
- A shortage of heap no longer makes index runs smaller, which frees none.

**Second attempt.** `wide_tables_exhaust_heap.py` still saved only 2 to 8 of each source's 10 transactions in 90 s, and once ran out of heap. The
collector's log showed a heap of 384 MiB that stayed above 90% with 7,000 allocation stalls, although a dump had about 160 MiB of reachable objects.
The rest had survived a few young collections, and only waited for an old one. Each step was measured once, on four cores:

| Change | The script's result |
| --- | --- |
| None | 2 to 6 transactions |
| Footers beyond their budget are evicted. They had been weakly referenced, and only an old collection clears such references. Listings are split at 1 MiB, and a shortage of heap visits only the tables with buffers. | 5 to 10 |
| A buffer keeps its first 64 rows row by row (`CompactRows`): 7 KB instead of 340 KB for a row of 200 columns. | Passes; the whole script takes 84 s |
| The tables with buffers are tracked as they change, and a small file's columns share their arrays. | Passes in 77 s |

`tools/repro/stress/random_schema_load.py` then kept the heap full for minutes after an S3 outage with 8,850 tables. Each had a job with its own pin,
and each visit of a table sorted all pins. A source with over 16 unfinished jobs now batches the further ones. The periodic check of the stored catalog
also decoded all of it each time, and now compares a digest first.

**Rejected.** Smaller first arrays: kernels need 64 spare elements, so that saves under half and bounds nothing.

**Tests.** `ManyTablesMemoryTest`, `FooterBudgetTest` and `TableSequenceTest`.

**Cost.** An append sums its columns' array lengths. Writes to more columns than fit the heap's share wait for flushes.
The first 64 rows of a buffer are copied twice, and a query copies each column that it reads of such a buffer.
