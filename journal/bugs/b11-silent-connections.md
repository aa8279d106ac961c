# B11: silent decoding, silent connections, and a leader that is cut off

An independent test of the PostgreSQL connector made the server decode for 90 s without output. The stream timed out after 60 s and started again
without end (tools/repro/postgres/silent_decoding_never_finishes.py). A later test found the opposite: connections that a proxy had silently lost
stopped the source for 60 s, or for hours during the creation of a slot. It also cut only the leader off from the server, and no node took over
(tools/repro/postgres/partition_from_server_stops_source.py).

## Cause

Silence on the stream was taken for a failure, and nothing else detected one. The log's leadership ignored the connector.

## Fix

- The stream has no timeout. The heartbeat's connection, which always gets a prompt reply, has one of 10 s and opens before the slot is created.
  Once a second it lists the session's backends, and closes each connection whose backend is gone. Asking the WAL sender for replies was
  rejected: inside a transaction it reads them only every half `wal_sender_timeout`, or never.
- After a failure, `ServerProbe` connects every 2 s until it succeeds. Two failures set the member flag `CONNECTOR_CUT_OFF`, which ranks the node
  below the other serving one. Release 0.3.0 ignores the flag.

## Tests and cost

`ServerConnectionTest.onlyTheHeartbeatsConnectionTimesOutAndItClosesTheLostOnes` and `CutOffConnectorTest`. A server whose WAL flush takes over
10 s now restarts the session. An outage of the server moves the leadership once or twice. If only the member that does not serve can connect, the
source still waits.
