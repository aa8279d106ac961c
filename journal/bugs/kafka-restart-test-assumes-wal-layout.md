# `KafkaRestartTest` assumes a WAL layout that it does not enforce

**Found by** a run of the whole suite: one of the test's four damaged sources reported no error within two minutes. That run kept no details.

**Cause.** Debezium [skips changes](debezium-restart-after-begin.md) only if a change starts at the LSN where a concurrent commit ends. The test sent the
change right after that commit, but PostgreSQL's background processes write WAL too. Its `pg_switch_wal()` just before can only have widened the interval.
With a record between the two, Debezium sends the whole transaction, and the source is right to report nothing.

**Evidence.** With `pg_log_standby_snapshot()` between them, the topic had each change once, and the source stayed `active`. In the same run, 1,392 bytes
of WAL came between them in a second database without an injection, with the same result. That the failed run had this cause is an inference.

**Wrong guesses.**

- The worker is killed before it has stored a snapshot's offset. In two runs, each snapshot was over 70 s old.
- The failed task has not advanced its slot. With an older slot, Debezium still skips the changes, and the source still stops.

**Fix.** Before it commits, the test reads the WAL with `pg_walinspect`, and rolls the transaction back unless the two records are adjacent. Its
assertions, timeout and rows are unchanged. It passes with a record injected into the first two attempts of each transaction.
A timeout of `Waits.waitUntil` now has the last failure in its own message, which is all that Maven's summary prints.
