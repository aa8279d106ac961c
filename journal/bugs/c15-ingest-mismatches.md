# C15: a closing heartbeat covered a rejected commit, and `"Parcel"` went to `parcel`

Found by an independent test of clients. Script: `tools/repro/clients/ingest_minor_mismatches.py`.

**Causes.** The closing heartbeat ignored the timestamp of the discarded transaction. The lower-case lookup ran on cached definitions.

**Fix.** The heartbeat is omitted if that timestamp equals the last commit's. The first use of each spelling that matches only in
lower case fetches the definitions again. A spelling that has already meant `parcel` keeps that meaning until the next fetch.

**Tests.** `ChangeLogReaderTest.closingHeartbeatDoesNotCoverADiscardedTransaction` and
`LiveSenderTest.ingestSkipsItsOwnRedeliveryAfterARenameAndFindsANewTableByItsExactName`. **Cost.** One fetch per such spelling.
