# F9: an idle `ingest` kept every heartbeat

Found by an independent test of clients. Script: `tools/repro/clients/idle_ingest_retains_heartbeats.py`.

**Cause and fix.** Input was released only at saved commits. It is now also released at heartbeats that the watermark has reached.

**Test.** `LiveSenderTest.idleIngestKeepsNoSavedHeartbeats`. **Cost.** None.
