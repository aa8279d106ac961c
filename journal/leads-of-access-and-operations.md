# What became of the leads on definitions, clients and the operator's tools

Independent tests of release 0.3.0 listed these without a script. The table has those that could lose data, answer wrongly or admit someone.

| Lead | Result |
| --- | --- |
| `--keep` and `restore` mix the backups of several clusters | Reproduced and [fixed](h70-backups-of-several-clusters.md) |
| A re-created role sees its namesake's sessions | Reproduced and [fixed](h71-recreated-role.md), with three ways to log in with a replaced password |
| A dropped role's running script sets its namesake's password | Does not occur: the commit checks the role's id (`RoleIdentityTest`) |
| A volatile `DEFAULT`, `NOLOGIN` and an ingest stream, enum parameters, `truncate` with a key, repeated fields | [Fixed](leads-of-clients-and-definitions.md) |
| A new password does not end an ingest stream | Intended, as for a SQL session, and documented |
| `ACTIVATE` is not checked at `COMMIT` | [Fixed](a4-commit-resolves-names-again.md) |
| `FINISH` during a load | [Fixed](b9-b14-finish.md) |
| A script plans against the old catalog after its own early commit | Does not occur, by reading: `QueryRunner` discards the snapshot there |
| `1.250` beside decimal commas; a row above 30 MiB after the truncation | [Fixed](c8-source-load-misreads-values.md) |
| A failed `FETCH` skips rows | [Fixed](f3-access-control-exceptions.md) |
| `source load` across a table swap | [Fixed](a5-load-replaces-wrong-table.md) |
| `backup` by a limited role | Refused, by reading: `HttpRoutes` requires a superuser for every action |
| All nodes are ready while a source lacks a member | [Fixed](ready-with-one-log-copy.md) |
| A manifest without its position | Fixed, [for the pairing](position-of-another-checkpoint.md) and [for idle sources](a13-recovery-without-a-checkpoint-position.md) |
| A damaged old manifest stops `--keep` | [Fixed](a9-overlapping-backups.md) |
| `restore` misses a node that starts too early | [Fixed](a24-restore-refuses-a-valid-target.md) |
| Discarding rows of a finished source | [Fixed](discard-on-finished-source.md) |
| The objects of interrupted backups are never deleted | Open, by reading. It costs space only. |
| A restore does not start if a registered node dies | Open, by reading. It starts when that node returns, or with `admin recover`. |
| `DEFAULT coalesce(null, 3)`, the position after a `FETCH` portal with a row limit, multipart uploads with lost responses, a view on an enum after an upgrade from 0.2.0 | Not examined |
