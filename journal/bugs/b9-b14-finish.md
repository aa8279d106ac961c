# B9, B14: FINISH discarded commits, and left a loading table unreadable

An independent test of the PostgreSQL connector ran `FINISH` directly after an insert of 500,000 rows, and the mirror kept none
(tools/repro/postgres/documented_mirror_differences.py, `finish_discards_commits`). During a reload, `FINISH` left the table at `55000` for
all shards, and no statement could repair it (tools/repro/postgres/finish_during_load_blocks_table.py).

## Cause

The statement only set a flag in the catalog, which stopped the connector wherever it was.

## Fix

`SourceFinisher` reads the server's clock, waits until every serving replica has passed that time, and then requires that nothing loads or has
failed. `COMMIT` of a longer transaction repeats that. A pushed source is refused during its load too.

A check alone leaves a race with a reload that begins just after it. So the connector raises the table's `validFromMicros` before it discards
rows, by one microsecond if no DDL is involved, and fails if the source is finished by then. The statement's edit fails if that value differs
from the one that it checked. The catalog's conditional write orders the two. A finish request in the catalog, which the connector would
complete, was the alternative; it needs a new format, and cannot return a refusal to the client.

Refusing whenever the server is unreachable would have removed the only way to keep a dead shard's rows, so `FINISH FORCE` skips the wait. It is
still refused during a load.

## Tests and cost

`FinishTest`. The race itself has no test. `FINISH` takes as long as the lag, and a loaded table that fails costs one catalog write.
