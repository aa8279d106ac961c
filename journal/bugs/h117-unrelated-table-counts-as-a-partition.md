# H117: an unrelated table made a partitioned one refuse snapshots

**Found by** an independent test of the fix of B6: `tools/repro/postgres/unrelated_ddl_blocks_partitioned_table.py`. A held `as_of_timestamp` failed with `55000` after `CREATE TABLE` with defaults.

**Cause.** A former partition was recognized by its replaced `pg_attribute` rows, under any names. Each default replaces one too.

**Fix.** Both the table and the parent must also have a deleted row in `pg_inherits` (b6-transient-partition.md). So must the possible parents of a streamed relation that no reading saw.

**Test.** `DdlPositionTest.linksThatAddNoRowsRefuseNoSnapshot`.

**Cost.** Three more queries after such DDL.
