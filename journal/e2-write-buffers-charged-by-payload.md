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

**Still open.** In `wide_tables_exhaust_heap.py` the node no longer stops, but it saved only 2 to 8 of each source's 10 transactions in the
script's 90 s, on four cores of a busy machine. Each of the 36,000 rows needs a flush that also rewrites its table's previous file of 200
columns. Profiles showed synced uploads, then `isOverloaded` visiting every table, and both were reduced without a measurable gain. Leaving the
previous file out of a flush while memory is short has not been tried.

**Rejected.** Smaller first arrays: kernels need 64 spare elements, so that saves under half and bounds nothing.

**Tests.** `ManyTablesMemoryTest` and `TableSequenceTest`.

**Cost.** An append sums its columns' array lengths. Writes to more columns than fit the heap's share wait for flushes.

**Still open.** tools/repro/stress/wide_tables_exhaust_heap.py fails after these fixes. In most runs the node only saved too slowly, but in the last its
log thread ran out of heap.
