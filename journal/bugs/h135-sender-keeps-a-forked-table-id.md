# H135: after a put-back, a running sender saved one table's rows into another

**Found by** an independent test of the fix of A14: `tools/repro/operator/sender_keeps_forked_table_id.py`.

**How it showed.** Node 3 created table `note` alone, and a sender encoded a row for it. A copy of the store was put back in place. On nodes 1 and 2, table
`invoice` took the same id and version, and then received that row. Two `ADD COLUMN` statements did the same to a value (`--column`).

**Cause.** A batch names a table by its id and version. A node described a table that only it and the object store had, so both could be assigned again.

**Fix.** A node describes its tables and sources only once the nodes that have them on disk are a majority of the data nodes or of
a source's members. A start on a copy waits for one of every such majority, and so keeps those ids. Until then the node closes the connection, and the client
retries as in an outage, even at its first contact. This also covers the clients of 0.3.0, column changes, and a put-back that no node detects.

**Rejected.** A new incarnation after a detected rollback would reload every PostgreSQL source, and would cover neither an old client nor an undetected put-back.
Exempting the sources that a node knew at its start would miss one that it had created alone before a restart.

**Left**, by reading. The majority is one of the newest catalog, while the nodes on the copy wait by theirs. If nodes joined or a source was placed while all of those were down, the two
need not intersect. The manual's first step therefore stops the senders.

**Tests.** `IsolatedIngestTest.tableIsDescribedOnlyOnceAMajorityHasIt`, `IngestClientTest.firstContactWithANodeThatLacksAMajorityIsRetriedForLonger`.

**Cost.** After a restart or a change of tables, a node describes none until it has reached such a majority, without which nothing can be saved either.
A client of 0.3.0 that starts meanwhile gives up after three attempts, as if no node ran. Each catalog version is compared with the previous one.

**Later.** [J10](j10-file-time-orders-a-late-drop.md) reproduced the remaining case, and fenced its sender.
