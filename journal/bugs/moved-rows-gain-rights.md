# Rows that a source moved gained rights

**Found by** an independent test of schema and default privileges against a PostgreSQL source's DDL, before their release.

| The source | The leak | Fix |
| --- | --- | --- |
| Renamed a schema | The mirror created a schema, on which `PUBLIC` had the revoked `USAGE` again. | The new schema gets the old one's `USAGE`. |
| Renamed a schema, and created it and its table again | The same leak, through a new mirrored table. A second test found it after the first fix. | The same |
| Detached a partition, or renamed a table and reused its name | The rows moved to a new mirrored table, and default privileges let a role read them. | The role keeps that grant only if it had one on the former table. |

Copying all of the schema's rights was rejected: a move out of a role's own schema would give that role the new one.

**Test.** `MovedRightsTest`.
