# Trino would have repeated the rows of a writable table

**Found by** reading the plugin's split code, before the release of writable tables. It was not reproduced with Trino.

The plugin sends one query per source for each table. A writable table ignores `snapshot_sources`, so each query returned all its rows.

**Fix.** The plugin sets `as_of_timestamp`, which a writable table cannot honor, and the server now refuses that with `0A000`.
One split per writable table was rejected: released plugins would stay wrong, and two tables would not be read at one commit.

**Test.** `TableFileTest.unenforcedClausesAreRefused`.
