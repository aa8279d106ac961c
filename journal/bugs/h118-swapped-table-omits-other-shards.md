# H118: a table that one shard swapped in two commits lacked the other shards' rows

Found by an independent test of the PostgreSQL connector. Script: `tools/repro/postgres/swapped_table_omits_other_shard.py`.

One shard renamed `t` to `t_old`, and then `t_new` to `t`. With a reading of the catalog in between, `t` returned only that shard's rows.

**Cause.** The first rename moved the mirrored table with all shards' bindings. The second gave the name to another mirrored table, and only
a newly created table awaited the other shards. A model of random renames showed a second form: a shard's table kept its previous mirrored
table although that now had the name of another of the shard's tables.

**Fix.** A table that takes a name awaits each source that binds the name elsewhere, for as long as that source has a table of that name. Otherwise
a name decides before the previous mapping. So `RELOAD TABLE`, which ends the wait, now loads the shard's table of that name instead of
omitting it, and a catalog that 0.3.0 left in this state repairs itself.

**Rejected.** Undoing the first rename gives the result of one transaction. But a name such as `import` is reused long afterwards, and would
take over the unrelated table with its views and grants.

**Test.** `NameMatchingTest`, whose model runs random creations, drops and renames on two or three shards with random readings. Of 60,000
seeds, none gave a table other rows than its namesakes'. They needed 87 `RELOAD TABLE` statements, as a shard that replays a cycle of renames
looks like one that begins an exchange. In 3, a table was still unreadable under its final name. In the one examined, it had kept an intermediate name, which `ALTER TABLE ... RENAME TO` on the mirror changes.

**Cost.** After a swap in two commits, the table fails until each shard has migrated.
