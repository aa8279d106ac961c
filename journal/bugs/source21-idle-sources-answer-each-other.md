# SOURCE21: two sources on one idle server kept writing heartbeats

**Found by** an independent test of the sources: `tools/repro/postgres/two_idle_sources_keep_writing_heartbeats.py`.

**Cause.** A server counted as idle only if its WAL ended at the source's own last heartbeat, so each connector answered the other's.

**Fix.** The WAL may also end at the position of the WAL sender's last keepalive, if the stream has had no message since that heartbeat. The snapshot must still be unchanged.

**What failed.** The first version was undone, because `interrupted_load_never_ends.py --case citext_key` stayed in a load. A load waits until the stream has passed its snapshot's position,
which only a written heartbeat does. So the rule is off while a load, a concurrent reload or a removal of rows waits (`FollowedTables.awaitsOffset`). It is also off after the message
with which a copy of the cluster tests whether a slot is in use.

**Before version 17** a heartbeat is a transaction, so the other's also changed the snapshot. There, another snapshot at the same WAL position now causes a reading of the catalog instead of a heartbeat, and the watermark advances if
that finds no DDL. Only refreshing the snapshot for the next heartbeat would stop the watermark beside a busy database. The stream also omits a transaction that has only others' messages, as a second source of the same database sends them.
A heartbeat without a transaction is no option, since only a commit with an id flushes it before `wal_writer_delay`.

**Tests.** `SourceFailureTest.twoIdleSourcesOfOneServerStopWritingHeartbeats` and `idleSourcesDoNotAnswerTheTransactionalHeartbeatsOfTheOldestVersion`.

**Cost.** An idle slot retains up to 1 MiB more.

**Second fix.** While both slots retained more, as behind an open transaction, each still answered the other at once (`--case retained_wal`). Such a slot now asks for a heartbeat at most every 5 s, so it releases its WAL up to 5 s later.
