# A node of a copied cluster overwrote the original's catalog

**Found by** an independent test of the operator's tools:
`tools/repro/operator/node_of_a_copy_overwrites_the_original_catalog.py`.

**How it showed.** A staging node started once with the original's `object_store`. It stored its own catalog there, the
original's nodes stopped, and a source that staging had dropped was gone.

**Cause.** A copy's catalog descends from the original's, so the node took the store for an outdated one and repaired it.

**Fix.** Before it reads or repairs anything, a node compares the incarnations. It refuses an older incarnation's store at
that incarnation's own location, and a newer one's store in which its id has another disk.

**Rejected.** Refusing every other incarnation would forbid putting back the same copy twice, and the later nodes of any
put-back.

**Test.** `NodeRegistrationTest.nodesOfAClusterAndOfItsCopyRefuseEachOthersStore`.

**Cost.** One more read of the catalog at each start.
