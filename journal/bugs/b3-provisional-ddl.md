# B3: the mirror kept DDL that a failover had undone

An independent test of the PostgreSQL connector dropped a partition on a primary, and promoted a standby that lacked the drop. The
partition's rows were gone for good (tools/repro/postgres/failover_undoes_applied_ddl.py).

**Cause.** A reading can be ahead of the stream, and its effects are saved with an earlier position. The fingerprint proves the
history only up to that position.

**Fix.** A table is provisional while its `validFromMicros` is above the saved watermark. A session reloads such a table if the server
has a new timeline, or has started after that watermark. On a new timeline it also reloads a table that its first reading finds
altered, because the lost DDL can have been harmless, like a new partition, while its reversal is not. The state now records the
latest timeline. No format changed: the proposed position in the state would have repeated what the catalog has.

Two first attempts failed. Reloading only if the definition looks altered missed the partition that comes back, which looks new and
empty. Reloading at any difference made a change of leader during a migration reload tables for nothing.

**Test.** `DdlPositionTest.ddlThatTheServerLosesIsUndone` stops the WAL sender before the DDL with a lock, and restores a copy of the server.

**Cost.** A reload when a promotion or a restart of the server coincides with DDL.
