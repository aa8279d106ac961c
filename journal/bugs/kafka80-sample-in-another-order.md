# KAFKA80: a new snapshot failed similar tables whose rows had not changed

**Found by** an independent test of the fix of [KAFKA64](kafka64-exchanged-tables.md). Two MySQL tables with equal columns and different readers needed two snapshots each time.

**Cause.** The first 1,000 rows of a snapshot need not be the mirror's first by key. MySQL reads a descending key or a covering index in that index's order, and old rows can have moved to an archive.

**Fix.** If a snapshot's sample shares no row with the first rows of either mirrored table, `ExchangeDetector` searches both whole tables for it. The table keeps its name only if its own mirror is the more similar one.

**Not chosen.** Accepting a tie, as for the first rows. Both mirrors have all rows of a table that is a subset of the other, so their exchange would pass.

**Cost.** One scan of each such mirrored table, where the source would otherwise need a second snapshot.

**Left.** A second snapshot is still needed if neither table keeps a sampled row, as for two counters or two emptied queues.

**Test.** `kafka/exchanged_tables_keep_grants.py --case mysql_unordered`.
