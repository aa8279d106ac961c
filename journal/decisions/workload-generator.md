# Workload generator and oracle

## Problem

The generator, the oracle and all clients get 8 of 32 cores. At 7 million changes a second, that is about 1 µs per change
for everything, and a dependent random load over 1 GiB costs 510 to 800 ns on this hardware. The generator must also pick
uniformly among hundreds of millions of live rows, and every answer must be checked at whatever microsecond the cluster
reports as its snapshot.

## Row state

Storing rows would take over 40 GB at the end of a headline run. Instead a row is 8 bytes, its number and the time of its
last change, and every column is a hash of one or both. That makes a row's status independent of its previous status,
which is unrealistic but gives the scans nothing to prune by.

| Selecting a live row | Outcome |
| --- | --- |
| An array by row number with tombstones, and rejection sampling | Rejected on paper: in a 40-minute soak at 3.5 M/s, 7% of the slots are live, so a selection is 14 dependent misses |
| One dense array with swap-remove | Rejected on paper: each delete of an old row moves the newest row out of the hot window |
| **A ring of the newest 500,000 rows and a dense array of the rest** | One miss per change, and no holes. Targets are planned 32 at a time so that the misses overlap. |

One core, 8 sources with 4.2 million rows each, 4 ms batches, on a shared machine (single runs):

| Collector | Generation only | With row values and the client's encoding |
| --- | --- | --- |
| ZGC | 143 to 193 ns per change | 532 to 740 ns |
| G1 | 154 ns | 551 ns |
| G1 with pre-touched huge pages | 96 ns | 599 ns |

A batch holds 26 bytes per change. Huge pages help the generator alone and vanish in the total, so they are not used.
The commands run with ZGC because a collector pause in the client process would count as lag.

## Sending on time

The generator's delay counts as lag, and it was most of the tail at 5 M/s ([lag-tail.md](lag-tail.md)).

| Change | Effect |
| --- | --- |
| Threads take over each other's due sources | With the next change, the p99 age of the slowest source when sent fell from 31 to 7 ms at 5 M/s. |
| The client collects rows by row, without a branch per column | One source on one core of a busy machine: 620 to 765 ns per change before, 460 to 565 after. The bytes are identical. |
| A source above 600,000 changes/s, or with bulk transactions, encodes on a second thread | At 1.5 M/s the two threads use 0.38 and 0.55 cores, and the p99 age when sent is 8.4 ms. One thread had fallen 1.4 s behind on a busy machine. |

Generating ahead of the schedule would hide more, but a real source cannot encode a transaction before its commit, so no
change is generated before its commit timestamp.

## The invariant

The first idea, `parcel_count` equal to all parcels of a hub, cannot be met: parcel inserts and deletes are 25% of all
changes and each would need a counter update, but the workload allows 10%. The counter therefore covers parcels with the
status `at_hub`, 12% of them. Those require 7.8% of all changes, and each required update cancels a planned one.

## The oracle

| Option | Outcome |
| --- | --- |
| Maintain each dashboard's result incrementally during the run | Rejected on paper: it costs generator time, needs a version per possible snapshot, and cannot serve `now()` or literals that never repeat |
| **Generate the log again after the run** | Costs nothing during the measurement, works for any timestamp, and lets a saved history be checked later |

A wrong answer is therefore reported only at the end of a run. To test the oracle itself, `bench --peer` runs every
template in DuckDB and PostgreSQL after the change stream and compares the rows. Both agreed with it, and PostgreSQL 18
also returned the same hash of all parcels.
