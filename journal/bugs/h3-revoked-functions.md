# H3, H91: a restricted role passed the check, and then stopped the source

Found by an independent test of clients. Script: `tools/repro/postgres/revoked_function_stops_source.py`.

**How it showed.** Without `EXECUTE` on `pg_sleep`, every load failed with "This connection has been closed"; 0.3.0 mirrored that server. Without
`pg_terminate_backend`, or after `ALTER ROLE ... SET role` to a role without `REPLICATION` (H91), the source never started, as in 0.3.0.

**Cause.** The [lock watchdog](b10-stalled-leader-keeps-locks.md) sleeps on the server, and its failure only closed the load's connection. The check
tested one function's privilege, and tested `REPLICATION` for the login role, while the slot functions test the current role.

**Fix.** Without `pg_sleep`, the node repeats the watchdog's query itself. A watchdog that fails to start gives its own error. The check names each missing
administrative function and such a default role, with the statement that repairs it.

**Rejected.** Requiring `pg_sleep` would stop upgraded sources at their next load. Resetting `role` on each connection would break a setup
in which only the default role may read the tables.

**Test.** `SourcePrivilegeTest`.

**Cost.** Without `pg_sleep`, a stalled node's load keeps its lock until the next leader ends it. The check warns of that.
