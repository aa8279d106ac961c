# KAFKA51: a new snapshot did not repair an empty table

**Found by** an independent test of Kafka sources. A table without rows in a snapshot lacked its new column afterwards, or failed at its first insert.

**Cause.** Only records have definitions, so the table kept the one from before the snapshot, and its next record was compared with that.

**Fix.** The saved table has a mark until its first record. An insert then defines it anew, as a row of the snapshot would have.

**Left.** That matches by name. So the former rules apply if a column was renamed or dropped after the snapshot, or if an unread rename of MySQL can have moved a grant.

**Test.** `kafka/empty_table_keeps_former_columns.py`.
