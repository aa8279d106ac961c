# Failover of a running query

## Problem

A 40-minute scan must continue on another replica at the same snapshot, with no row repeated or missing. Replicas hold
the same rows but in different row groups, and a parallel scan outputs them in no fixed order.

## Options

Only the last two were built.

| Option | Drawback |
| --- | --- |
| Remember a hash of each delivered row | Memory grows with the result |
| Acknowledge row id ranges, and exclude them in the next scan | Every operator must carry row ids, and a morsel's rows must be held until it ends |
| Hold a fragment's rows until it completes | The first row of `SELECT *` waits for the last |
| Deliver each source in row id order, and count | Works only for scans, filters and projections |

Row ids are equal on all replicas, so for a plain scan one counter per source is the whole state. Everything else is held
until it completes. That is nearly always a partial aggregate or a top-N, which is small and arrives at the end anyway.

The new replica scans and discards the rows that were already delivered, so resuming costs up to one source's scan.

## What went wrong

- The first ordered scan held each morsel's output until the earlier morsels were done. A morsel has up to 262,144 rows,
  and each thread could hold two, which is gigabytes for wide rows. Now the first morsel streams, and the others share
  512 KiB.
- A 4 MiB window per node for each of 600 idle cursors exceeds a default heap. The window now starts at 256 KiB and grows
  only if the gateway can reserve it.
- When a `LIMIT` is satisfied, it interrupts the other threads. One of them may be delivering rows that it has already
  counted, so the limit ends the pipeline only when all counted rows are delivered.

## Detecting a paused node

A killed node closes its connections, but a paused one does not. The gateway polls each fragment every 100 ms, and the
node's network thread answers with a numbered result message. That one exchange renews the fragment's lease, repeats a
lost credit, flushes buffered rows and reveals a lost message. Timeouts count timer ticks and not time, so that a gateway
that was itself paused does not blame the others. Any message from a node counts as an answer, because a poll's answer
can queue behind another query's results.

Leases cost two messages per node and a pin on every replica. Short queries skip them and rely on the horizon's grace
period. If a horizon does pass the snapshot first, the query starts again at a new one, with leases.

## A node that rejoins

Fault runs at commit 22e13df gave no wrong answer, and gaps of 170 to 375 ms at a kill and 650 ms at a pause. We had not
expected the worst gap to come at the end of the fault: every gateway sent fragments to the restarted node at once, its code
was still interpreted, and all queries stalled for 1.8 to 2.5 s. Avoiding the node for a while is not enough, because only
queries warm it. Gateways therefore send it copies of fragments and discard the results, which also fills its aggregate cache.

## Pins after a restart

A restarted replica cannot take over a lease. It restores the newest checkpoint, whose files no longer hold the rows that died before
it. Every lease would have to keep an older checkpoint, its files and the log since then, for as long as a cursor is open. That was not
built, so a rolling restart still ends a cursor or a transaction that outlives the restarts of both replicas.
