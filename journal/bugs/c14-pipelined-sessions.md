# C14: an error undid `DISCARD ALL`, and a disconnect went unnoticed

Found by an independent test of clients. Script: `tools/repro/clients/pipelined_session_mismatches.py`.

**Causes.** The reset was part of the implicit transaction. The check for the end of the stream looked only 8 KiB ahead.

**Fix.** A rollback now returns to the reset settings. If unread messages fill the buffer, the check writes a constant
ParameterStatus, which fails once the client is gone. A larger buffer would only have moved the limit.

**Tests.** `ConnectionLifeCycleTest.laterErrorOfAPipelineDoesNotUndoDiscardAll` and
`queryStopsWhenItsClientDisconnectsBehindALongPipeline`. **Cost.** None.
