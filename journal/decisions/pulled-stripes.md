# Nodes pull a scan's stripes

## Problem

A scan needed every node, and a long fragment never moved. On 24 machines the node with the most steal therefore set every query's time, and queued up work while its sources' other replicas were idle.

## Options

| Design | Verdict |
| --- | --- |
| One fragment per node, which claims stripes from the gateway as it goes | One partial result per node, but a paused node holds all stripes that it has finished, and none can run twice. Not built. |
| Static shares by each node's reported speed | Steal changes within a query, and a node without work cannot measure itself. Not built. |
| Many small ordinary fragments, which the gateway hands out as others end | Chosen. Failover, hedging and the messages stay as they are, so it also works beside release 0.6.0. |

A node has eight pieces and runs two units at a time, each of a quarter of its remaining pieces. That is six fragments instead of one. Three rules bound what this costs:

- A unit takes at least 8 ms of CPU time, 50 ns for each byte of broadcast input, and 400 ns for each row that an earlier unit returned. The completed units correct the prediction.
- Owners take pieces from the front and others from the back, so only the same few are cached twice. Before, a long scan went to whichever replica had applied the snapshot first, so both cached all columns.
- A late unit is repeated only on a node that has nothing left of the query. Otherwise a saturated cluster would repeat everything.

The gateway's own share runs as a fragment too, because rows that it has pushed into the consumer cannot be taken back.

## What does not move

- A fragment with an exchange needs all its nodes to the end. It avoids nodes on which a third of the fragments are late, which probes and dashboards reveal within a few queries.
- A scan that streams its rows, or ends at a `LIMIT`, keeps its nodes.
- A join within each source moves as whole sources, since each piece of the probe table would repeat the build.
- A cached aggregate's scan is only hedged. Its partial results are useful only on a replica that has all of a source's.

## Checks

`PulledScanTest` loses a replica or a worker at a seeded message, in 24 runs, with and without a disconnection, and requires each row once.
