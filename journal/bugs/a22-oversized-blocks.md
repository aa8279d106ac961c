# A22: a rewrite could make a block that nothing can read

**Found by** a test of [long defaults](long-defaults.md), with `tools/repro/operator/upgrade_with_long_default_fails_file_writes.py`, and by an
independent test of the core, with `tools/repro/storage/rewrite_merges_large_values.py`.

**Symptoms.** With a default of 1 MiB that an earlier release had accepted, every rewrite failed with "2048 values of one column total over 2 GiB".
After the small rows between 224 values of 1 MiB had been deleted, one rewrite joined those in one block. Scans then failed with `53200`, and a
partial update stopped replay for good.

**Causes.** The planner sizes a file by its inputs' average row, which counts neither defaults nor skew, and a block always has 2,048 rows. Replay
pinned the oversized block, and then waited for a segment of the buffer pool that only its own pin could free.

**Fixes.**

- `FileSplitter` measures the values in the background, and one job writes several files so that no block exceeds 24 MiB.
- Rows that were stored before a column with a default above 512 characters keep their schema when they are rewritten, so the default is not copied.
  A decoded batch shares one copy of a default too.
- An index page may exceed the pool's capacity after 20 attempts.
- A large allocation that finds its room taken by another thread evicts again, instead of exceeding the capacity.

**Rejected.** Bounding a merge by its inputs' stored bytes: compression and dictionaries hide the size of values.

**Tests.** `FileSizeTest` and `BufferPoolTest`.

**Cost.** A column with a value above 12 KiB has its lengths read once more per file. Rows that keep their schema also keep their dropped columns.
A block that 0.3.0 has joined stays until its file is rewritten or its table reloaded.
