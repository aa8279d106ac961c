# HANG21: a named snapshot waits for a later, stalled transaction (open)

- **Found by** an independent test of the core, once, after a leader change and an `ALTER TABLE`. `storage/snapshot_waits_for_open_transaction.py` repeats it.
- **Symptom.** A snapshot whose timestamp precedes an open transaction stays `pending` until that ends. It needs a restart, and rows that no checkpoint has yet.
  `ALTER TABLE` alone did not cause it. The snapshot became ready after the commit, and the source's watermark stands still for just as long.
- **Cause, by reading.** Replay stops before an open transaction. The entry that makes the new leader the uploader follows its fragments, so no checkpoint starts.
  The same holds if the previous checkpoint's entry is inside the transaction.
- **Failed attempt.** The leader logged that entry before its restore, to precede the sender's return. The script still failed, since the earlier fragments are in the log already.
- **Left to try.** Replay could apply the entries that control checkpoints ahead of an open transaction. That changes the order on which the deletion of objects relies,
  so it needs long runs of the simulator. Making the sender repeat its transaction, as a full log does, would fail large ones for the sake of a snapshot.
