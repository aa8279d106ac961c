# D6: a transaction that was piped line by line filled the log

Found by an independent test of the log. Script: `tools/repro/log/streamed_transaction_fills_log.py`.

**Cause.** `ChangeLogReader` flushed at each pause of its input. Each fragment is a log entry, and the log bounds its entries.

**Fix.** A pause flushes only if the batch has a committed transaction.

**Test.** `ChangeLogReaderTest.pausesInsideATransactionEmitNoFragments`.

**Cost.** Up to 1 MiB of an open transaction is sent at its commit instead of before it.
