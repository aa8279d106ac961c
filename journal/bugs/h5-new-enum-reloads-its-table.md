# H5: an enum that was created and used in one transaction reloaded its table

An independent test of the PostgreSQL connector found this regression of b7-enum-label.md (tools/repro/postgres/new_enum_column_reloads_table.py).

**Cause.** Any label that the change's own transaction had written counted as possibly renamed.

**Fix.** A rename writes one row per command. So a label whose row shares its transaction and command with the type or another label comes from `CREATE TYPE`, and is accepted. It adds a subquery to a full reading.

**Test.** `ShardDifferenceTest.enumThatIsCreatedAndUsedInOneTransactionNeedsNoLoad`.
