# H201: a new source was `active` for a moment before its load

Found by following a lead from an independent test of the PostgreSQL connector. Script: `tools/repro/postgres/source_is_active_before_its_load.py`.

**Cause.** `system.sources` took the watermark from the most advanced replica, and the tables' states from the replica with the lowest node id,
which had not replayed the start of the load. It also read those states first.

**Fix.** It reads the watermarks first, and a source is `loading` while any replica is. Reporting `waiting` without a serving replica was a wrong guess, and changed nothing.

**Test.** `SourceRowsTest`. **Cost.** The state follows the slowest serving replica.
