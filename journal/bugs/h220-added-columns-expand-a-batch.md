# H220: a batch of an earlier definition expanded without bound

**Found by** an independent test of the core, with `tools/repro/stress/added_columns_expand_stale_batch.py`.

**Symptom.** A table got 1,000 columns while `ingest` ran. The next bulk insert stopped all three nodes with `OutOfMemoryError`.

**Cause.** Decoding gives each row 10 bytes for each column that its sender lacks, which the batch's declared size does not count. A batch of 1 MiB
took 440 MB.

**Fix.** `TableSequence` already decoded a few tables at a time. It now also divides one table's changes, so that the added and widened columns of one
step take about 512 KiB. Validation and replay take the parts in order, as they do the fragments of a transaction, and such a batch is not prefetched.

**Rejected.** Sharing one array between the added columns: columns with different defaults cannot, nor can widened ones. Refusing the batch: it can
already be in the log when the columns are added.

**Test.** `TableSequenceTest.decodesAddedAndWidenedColumnsInPartsWithTheSameChanges`.

**Cost.** Two small objects per table and batch. The rows of a divided batch are copied once more.
