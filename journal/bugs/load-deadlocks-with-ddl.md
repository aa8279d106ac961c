# A load made the application's DDL the victim of a deadlock

**Found by** `RandomMigrationTest`, once, on an overloaded machine: PostgreSQL cancelled its `DROP SCHEMA ... CASCADE`. The server's log was not kept, so
the cause below is one that reproduces that error, and not one that the run proved.

`LOCK parent` takes the parent, and then waits for each partition. DDL that has a partition and wants the parent closes the cycle, and the session whose wait
reaches `deadlock_timeout` first is cancelled. `source compare`, the sample of `CREATE SOURCE` (2 s) and the lookup of generated values (1 s) waited in the same way.
`pg_relation_size`, another suspect, releases each lock before it takes the next.

| Option | Result |
| --- | --- |
| A `lock_timeout` of 100 ms on each connection | A load behind a long `ALTER TABLE` would fail and back off, although a wait for the first lock is harmless. Not built. |
| Wait only for the parent; take the members with `NOWAIT`, or roll back and try again | Chosen |

`LOCK` cannot name indexes or TOAST tables, and a lookup locks as it plans. Those waits end after a quarter of `deadlock_timeout`.
That leaves one case: DDL that locks a TOAST table without its table, after a long read has begun, and then waits for that table.

**Test.** `LoadDeadlockTest`.
