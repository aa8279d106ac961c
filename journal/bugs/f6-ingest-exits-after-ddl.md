# F6: `ingest` exited on outdated definitions, and on its own redelivery after a rename

Found by an independent test of clients. Scripts: `tools/repro/clients/ingest_exits_on_stale_definitions.py` and
`tools/repro/clients/ingest_rejects_redelivery_after_rename.py`.

**Causes.** The first is that of [A5](a5-load-replaces-wrong-table.md). In the second, the reader knew only the progress at its start.

**Fix.** The reader asks for the current progress. If the transaction is saved only after its redelivery was rejected, the command
parses it again.

**Test.** `LiveSenderTest.ingestSkipsItsOwnRedeliveryAfterARenameAndFindsANewTableByItsExactName`. **Cost.** None.
