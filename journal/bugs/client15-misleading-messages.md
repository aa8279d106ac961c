# CLIENT15: four misleading messages

**Found by** the independent tests of the fixes after 0.5.0, as leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A password of only U+00AD gave an internal error. | The SCRAM library refuses a password that SASLprep makes empty. | The server hashes it as it is, like PostgreSQL. Clients with that library, such as JDBC and the ingest client without TLS, still refuse it. |
| A Parquet export of a short `numeric`, and a load of an empty row group, printed warnings. | The library warns about these valid files. | Its log level is `ERROR`. Exporting `INT32` instead would have changed the files' physical types. |
| A node that could not start on a full directory store named no path. | The error of a write has none. | The store adds the object's path. The node still does not start. |
| After `DROP SNAPSHOT`, a node logged that the snapshot was damaged. | A collector read its deleted objects with an older catalog. | It reads the newest catalog, and tries again if the snapshot has gone. |

**Tests.** `operator/misleading_messages.py` has the first three. The last did not recur in 240 drops under load, so only `RetainedObjectsTest` shows it, with the same message.
