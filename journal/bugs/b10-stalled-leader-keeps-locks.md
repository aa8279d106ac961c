# B10: a stalled leader blocked DDL and writes on the server

An independent test of the PostgreSQL connector paused the leader during a load. `ALTER TABLE` waited for its whole `lock_timeout` of 40 s, and an
`INSERT` behind it (tools/repro/postgres/stalled_leader_keeps_table_lock.py).

## Cause

Only the process that held the lock watched for blocked statements. Nothing watched `source compare`.

## Fix

`LockWatchdog` is one recursive query that runs on the server beside each load and comparison. It polls the locks, terminates the read's
backends once one has blocked a session for a second, and ends with them. An advisory lock marks those backends, by which a new leader also
ends its predecessor's. TCP keepalives end the idle connections of a node without power.

| Rejected option | Why |
| --- | --- |
| `idle_in_transaction_session_timeout`, `statement_timeout` | Neither ends a `COPY` that is blocked in a write. |
| `tcp_user_timeout` for loads | It cannot tell a stall from a throttled load, and a proxy defeats it. |
| Only the new leader terminates | A cluster of one node has none. |
| A `DO` block | A role can lack PL/pgSQL. |

## Test and cost

`ServerConnectionTest.serverEndsTheLocksOfAStalledReader`, on versions 15 and 18. A load holds one more connection, instead of opening one each second.
