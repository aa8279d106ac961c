# Leases and catalog versions

## Problem

A cursor failed with `40001` or `58030` after a 40 s pause of its gateway, or after a rolling restart. Its pins were sent
once a second without an answer, expired after 30 s, and lived only in the replicas' memory. Separately, a node that could not
reach the object store omitted a new source at a fresh snapshot.

## Keeping a snapshot across a restart

These were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| Hold the horizon at the oldest lease | One forgotten cursor stops all garbage collection, and continuous analyst scans make every flush write dead versions. |
| Keep the checkpoint before T, and replay the log up to T | It retains the log, whose budget causes backpressure. |
| Write a checkpoint from the pin | It uploads the retired write buffers again, once per cursor. |
| Chosen: hold the horizon at T until the next checkpoint, and keep that | A checkpoint already has all snapshots between its horizon and its watermark, so it costs no upload, and the hold lasts at most one interval. |

An aggregate or a sort returns nothing until it has read everything, so it starts again instead, and never holds the horizon.

A restarted replica must know the leases before it advances its horizon, and a paused gateway cannot tell it. So the leases
are a table that all nodes replicate, and a horizon is accepted only with that table. The checkpoint is opened on demand:
opening it for every lease at a start would multiply the restore by the number of idle cursors.

Only a refused connection shows that a gateway has ended. Each node decides that by itself. A shared verdict was rejected,
because one node behind a failed proxy would end the leases of all gateways.

## What the simulator found

Of 100 seeds, 35 fail without the horizon's wait for a checkpoint, 1 without the gateway's check of the catalog version, and 1
without the rule for joining sources. It also found that an uploader whose reads were zeroed took a leased checkpoint for
unrestorable, and deleted it. An unreadable manifest now stops deletion while a lease may need it.

## Catalog versions

Logging every version would make gateways wait for a catalog at each move of a replica, so the catalog has a second number,
the last version that changed a definition. Waiting for all serving replicas to load a version, in place of logging it, was
rejected: one dead node would block `CREATE SOURCE`.
