# Proving a PostgreSQL source's history

## Problem

A server that was restored from a copy of its directory has the same system id, timeline and slot. The connector compared
only WAL positions, so its error cleared once the restored server had written enough, and the mirror kept a row that the
server had lost.

## Options

| Option | Result |
| --- | --- |
| Store the error once it is seen | Misses a server that passes the saved position before the mirror connects. Not built. |
| Compare the replayed heartbeats with the saved watermark | The log raises timestamps, so a source whose clock went back would look diverged. Not built. |
| A marker table on the source | Needs a write privilege and DDL there. Not built. |
| Confirm the slot one saved position late, and require the last saved record again | Chosen. It needs no stored error: the check gives the same result on every node and after every restart. |

The fingerprint is 31 bits of the CRC-32C of the commit or heartbeat message, which holds a position and a microsecond
timestamp. It takes the low half of `SenderPosition.stateId`; the state's own checksum moved into its object. A position that
0.2.0 saved has no fingerprint, so the first connection after the upgrade checks only the position and the timeline.

Continuing on the connection that made the check saved one pass over the slot's WAL, but `PgbenchFaultTest` failed: the check
had consumed Relation messages, which the server sends once. The stream therefore starts on a second connection.

## Synchronous replication

With `synchronous_standby_names = '*'`, a commit waited for the mirror, which waited for that commit to become visible. The
slot advances only by a reported flush position, and that same position makes a receiver a candidate. Each confirmation is
therefore followed by a status without one, so a real standby is always chosen. If there is no real standby, the cycle
remains. After 1 s the connector then confirms the commit on a physical stream that has no slot. The first version confirmed
it on the source's slot, ahead of the log, so a session that ended in that moment lost the slot. Nothing then released the next
commit, which is the likely cause of the one run in which the test hung. The test now ends the session at that moment: the first
version hangs in 4 of 4 runs. The current one passed 80 plain repetitions, and 24 in which its WAL sender was terminated at random.

A test of `ACTIVATE` then hung on `TRUNCATE`, behind the lock of a throttled load. That is the same kind of defect, so loads
now end when they block a statement. The cost is that a table whose DDL is more frequent than its load is long never loads.

## Undecodable WAL

The server converts text to the client's encoding while it decodes, so one invalid byte failed the stream on every attempt.
A new slot gets past it, but reloads every table. That is only the fallback: for `SQL_ASCII` and the single-byte encodings with
gaps, the connector converts the text itself and fails one table.
