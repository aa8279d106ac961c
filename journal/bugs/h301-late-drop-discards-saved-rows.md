# H301: the merge of a late node's `DROP TABLE` discarded rows that were saved after it

**Found by** a review of the fix of [A14](a14-put-back-store-forks-the-catalog.md), and reproduced by `tools/repro/operator/late_drop_discards_saved_rows.py`.

**How it showed.** Node 3 dropped a table alone. After a put-back, nodes 1 and 2 saved 1,000 more rows in it. The table vanished when node 3 started.

**Cause.** The merge looked for conflicts among definitions only. Saved rows change no definition.

**Fix.** A late node that has dropped a table, a column or a source is refused, with the list of its changes. The operator decides whether to repeat them.

**Not a bug.** `ADD COLUMN` on both histories assigns one column id twice, but the merge refuses a table that both have changed.
Only a running sender could carry that id across, which is [H135](h135-sender-keeps-a-forked-table-id.md).

**Tests.** `CatalogMergeTest.conflictIsRefusedWithoutAChange` and `droppedColumnIsRefusedAlthoughTheStoreHasNoChange`. The case of a late `DROP SOURCE` expected a merge, and now expects the refusal.

**Cost.** Such a node needs an empty data directory.

**Later.** [J10](j10-file-time-orders-a-late-drop.md) deleted the merge and its tests.
