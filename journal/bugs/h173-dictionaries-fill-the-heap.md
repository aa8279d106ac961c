# H173: the dictionaries of files that had been read filled the heap

**Found by** looking for the mistake of [H225](h225-symbol-tables-exhaust-the-heap.md) elsewhere. Script: `tools/repro/stress/dictionaries_fill_heap.py`.

**Symptom.** On an idle node of `1g`, reading 200 tables of 250 rows one after another failed with `53200`: "312 of the node's 384 MiB of heap are in use".

**Cause.** A file's column held its dictionary, of up to 512 KiB, and its symbols through soft references. The full collection of `HeapGuard` clears only
those that have long been unused, so it counted the others as live.

**Fix.** They are kept in a tenth of the heap, with the footers' eviction (`CachedValue`). An evicted one stays the same object while a reader has it.
That alone left the script failing with `--update`: the block addresses that partial updates use were held softly too, and reference their dictionaries. They now count
toward the same tenth.

**Rejected.** Charging them to their file's footer: one scan of large dictionaries would evict all footers, and their blocks in the buffer pool with them.
Replacing an evicted table of addresses at once: replay could still be reading it, and it would miss the removal of a block.

**Tests.** `FooterBudgetTest.dictionariesBeyondTheirBudgetAreFreedAndReadAgain` and `BlockAddressCacheTest`.

**Cost.** One lock per dictionary that is read. Scans and partial updates whose dictionaries exceed a tenth of the heap read them again each time; that was not measured.
