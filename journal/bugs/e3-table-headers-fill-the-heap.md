# E3: many CREATE TABLE statements exhausted the heap

Found by independent tests of the log and of its limits (`tools/repro/log/table_creation_exhausts_heap.py` and
`tools/repro/stress/idle_sources_keep_every_ddl_entry.py`). With 48 sources whose senders had not started, a `1g` node stopped at about
1,000 tables, and again at each start.

## Cause

Each statement logs a Tables entry in every source, and its header lists all tables. Headers stay on the heap, and were counted as 150
bytes each. A source without a watermark never truncated them (`d2-abandoned-first-transaction.md`). Each decoded header was also a tree
nine times its size, of which `CommittedLog` keeps one per 64 entries.

## Fix

- All sources log the same header for a statement, so a node keeps one copy (`HeaderPool`), also while it recovers its log.
- The pool's bytes count against the headers' share of the heap, which brings checkpoints forward.
- `ControlWriter` merges statements into one entry while the previous one is uncommitted, or the source's headers take half of that share.
- `TableVersions` reads the versions from the header in place.

A header that lists only the changes was not chosen. It needs a new format, and would not have helped a log that 0.3.0 has written.

## Tests

`TableDefinitionLogTest.headersOfManyStatementsStayWithinTheirShareOfTheHeap` and `FirstCheckpointTest`.

## Cost

Looking up a table's version is a binary search, as before. After hundreds of statements without a checkpoint, a source opens no new epoch
until it has one.
