# A dropped partition's bound selected other rows

An independent test of the clients found two cases (tools/repro/postgres/partition_bound_misread.py).

**Cause.** The mirror evaluates a bound on the mirrored column. With an ICU collation on the column and `C` on the partition key, it
deleted another partition's rows. With a key that another shard had made `numeric(12,2)`, the mask compared unscaled bounds with scaled values.

**Fix.** A range bound is used only if the column's collation sorts by code point too, and no bound of a `real` is used, since the mirror can
have widened it; the table reloads instead. A numeric column gets no mask, so the rows are deleted in one transaction.

**Test.** `ShardDifferenceTest.boundOfADroppedPartitionSelectsOnlyItsRows`.

**Cost.** A reload, or a longer transaction, in those cases.
