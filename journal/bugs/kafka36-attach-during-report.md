# KAFKA36: an `ATTACH PARTITION` during a heartbeat failed its root

**Found by** one failure of `KafkaSourceTest.ddlWithoutRecordsFailsOnlyItsTables`: a table with a new empty partition was "outside the publication".

**Cause.** `pg_partition_root` and `pg_partition_ancestors` read the latest catalog, and the rest of the report its statement's snapshot. One report then had the new root without its row of `pg_inherits`, and the next one's version differed.

**Fix.** The report finds the ancestors with a recursive query.

**Test.** `kafka/attach_during_report_fails_root.py`.
