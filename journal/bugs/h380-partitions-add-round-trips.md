# H380: a partitioned table adds lag

An independent test of the connectors measured a median lag of 50 to 52 ms at a 12 ms round trip, against 21 ms on 0.3.0
(tools/repro/postgres/partitioned_table_adds_round_trips.py). About 75% of the queries with a `max_staleness` of 50 ms were refused, against 1%. No answer was wrong.

By reading, `DroppedMemberFinder` adds a round trip to each heartbeat. Its queries [now share the checksum's](../decisions/postgres-heartbeats.md).

**Open, and no longer a matter of partitions.** One run each on three cores of a busy machine gave these median lags and refusals of 200 queries:

| Release | Table | Lag | Refusals |
| --- | --- | --- | --- |
| After 0.5.0 | Partitioned | 48 ms | 157 |
| After 0.5.0 | Plain | 48 ms | 155 |
| 0.5.0 | Plain | 44 ms | 133 |
| 0.3.0 | Partitioned | 23 ms | 1 |

By reading, the difference is the reading of the catalog that [must follow each batch's transactions](b5-ddl-position.md), and the wait for the previous one. Overlapping those readings was not tried.
