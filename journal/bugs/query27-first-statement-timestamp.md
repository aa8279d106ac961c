# QUERY27: `now()` differed from `statement_timestamp()` in a transaction's first statement

**Found by** an independent test of clients. PostgreSQL's manual says that the two are equal there.

**Cause.** The transaction and the statement each read the clock. **Fix.** The first statement takes the transaction's timestamp.

**Left.** The later statements of one message have their own timestamps, whereas PostgreSQL gives them all the message's. A `TABLESAMPLE` without a seed depends on that difference.

**Test.** `SettingsTest.firstStatementHasTheTimestampOfItsTransaction`.
