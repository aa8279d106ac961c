# SOURCE60: a replication slot passed the saved position

- **Found by** an independent test that ended sessions during random migrations. Release 0.5.0 has it too.
- **Symptom.** After a reconnect, the source stopped until `RELOAD`: "replication slot ... is at ..., after the saved position ..., so changes are missing".
- **Cause.** The log stores a position only with a complete transaction or a heartbeat. `LogWriter` took that of every acknowledged batch as saved, also of a fragment and of an early part of a large row's batch.
  A transaction without a mirrored change, or a withheld heartbeat, advances the position without a batch. If a fragment followed it, the connector confirmed a position that the log lacked.
- **Fix.** Such a batch no longer changes the saved position. That also delays the deletion of the connector's earlier states, for every kind of database.
- **Cost.** None.
- **Tests.** `LogWriterTest` and `postgres/slot_passes_saved_position.py`.
