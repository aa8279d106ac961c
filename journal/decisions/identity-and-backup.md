# Identity, recovery and backup

## The problem

Faults inside the log were handled, but state around it was trusted. With all disks erased, three empty members elected a
leader and deleted the checkpoint. Three empty nodes could take a running cluster's ids. Removing the newest catalog object
made a table id be used twice. `recover-source` took the log of the node that it ran on. A node that died during a move left
the planner and the readiness check waiting for each other. Each was reproduced through public interfaces.

## Old catalog versions

| Option | Result |
| --- | --- |
| Keep all | 339 MB after 500 `CREATE TABLE` statements, and every old password |
| Delete them after a delay | A stale node finds no next version and creates it again. Rejected by reasoning. |
| Overwrite each with 8 bytes | Chosen: 1.4 MB after 500 tables of 20 columns. Put-if-absent stays exact, and a tombstone at the end proves that the newest version is missing. |

The store then has one copy of the catalog, so every node keeps one on its disk. Random ids of the last 256 versions tell
an older catalog from one with another history.

## Telling a replacement from a second cluster

An empty disk under an existing id is routine, so it cannot be refused. Connecting to the registered address fails exactly
where the mistake is likeliest: a second environment with the same host names. The probe therefore goes through the object
store. Silence cannot prove death, so a timeout only hands over the id: empty members still elect no leader, and the old
process stops. The cost is two reads a second per node, and 3 s for a start with a new disk.

## Recovery

A stopped survivor and a lost node look the same, and the two cases need opposite answers. So the command refuses until
the operator names the lost nodes, and only when they could hold a saved transaction alone. Starting from the checkpoint
without a command was rejected, because it drops acknowledged transactions. An epoch is a catalog id: a counter in the log
starts again at 1 when all logs are lost, and an old disk could then outrank the recovered source.

The simulator found one miss, in 3 of 800 seeds: a group that loses one of two voters while it adds a third has a
majority of three and still cannot commit, so the command skipped it as healthy.

## Placement

Readiness was one bit per node, so one stuck source stopped all planning. Reports are now per source. A first version called
a member ready as soon as three of the placement's nodes voted. `MembershipTest.lostNodeIsReplaced` failed: a dead fourth
voter was still in the group, and one more stop lost the quorum. Readiness now also waits for removals.

## The cut of a backup

A checkpoint answers only between its horizon and its watermark, about 0.5 s, and sources write theirs at random phases of
10 s. The newest checkpoints therefore have no timestamp in common. Copying log suffixes would tie backups to the log's
format. Instead the nodes hold their horizons until each source has written one more checkpoint, and the result is checked
against the manifests, so an expired hold costs a retry and never a wrong cut.

The command copies the objects, not the node: a directory then means the operator's machine, and the node needs neither
the backup's credentials nor the right to write to a path from a request.
