# H110: a load in chunks blocked `CREATE INDEX CONCURRENTLY`

**Found by** an independent test of the fix of B20: `tools/repro/postgres/resumed_load_blocks_concurrent_index.py`. The statement waited until the whole load had ended.

**Cause.** It waits for older snapshots. Those of the chunks are short, but `LockWatchdog` is one long query, which did not count itself as a blocker.

**Fix.** It now does. The load ends, and continues after its last chunk. A watchdog per chunk would cost a connection each.

**Test.** `InterruptedLoadTest.loadInChunksBlocksNoConcurrentIndex`.

**Cost.** One interruption per such statement. The watchdog's snapshot still holds back `VACUUM`, like that of a load without chunks.
