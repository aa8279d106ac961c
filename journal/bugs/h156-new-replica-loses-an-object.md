# H156: the leader deleted an object that a new replica had open

**Found by** the simulator, with seed 241393 at ca0f0b0f, as the only failure of 16,550 seeds. It has no script.

**How it showed.** A cursor's read failed, because a `.rewrite` object of its pin was missing from the store.

**Cause.** A move made the member with only the log a replica. It restored a checkpoint and opened the object while the leader still had the
previous catalog. The leader asked only the serving nodes of its own catalog to release the garbage, and a reader registers only every 2 s.
A release also outlived the process that had granted it, for as long as the request waited for another node.

**Fix.** The leader asks every member of its placement and every voter, since only a member can restore. It asks a node again whose connection has closed.

**Rejected.** Registering before the restore is a race too, unless the restore waits for a reply, which 0.3.0 does not send.

**Two more cases**, found by reading and then reproduced in the simulator:

| Case | Fix |
| --- | --- |
| A member started with an outdated log after the last reply, and restored a checkpoint whose deletion was in flight. | It restores only once its log has everything that was committed before its start. |
| A node that had been down for 2 minutes restored before its first reply, while the leader still deleted without it. | The timeout starts again when the log's leader first hears from a new process, which precedes that one's confirmation. |

Keeping the early restore, and discarding it if its checkpoint proves outdated, would restore twice after any longer downtime.

**Tests.** `UnknownReaderTest`.

**Cost.** One more request for each checkpoint. A node that is down now delays deletion by up to 2 minutes also for the sources of which it has only the log.
A rejoining replica no longer restores while its log catches up, but it restores the newest checkpoint and replays less.
