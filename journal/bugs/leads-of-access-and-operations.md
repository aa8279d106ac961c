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
| The objects of interrupted backups are never deleted | Fixed: `--keep` deletes an object that has had no manifest for a week (`BackupStoreTest`). Deleting at once would take a running backup's objects. |
| A restore does not start if a registered node dies | Reproduced; nothing is lost. The nodes now log the remedy, `admin recover`, which `tools/repro/operator/restore_with_a_dead_node.py` runs. A takeover by timeout was rejected, because a paused node could then start the sources a second time. |
| Ingest logins do not wait for the lease on rights | Reproduced and [fixed](ingest-on-an-isolated-node.md) |
| `DEFAULT coalesce(null, 3)` is ignored | Intended and documented for a new table, so a log may rely on it. `ADD COLUMN` refuses it (`DefinitionTest`). |
| The position after a `FETCH` portal with a row limit | Reproduced and [fixed](partly-read-fetch.md) |
| A cursor or a single statement reads NULL for a dropped column | [Fixed](c1-snapshot-loses-its-definitions.md) in the scan that all of them use; `RandomHeldSnapshotTest` includes cursors |
| `RENAME TO` ends an `ingest` that uses the former name | A refusal that names the table, and loses nothing |
| The last transaction before a sequence gap is saved but not visible | No wrong answer: the missing transaction can have the same timestamp, so the watermark stays before it |
| Listings of over 1,000 keys | Complete, by reading: `S3Bucket` uses the SDK's paginator |
| Warm caches after a copy of an S3 store is put back | Not reproduced: the nodes keep their terms, which are part of each object's name (`tools/repro/operator/put_back_s3_with_warm_caches.py`) |
| Multipart uploads with lost responses | No loss: each request is repeated, and a lost completion fails the put (`S3BucketTest`) |
| A view on an enum after an upgrade from 0.2.0 | No wrong answer: it answers as PostgreSQL does, or fails with `42883` until it is replaced with a cast (`tools/repro/operator/upgraded_view_of_an_enum.py`) |
