# B6: a renamed publication failed all tables

An independent test of the PostgreSQL connector renamed the publication (tools/repro/postgres/ddl_at_wrong_snapshot.py,
`late_publication_rename`). The first fix (b5-ddl-position.md) replaced the wrong answers with a refusal of every table until the name was back, which the script rejects too.

**Cause.** The source knew its publication only by name.

**Fix.** While no publication has the configured name, `PublicationReader` follows the OID that the saved mappings have. The configured name wins as soon as
it exists. A rename changes the publication's row, so the tables reload, which covers the changes that the server skipped.

**Test.** `DdlPositionTest.renamedPublicationIsFollowedUntilAnotherTakesItsName`. The script no longer accepts the refusal.

**Cost.** One more query per reading while the names differ.
