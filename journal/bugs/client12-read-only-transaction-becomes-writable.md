# CLIENT12: a read-only transaction could become writable at any time

**Found by** an independent test of clients: `SET TRANSACTION READ WRITE` was accepted in a savepoint. It was also accepted after a query. PostgreSQL refuses both with `25001`.

**Cause.** Only the isolation level had such a check. **Fix.** `Transaction.setReadOnly` has it too.

**Test.** `SettingsTest.readOnlyTransactionBecomesWritableOnlyBeforeAQueryOrASavepoint`.
