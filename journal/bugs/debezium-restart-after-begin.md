# Debezium skips rows when it restarts at a BEGIN (open)

**Found by** investigating one failure of `KafkaRandomTest`: after a kill of Kafka Connect, no topic had change 3,814 of a transaction of 30,000 rows.

**Reproduction,** with Debezium 3.8.0 and PostgreSQL 18: lock `pg_description`, insert 30,000 rows into an empty table while heartbeats commit, and kill the worker after 6 s.
Its stored offset is then the BEGIN, with the LSN of the previous commit. The next run sends only rows 18,395 to 30,000, numbered from 1, and an END with `event_count` 11,606.

The topics are consistent, so by its code the mirror applies a part of that transaction without an error. If the first run had sent some rows, the two numberings
conflict, which would explain the test's stall. Neither was run against the mirror. Restarts from an offset inside a transaction, or at a COMMIT, kept the numbering.

**Untested design.** Fail the tables unless a transaction's change 1 has the LSN of its first BEGIN, and repeated changes have their first LSNs.
