# B20: an often interrupted load never ended

An independent reading of the PostgreSQL connector found that each change of leader, lost connection or blocked DDL restarted a load from its first row
(tools/repro/postgres/interrupted_load_never_ends.py).

**Cause.** A load had one snapshot and a local spool, and neither survives an interruption.

**Fix.** After an interruption, `ChunkCopier` copies about 4 MiB at a time in the order of the key, each chunk under its own snapshot. One transaction of the log has
the chunk, the spooled changes to its keys, and the state with its last key. The stream applies changes up to that key directly (`LoadedPrefix`), so a new leader needs no spool.
An update that moves a key across the bound becomes a delete or an insert. The source compares the keys, in batches, because only it has their collations.

Page ranges cannot be resumed, because a change does not tell its page. Hash ranges need a full scan each.

`KeyOrder` names the operators of each type's default operator class, since the connector's search path would compare `citext` as text. A row comparison takes them from one
schema, so a key such as `(integer, citext)` is read as several index ranges. If keys repeat in children or partitions, a chunk includes all rows of its last key.

From feature level 4 on, a key column of a type such as `regclass` is ordered by its text, which needs no parsing. Each chunk then scans the table.

So is the whole key if the connection cannot safely parse it: with a nested domain whose `CHECK` another role controls, or a type without `USAGE` on its schema or without `>`. A `GRANT` can change those
conditions during a load, which would skip rows, so the saved last key has a further element that identifies that order.

**Test.** `InterruptedLoadTest` ends the load's connections, or the stream, after each quarter of the table, under writes.

**Cost.** A resumed load uses one connection and the key's index, and writes the state for each chunk. Its speed was not measured. It needs feature level 2.
