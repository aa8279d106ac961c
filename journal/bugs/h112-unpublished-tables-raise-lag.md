# H112: unpublished tables raised the lag

An independent test of the clients mirrored one table of a database with 5,000 others. 168 of 200 queries missed `max_staleness = '50ms'`
(tools/repro/postgres/unpublished_tables_raise_lag.py).

**Cause.** Since [B5](b5-ddl-position.md), each batch waits for a checksum of the catalog, which read the rows of all tables. DDL on any of them also caused a full reading.

**Fix.** Each full reading also reads its `CatalogScope`, in the same snapshot: the published tables, their members and indexes, and the types that they contain. The
checksum reads only their rows. Whatever enters the scope first changes one of those rows, `pg_inherits`, the publication, or a published schema's dependencies.
`FOR ALL TABLES` and columns such as `regclass` add all of `pg_class` and `pg_type`.

A [transient member](b6-transient-partition.md) is outside the scope at both readings. `DroppedMemberFinder` already finds the relations with removed links, and now keeps a checksum of those.

**Rejected.** Skipping the checksum while the stream shows no DDL: the server omits transactions without published changes.

**Test.** `CatalogChecksumTest`. The script's 200 queries are now all answered.

**Cost.** One more query per full reading, and one per heartbeat while a removed link is not vacuumed.
