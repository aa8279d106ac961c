# D14: queries waited for a stalled object store

Found by an independent test of definitions. Script: `tools/repro/definitions/queries_wait_for_object_store.py`.

**Cause.** An unknown name, and a query on finished sources, read the catalog from the store on the statement's own thread.

**Fix.** Both use the confirmation of [F2](f2-revoke-misses-paused-node.md), which reads on another thread, can be cancelled, and asks the
peers once the store has failed or been silent for 1 s. A shorter timeout would let a merely slow store hide DDL of a cut-off node.

**Test.** `CatalogConfirmationTest`. **Cost.** None measured.
