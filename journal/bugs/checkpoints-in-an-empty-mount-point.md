# A leader committed checkpoints to an empty mount point

**Found by** an independent test of the operator's tools: `tools/repro/operator/checkpoints_go_to_an_empty_mount_point.py`.

**How it showed.** While a leader's store was unmounted, its puts succeeded and the logs were truncated. After a restart with
the mount, the source could not be restored.

**Cause.** The directory store created whatever directories were missing, and an earlier refused start had left its upload
directory in the mount point.

**Fix.** The store checks for `owner/CLUSTER_ID` before and after each put, after each listing and when an object is missing.
Without that marker every request fails as in an outage.

**Rejected.** The root's inode number is not stable on all file systems.

**Test.** `DirectoryObjectStoreTest.emptyMountPointIsAnOutageAndReceivesNoObject`.

**Cost.** Two `stat` calls for each put.
