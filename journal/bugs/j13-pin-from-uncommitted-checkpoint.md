# J13 (H491): a pin was restored from an uncommitted checkpoint

The simulator's seeds 5021375 and 5186447 failed `REFERENCED_OBJECTS_ARE_READABLE`, and 84,750 others passed. The first guess, a lost data file that needs
a reload, was wrong: in one seed the file was never deleted. `storage/late_checkpoint_hides_pinned_one.py` then showed it on real processes, as a false `XX001`.

A deposed uploader completed a manifest that no log entry committed, after its successor had listed one of its files as garbage. A new replica restored a pin
from the newest complete manifest in the store, which was that one, and cached the result. The collector also counted it as the pin's checkpoint, and deleted the committed one.

| Option | Result |
| --- | --- |
| Retain every manifest with a pinned timestamp, and skip one with an object that this node has released | Both seeds and the script pass, with no format change. A restarted node has forgotten its releases, and still opens the uncommitted manifest. Kept for manifests from below feature level 3. |
| Each manifest names its committed predecessors | Chosen. A replica knows them from its restored manifest and the entries that it replays (`CommittedCheckpoints`). |
| Name only the previous manifest | Not built: the collector deletes the manifests between two retained ones. |
| Prune the names by reading each manifest at each checkpoint | Not built: it costs a request per retained checkpoint. The collector's listing prunes them with none. |

A manifest after a replica's last replayed commit may yet be committed, and its predecessor may already be deleted. So if only such a manifest has the snapshot,
the restore is retried, instead of reporting the snapshot as discarded.

A restored pin with an unreadable table now expires a second after its first read. It cannot be dropped at once, because a restore is asynchronous: the query would
get neither its error nor the other tables.

Tests: `PinnedCheckpointTest` and `RestoredPinsTest.checkpointWithAnUnreadableTableIsRestoredAgain`.
