# HANG21: a named snapshot waited for a later, stalled transaction

- **Found by** an independent test of the core, once, after a leader change and an `ALTER TABLE`.
- **Symptom.** A snapshot whose timestamp preceded an open transaction stayed `pending` until that ended. It needed rows that no checkpoint had yet.
- **Cause.** Replay stops before an open transaction. No checkpoint started if the entry that makes a new leader the uploader was inside it, or the entry of the previous checkpoint.
- **Fix.** When a checkpoint is due, and none has everything before the transaction, the uploader applies those two kinds of entries early. They do not depend on the fragments, and
  keep their own order. So one checkpoint's cut can precede the entry of an earlier one, and announcements of files that it has replaced. A replica that restores it skips both, and
  the log never returns to the earlier name. Release 0.5.0 does not, so the fix needs feature level 4.
- **Cost.** At most one more checkpoint for each such transaction. A follower adopts the skipped announcements' files from the next checkpoint.
- **What failed.** The leader logged its assignment before its restore, to precede the sender's return. The script still failed, since the earlier fragments are in the log already.
  Making the sender repeat its transaction, as a full log does, would fail large ones for the sake of a snapshot.
- **Tests.** `OpenTransactionCheckpointTest` and `storage/snapshot_waits_for_open_transaction.py`. The simulator required a cut after the uploader's assignment, as a proxy for its term.
  It now compares the term in the checkpoint's name, and requires a cut at or after the last transaction boundary before the assignment.
