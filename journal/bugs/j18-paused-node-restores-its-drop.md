# J18: a node that was paused through a put-back applied its `DROP`

**Found by** a review of [J10](j10-file-time-orders-a-late-drop.md), and reproduced by `tools/repro/operator/paused_node_restores_its_drop.py`.

**How it showed.** A gateway dropped a table alone and was paused. An older store was put back, and the other nodes saved 1,000 more rows. The gateway resumed, and the table vanished.

**Cause.** Only a starting node compared its catalog with the store's. A running one had three ways around that:

| Path | Fix |
| --- | --- |
| `repairStore` took an older store for one that had lost an object. | A lost version leaves a tombstone or nothing, and a put-back leaves an intact older version. If the node's own version drops data of that, the node stops. Its next start goes through `StoreAdoption`. |
| Peers adopted any newer descendant of their catalog. | Each process announces a random id. A node notes the ids that it knew *before* it last saw its version in the store, and sends them with it. A receiver whose id is missing reads the store instead. |
| The collectors deleted the objects of a dropped source or writable table, or a list of garbage from before the pause. | They check the catalog against the store first, and list again if a pass has taken over 1 s. Found by reading the code. |

**Options for the peers' exchange.**

| Option | Result |
| --- | --- |
| Adopt a drop only from the store | Nodes without the store would stay behind a node that has it, after every commit to a writable table. |
| Trust a peer that has once had this process's version | Two paused nodes defeat it: the one without the drop becomes trusted, and then relays the other's. |
| The sender reads the store for each request | Correct, but adds a round trip and a read to every commit, and fails if the store goes down right after one. |
| Process ids, known before the commit | Chosen. It costs 8 bytes per node and message, and one read of the catalog per start of a peer. |

Below feature level 3 no ids are sent. A node then reads the store, and adopts a peer's version only while that fails.

**An independent test** then paused nodes after `DROP COLUMN`, a `DELETE` and discarded sequences, without a loss. But a late `RENAME` with a new table of the old name hid the rows that were saved since,
and a late `FINISH FORCE` ended the source. Both now count as drops (`CatalogComparisonTest`).

**Tests.** The script, also with `--source`, and `CatalogServiceTest.runningNodeDoesNotApplyItsDropToAStoreThatWasPutBack`.
