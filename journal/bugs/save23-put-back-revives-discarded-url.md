# SAVE23: a put-back made a dropped source's URL readable again

- **Found by** reading the put-back procedure.
- **Symptom.** The copy has the salt under `secrets/` whose deletion had erased the URL, and the connector's state. Both stayed for good, and entered every later backup.
  So did the salt of a URL that `ALTER SOURCE ... CONNECTION` had replaced.
- **Cause.** Only the statement's cleanup deleted them, and its record is gone by then.
- **Fix.** A node saves the catalog that it replaces also if that has a discarded URL. The reconciliation deletes those salts, and the dropped sources' states.
  A backup has only the salts of its own catalog.
- **Rejected.** Deleting every unreferenced salt races with a statement that has written one and has yet to commit. Repeating the whole cleanup would connect to the former database.
- **Left.** What a put-back under 0.5.0 has brought back stays until an operator deletes it, or restores a new backup.
- **Test.** `PutBackTest.discardedUrlsOfTheCopyAreErased`.
