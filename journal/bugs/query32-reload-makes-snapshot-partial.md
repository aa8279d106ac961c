# QUERY32 (open): a later reload leaves a named snapshot without a table

**Found by** an independent test of named snapshots. The snapshot is `partial`, and queries on the table fail with `55000`. No answer is wrong.

**Cause.** A snapshot stores its definitions once all sources have passed its timestamp. If a source rewrites a table before a late one has done so, those definitions already refuse every timestamp before the rewrite was read. `RELOAD TABLE` alone does not cause it.

**Not tried.** Storing each source's validity when that source passes the timestamp. It refers to a table's columns, which the late source can still migrate, and a mismatch would turn this refusal into a wrong answer.

**Script.** `storage/reload_makes_snapshot_partial.py`.
