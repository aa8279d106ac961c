# H35: with two shards, a renamed column loses its grant

**Found by** an independent test of the fix of H8: `tools/repro/postgres/view_and_grant_migrations.py`. It is open.

**Cause,** by reading. After the first shard has renamed `price` and added another, the second shard's `price` moves to the new mirrored column,
and later back. The move back counts as data of an ungranted column, so `GrantRevoker` ends the grant. `GRANT` restores it.

**Not attempted.** The fix of H8 stays, because without it a role could read a column that it was never granted.
