# Leads from the independent tests of the fixes after 0.5.0

None has a script. "Read" means that the case comes from reading the code, and "seen" that it showed at least once.

| Area | Lead | Evidence |
| --- | --- | --- |
| Kafka | These worked in 0.5.0 and need a new snapshot now, probably only for PostgreSQL: a type change of an empty table, and `TRUNCATE` with `SET DEFAULT`. | Seen |
| Kafka | `random_transfer_history.py --seed 5308` timed out after two kills of all nodes, with an old watermark and no error, on four overloaded cores. | Seen |
| Queries | With every node's S3 stalled, concurrent queries failed with `53200` more often than in 0.5.0. [A likely cause is fixed](bugs/hang16-cancelled-query-fails-its-role.md), but the case was not repeated. | Seen |
| Sources | An idle slot's `catalog_xmin` can lag. During an upgrade, the two releases rank a cut-off node differently, so a source's leader may alternate. | Read |
| Kafka | A snapshot of a run with an unsafe setting is accepted if the setting is corrected between two of the source's readings. | Read |
| Tests | `KafkaTestBase` and the promise check repair MySQL by deleting offsets, not with the manual's `snapshot.mode=always`. The promise check accepts any request for a new Kafka snapshot. | Read |
