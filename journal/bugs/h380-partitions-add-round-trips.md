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

By reading, the difference is the reading of the catalog that [must follow each batch's transactions](b5-ddl-position.md), and the wait for the previous one.

**Tried.** The commit "Read a distant server's catalog while its heartbeat is in transit" has another thread send the reading 1 ms after each heartbeat's statement. The stream uses it if it follows the heartbeat and includes each streamed transaction.
On three cores of a busy machine:

| Version | Lag | Refusals |
| --- | --- | --- |
| Without it | 42 and 46 ms | 94 and 125 |
| First version, in which each batch waited for the connection behind the next reading | 120 and 71 ms | 192 and 183 |
| Without that wait | 39 and 40 ms | 84 and 76; under 50 in a third run |

The server's log showed that the stream still read again after some heartbeats. That reading delays the next one on the same connection, as does the periodic poll. The gain did not reach the script's limit, and the change touches
the rule that orders DDL, so it was reverted. Overlapping heartbeats, which are 20 ms apart at this round trip, were not tried.
