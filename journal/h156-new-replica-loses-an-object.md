# H156: the leader deleted an object that a new replica had open

**Found by** the simulator, with seed 241393 at ca0f0b0f, as the only failure of 16,550 seeds. It has no script.

**How it showed.** A cursor's read failed, because a `.rewrite` object of its pin was missing from the store.

**Cause.** A move made the member with only the log a replica. It restored a checkpoint and opened the object while the leader still had the
previous catalog. The leader asked only the serving nodes of its own catalog to release the garbage, and a reader registers only every 2 s.
A release also outlived the process that had granted it, for as long as the request waited for another node.

**Fix.** The leader asks every member of its placement and every voter, since only a member can restore. It asks a node again whose connection has closed.

**Rejected.** Registering before the restore is a race too, unless the restore waits for a reply, which 0.3.0 does not send.

**What remains.** By reading, a member that starts with an outdated log after the last reply, and opens an object before its deletion completes, still finds it
missing, and restores again. Restoring only after the log has caught up would exclude that, and would delay every rejoin. It was not tried.

**Tests.** `UnknownReaderTest`.

**Cost.** One more request for each checkpoint. A node that is down now delays deletion by up to 2 minutes also for the sources of which it has only the log.
