# A1: a catalog put whose response is lost was applied twice

**Found by** an independent test of definitions: `tools/repro/definitions/catalog_put_applied_twice.py`.

**How it showed.** S3 stored a catalog version and its response was lost. Another node committed DDL before the retry
arrived. A swap of two tables then reported success and was undone, and `DROP TABLE t; CREATE TABLE t` dropped a row that had
been saved in the new table.

**Cause.** The S3 store recognized its own write by comparing bytes, but the next writer had replaced that version with a
tombstone. `CatalogService` took the refusal as proof that another node had won, and applied the edit again.

**Fix.** Every catalog records the random ids of its last 256 versions. After any put that is refused or fails,
`CatalogService.commitVersion` reads the newest catalog and looks up the id of the version that it tried to write. Its own id is
a success, and another id is the only result that repeats the edit. In every other case the outcome is unknown, and the error is
`08007`. This covers all callers of `update`, and both kinds of store.

**Rejected.** A tombstone that keeps the version's id changes a format that 0.3.0 compares byte by byte. Reporting `58030`
when the version is absent is wrong, because a delayed request can still create it.

**Test.** `AmbiguousCommitTest`, which includes a seeded history with lost, delayed and failed responses.

**Cost.** None: a refused put was already followed by that read.
