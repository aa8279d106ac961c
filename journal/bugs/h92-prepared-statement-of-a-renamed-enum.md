# H92: a prepared statement lost an enum's new labels when the enum was renamed

Found as a lead by an independent test of clients, with psycopg. It has no script.

**Cause.** An enum's OID is a hash of its name. A statement [took its new description](prepared-enum-labels.md) only if the OIDs were unchanged, so after
`ALTER TYPE ... RENAME` it returned to the labels of its preparation.

**Fix.** The comparison now treats an enum as text, which is how both formats send it. A binary array of an enum may carry a former OID.

**Test.** `SourceTypesTest.preparedStatementFollowsARenamedEnum`. **Cost.** None. A client that maps results by OID must look the type up again.
