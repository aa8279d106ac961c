# WRITE30: a commit or a revocation succeeded although two of three nodes could not load it

- **Found by** an independent test of the cluster under disk and S3 faults.
- **Symptom.** The disks of two nodes were full, or those nodes were cut off while S3 refused only their reads of `catalog/`. A `DELETE` and a `REVOKE` on the third succeeded, and the two kept the old rows and rights.
- **Cause.** The fix of WRITE5 took two answers to probes in the store as proof that a node had loaded the catalog. A node answers before it reads, and whether or not that read succeeds.
- **Fix.** The answer has the node's loaded version, and only one with the commit's version counts. Otherwise the commit ends with `08007`.
- **Rejected.** Refusing queries on a node that has read a version which it cannot save. With all disks full, one failed commit would then stop every query.
- **Cost.** Version 2 of `probes/NODE_ID`. Earlier releases only compare that object and check its suffix, so it needs no feature level. Their own answers prove nothing, so a commit that is cut off from a majority of them ends with `08007`.
- **Test.** `NodeRegistrationTest.nodeThatAnswersProbesIsAStoreReaderOnlyOfTheVersionsThatItHasLoaded`, and `definitions/full_disks_miss_committed_changes.py`.
