# H244: two exchanged tables fail after both shards have migrated

Found by an independent test of the connector, with `postgres/exchanged_tables_await_migrated_shard.py`. It is open, and no fix has been tried.

Both shards exchange two names through a temporary one. If the mirror reads the first shard's renames together and the second's one by one, both
tables fail with `55000` until `RELOAD TABLE`. Release 0.3.0 returns wrong rows instead.

By reading, `NameSuccession.followName` makes the tables await the first shard, whose names never change again.
