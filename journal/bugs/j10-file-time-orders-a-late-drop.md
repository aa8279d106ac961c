# J10: a file's modification time decided whether a late node's `DROP TABLE` applied

**Found by** comparing the code's assumptions with `cp`, and reproduced by `tools/repro/operator/late_drop_trusts_file_time.py`.

**How it showed.** A gateway dropped a table alone. An older store was put back in place, and the other three nodes saved 1,000 more rows in that table.
The gateway's directory was moved with `cp -r`. When it started, it stored its newer catalog, and the table vanished. After `cp -a` it was refused.

**Cause.** The node compared the modification time of its catalog file with the recorded start times of the others. This was the third rule for late nodes,
after the merge of [A14](a14-put-back-store-forks-the-catalog.md) and its exception in [H301](h301-late-drop-discards-saved-rows.md).

**Fix.** No time is compared, and nothing is merged (`StoreAdoption`).

- A node whose catalog has forked from the store's waits.
- A node whose catalog drops data records its version ids in the store. It waits until the nodes without that version are no majority, of the cluster or of any source,
  and so have saved nothing. A node deletes its record before it runs.
- A waiting node serves `admin adopt-store`, which prints the differences and selects a history.

**Options.**

| Option | Result |
| --- | --- |
| Store the time inside the catalog | It survives `cp -r`, but still compares two machines' clocks. |
| Record each start in the catalog | A stale node that starts first on an undetected put-back would then fork every newer node, including those with the saved rows. |
| Keep the merge for forks without a drop | It saves repeating a lone node's DDL, at the price of renumbered ids and a conflict analysis that had lost data twice (H301, H302). |
| Let a forked node's history replace the store's | The store's checkpoints can use the same table ids for other tables, and `admin recover` would load them. Putting the copy back again removes those checkpoints, so the command names that remedy. |

**Two traps.** The waiting node has not registered, so an empty node took the copy for a drill, as in [H300](h300-empty-node-ends-the-wait-on-a-copy.md); its record now counts as evidence of a put-back.
And `--history store` writes a catalog version, which would fork the nodes that have yet to start; it therefore needs a running node.

## The rest of H135

[H135](h135-sender-keeps-a-forked-table-id.md) left two majorities that need not intersect. `tools/repro/operator/sender_outlives_its_history.py` shows it: `admin recover --lost-nodes 1,2` makes node 3
a majority, which describes a new table to a sender. After the put-back, nodes 1 and 2 give that id to another table.

A new incarnation would stop that sender, but would also reload every PostgreSQL source. So the catalog has a separate `senderFenceId`, which nodes append to the incarnation id that they show to senders.
The clients of 0.4.0 already compare that id. A detected put-back in place sets it, and so does `--history store`. That write forks a newer node that starts a moment later, so it first waits 8 s for absent nodes.

If none of the first nodes is newer than a copy that was put back in place, no node detects it (`--undetected`). So the client also remembers the id of the catalog version that described
its tables, and starts a session only with a node whose history has it (`DescribedHistory`). A majority holds that version, so an ordinary failover does not wait for it.

Three drafts of the script showed nothing: `ingest` refuses a row that arrives after the put-back by its table's name, and a sender that starts without a quorum encodes no row.

**Left.**

- A client of 0.4.0 is fenced after an undetected put-back only by `admin adopt-store`. The procedure's first step therefore still stops the senders.
- A paused node, and a fork more than 256 versions ago, were fixed later: see [J18](j18-paused-node-restores-its-drop.md) and [the simulation](../decisions/catalog-simulation.md).

**Tests.** `PutBackStoreTest`: `dropOfAMinorityWaitsWhateverItsFileTime`, `forkedNodeWaitsUntilItAdoptsTheStore` and `detectedPutBackFencesTheSendersOnce`. `CatalogComparisonTest`, `DescribedHistoryTest`.

**Cost.** An operator repeats a late node's DDL, and restarts the senders.
