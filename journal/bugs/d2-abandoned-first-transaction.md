# D2: a rejected first transaction filled the log for good

Found by independent tests of the log and of its limits (`tools/repro/log/abandoned_first_transaction_fills_log.py` and
`tools/repro/stress/abandoned_first_transaction_fills_log.py`). A new source's initial load was rejected at its last row and sent
again. The second attempt filled the log, and no source saved anything, also after a restart of all nodes.

## Cause

Only a checkpoint frees fragments and Tables entries, and a source without a watermark wrote none. That rule protected the checkpoint
of a lost log from an empty successor (`recovery.md`). The heartbeat that would have lifted it was refused by the full log.

## Fix

`FirstCheckpointGuard` asks the object store instead. A log with neither a watermark nor a checkpoint may write one unless the store
has a checkpoint that holds a watermark, or one whose position is missing or unreadable. In that case `system.sources.error` says so.

Not counting abandoned fragments as changes would not have been enough, because the first Tables entry alone prevents truncation.

## Tests

`FirstCheckpointTest.abandonedFirstTransactionIsTruncated`, and `emptyLogKeepsACheckpointWithoutAReadablePosition` for the guard.

## Cost

A source without a sender writes a small checkpoint after DDL, and lists its objects once before the first.
