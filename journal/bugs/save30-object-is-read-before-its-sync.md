# SAVE30: a directory store's catalog version was read before it was durable

- **Found by** an independent test of the cluster under overlapping faults, by reading the code.
- **Symptom.** None was seen on a cluster. A power loss could take a version that nodes had adopted, which then looks like a put-back and fences the senders.
- **Cause.** A conditional put links the object and then syncs its directory. Another node could read it in between. If that sync failed, the writer read its own version back and reported the commit.
- **Fix.** The upload keeps its link until the sync has succeeded. A `get`, or a refused conditional put, that finds an object with two links syncs the directory itself.
- **Rejected.** A sync in every `get`: on ext4 it forces a commit of the journal, and nodes read the store every few seconds.
- **Cost.** One `stat` for each `get`. A failed sync leaves its upload, which a later start or `VACUUM` deletes.
- **Test.** `DirectoryObjectStoreTest.objectIsSyncedBeforeAnotherCallerLearnsOfIt`.
