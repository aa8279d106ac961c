# B4: a load copied from the former primary

An independent test of the PostgreSQL connector listed two hosts, promoted the second, started the first again and reloaded a table. The mirror
got the former primary's rows (tools/repro/postgres/load_reads_former_primary.py).

## Cause

The driver chose a host for each connection, and took the first that was not in recovery.

## Fix

`SessionConnections` opens all connections of a session on the host of its first, and requires the same timeline and postmaster start time,
which also covers a DNS name or a proxy that moves. A mismatch ends the session, and the next one checks the history. Pinning alone would
leave each new session on the former primary, so `PrimarySelector` connects to all hosts at once and takes the highest timeline. The system
identifier is no help, because a standby shares it.

## Test and cost

`ServerConnectionTest.sessionKeepsItsServerAndANewOneChoosesTheHighestTimeline`. Each connection runs one more query. A listed host that does
not answer delays each session's start by 1 s. A former primary is still chosen if the new one is unreachable; the history check then stops
the source, unless the mirror has applied nothing since the promotion.
