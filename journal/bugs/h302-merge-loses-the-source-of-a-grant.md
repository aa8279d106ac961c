# H302: the merge of a late node's role lost the source of a pending grant

**Found by** an independent test of the operator's tools, by reading. It has no script.

**Cause and fix.** `DefinitionMerge` rebuilt each grant without its `sourceId`, so a pending column grant no longer said which shard had migrated. It now keeps it.

**Test.** `CatalogMergeTest.pendingGrantKeepsItsSource`. **Cost.** None.

**Later.** [J10](j10-file-time-orders-a-late-drop.md) deleted the merge and its test.
