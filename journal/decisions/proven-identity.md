# Rights follow only a proven identity

**Problem.** A mirrored table follows a name, and so do its grants, policies, views and excluded columns. When a source gave the name to a table that the mirror could not identify, the connectors guessed whether
it was the same one. Each guess was added for one leak and left the next:

| Guess | It missed |
| --- | --- |
| A PostgreSQL table that is newer than the source is a rebuild | [A new table with secret rows](../bugs/access38-newer-table-gets-grants.md) |
| A rebuild with the same column names has the same columns | [An exchange of two names](../bugs/save82-rename-before-unseen-rebuild.md) |
| Tables with equal row counts and first 1,000 rows have kept their names | [A difference in row 1,400](../bugs/kafka64-exchanged-tables.md) |
| An unchanged `CREATE_TIME` rules out a rebuild | One within the same second |

In each case the harmless history and the leak leave the same evidence, so no further guess can tell them apart.

**Decision.** Only an OID or DDL that the connector has read proves an identity (`UnprovenTables`). Any other table is loaded, and gets a refusal in the catalog if a role could gain data by it.
`ALTER SOURCE ... CONFIRM` removes that. The guesses are deleted: `ExchangeDetector`, `RowSampler`, `TableSubstitution`, `UnfollowedRenames`, `KnownColumns`, `LostRenames`, `TableExposure` and MySQL's creation times.

| Option | Why not |
| --- | --- |
| End the grants | A harmless rebuild would destroy them, which was [H115](../bugs/h115-migrations-break-views-and-grants.md). It remains the rule during an upgrade, because 0.6.0 cannot enforce a refusal. |
| Fail the table without loading it, until `RELOAD TABLE` | The superuser could not look at the rows, and the confirmation would start hours of loading. A Kafka source would need another snapshot, which is unproven again. |
| Let a second snapshot confirm | Nobody has decided anything by it: it is the remedy of most other failures too. |
| Refuse whenever a role has a grant | A role with default privileges and no restriction would get the same rows under any other name. |

**Cost.** One confirmation per shard after a cut-over of a restricted table, and one per source after a lost log, a dump or any new snapshot of MySQL through Debezium.

**What remains.** `UnprovenColumns`, `OrphanedTables` and the ambiguity of `TableSuccession` still compare names. They only refuse answers that could lack a shard's values, and decide no right.
The values of an excluded column are stored, unreadable, if a gap has given them a mirrored name.

**An independent test** on real servers found no leak, and no needless confirmation:

| Source | A role never read the other table's rows | No confirmation was needed |
| --- | --- | --- |
| PostgreSQL | Swaps with an unpublished, an excluded or a mirrored table, in one or several transactions, on one of two shards or during an outage. A grant to `PUBLIC`, a view, a refresh, a subscription, and queries on three gateways during the swap. Afterwards a change of the key or its type, a rename, a restart, `FINISH`, and a named snapshot from before the confirmation. | `VACUUM FULL`, `CLUSTER`, `TRUNCATE`, rewrites, a new key, `SET LOGGED`, renames, `RELOAD` |
| MySQL | Exchanges, a detour through another database or gh-ost's names, pt-online-schema-change's cut-over, `CREATE TABLE ... SELECT`, a copy without a key, and an exchange in a purged log | `OPTIMIZE`, table copies, `CONVERT TO`, `PARTITION BY`, a new key, `TRUNCATE`, `RELOAD`, a failover, a rebuild during an outage |

An excluded column that was renamed before an unseen rebuild failed a superuser's queries too, and `DROP COLUMN` before the confirmation removed it.
