# H380: a partitioned table adds lag

An independent test of the connectors measured a median lag of 50 to 52 ms at a 12 ms round trip, against 21 ms on 0.3.0
(tools/repro/postgres/partitioned_table_adds_round_trips.py). About 75% of the queries with a `max_staleness` of 50 ms were refused, against 1%. No answer was wrong.

By reading, `DroppedMemberFinder` adds a round trip to each heartbeat. Its queries [now share the checksum's](../decisions/postgres-heartbeats.md).
