# An excluded column was mirrored again in a new table

An independent test of the clients dropped a column on the mirror, and then detached a partition or renamed and replaced the table on the
source. The new mirrored table had the column and its values (tools/repro/postgres/excluded_column_is_mirrored_again.py).

**Cause.** The new table inherited the exclusions, but was created with every column, and a column that exists ends its exclusion.

**Fix.** It is created without those columns, unless its key needs them. A new inheritance child takes its parent's exclusions too.

**Test.** `ShardDifferenceTest.excludedColumnStaysOutOfANewTableWithItsRows`.

**Cost.** None. A table that 0.3.0 created in this way keeps the column until it is dropped there.
