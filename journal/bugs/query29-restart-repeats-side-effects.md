# QUERY29: a restarted query repeated its side effects

**Found by** reading the fix of HANG61. A query that appends `x` to a setting, and then loses its memory to another role, left `xx`.

**Cause.** A query that has returned no row starts again after a preemption, a stalled store or a lost snapshot, with the session as its first attempt had left it.

**Fix.** Each attempt, and each new planning of the statement, begins with `undoSideEffects`, which restores the settings. A thread of a cancelled attempt can outlast that, so each effect checks its task under the same lock.
A signal cannot be undone, so a query that has sent one fails with `55000` instead. `pg_sleep` is repeated, which only takes time.

**Rejected.** Never restarting a query with a side effect: it would keep memory that another role is owed, or fail where it answers today.

**Tests.** `ResourceGroupTest.preemptedQueryChangesASettingOnce` and `preemptedQueryDoesNotRepeatASignal`. The other two causes of a restart pass through the same call, and have no test of their own.
