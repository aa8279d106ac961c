# J12: a connection changes a pooled session's settings

`source check` through PgBouncer in transaction mode left 19 settings in the application's session, including `search_path` and the isolation
level. It then advised `ALTER ROLE ... REPLICATION`, or passed if the pooler ignored that startup parameter
(tools/repro/postgres/source_check_changes_pooled_session.py). Every connection began with session-level `SET`.

| Option | Result |
| --- | --- |
| `SET LOCAL` everywhere | A source also needs session locks and backend process ids, so it still could not work |
| Settings in the startup parameter `options` | A pooler that is configured to ignore it would silently change the text of values |
| Send a replication command in the check | Protects only the check, and not `source compare` or an address that later leads to a pooler |
| Compare the cancel key's process id with `pg_backend_pid()` | Also refuses proxies that only route connections, and have their own keys |
| The same, and on a difference ask whether the startup parameters have the source `client` | Chosen. A direct connection pays one round trip. |

`PoolerCheck` runs before the first `SET` of every connection to a source or to the benchmark's PostgreSQL. A client cannot see a pooler's mode,
so session mode is refused too. A pooler that sends all of `application_name`, `client_encoding`, `DateStyle` and `TimeZone` in its own login is not detected.

The same fault existed towards the mirror: `source compare` and the Trino plugin set `snapshot_sources` for the session, so a pooler's next
client would have read one shard. They need no session, and now use `SET LOCAL`.
