# SOURCE35: a row of a detached partition stayed in its former parent

**Found by** one run of `tools/repro/postgres/random_ddl_transactions.py`, whose next run passed. `detached_partition_fills_parent.py` shows it each time.

**Cause.** A drop in another table [deferred the reading](h193-forced-finish-behind-backfill.md) that had the `DETACH`. `StreamedRelation.suitsMappings` compared the members only of the tables that have the relation afterwards,
so a later insert went to the former parent. The purge then deleted the partition's former range, and kept a row outside it.

**Fix.** It also compares the tables that have the relation now. The parent then follows the reading before that change.

**Test.** `TableStructureTest.rowOfADetachedPartitionIsNotMirroredBeforeADeferredReading`. **Cost.** If the parent also loses a column in that reading, behind a backlog of over 4 MiB, it reloads.
