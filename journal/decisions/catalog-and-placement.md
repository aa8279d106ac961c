# The catalog and the balancer

## Problem

Nodes must agree on tables, sources and placement, with no central node on the data path or the failover path.

## Options

| Option | Assessment |
| --- | --- |
| A Raft group for the catalog | It needs its own bootstrap and membership, and would be lost with the nodes' disks. |
| etcd | A second system to operate. |
| Immutable versions in the object store, created with put-if-absent | Chosen. A node joins by naming the store. DDL costs one conditional put and fails during an outage of the store; ingest and failover do not use it. |

Polling alone made DDL on one node invisible on another for up to a second, so the writer announces each version and waits
for the reachable nodes. Some S3-compatible servers ignore `If-None-Match`, so each node tests it at start-up. A retried
conditional put is refused when its first attempt succeeded; the store then compares the content.

## Moves

The planner keeps no state between rounds. It adds a replica, and a later round removes the least suitable one once all
members have caught up, so a new balancer continues a move that another began. The risk of that design is oscillation.
`MovePlannerTest` runs 200 random clusters with zones and uneven weights to convergence.

Weights have fixed units (100,000 transactions/s, 16 GiB) instead of being relative to the mean. With relative weights,
the first source to load data would outweigh all the empty ones and push them to other nodes.

## Fixed pairs

Choosing each replica by load alone scatters them. A node's log messages to one peer share a packet, so more peers mean
more packets, and a query over all sources needs more nodes. A model of the placement gave these counts for 192 sources on
24 nodes:

| Rule for a new source | Log peers per node | Nodes that cover all sources |
| --- | --- | --- |
| The least loaded node for each role | 12.8 | 19 |
| Fixed triples | 2.0 | 16 |
| Fixed serving pairs, and a log on an earlier partner with no more load | 4.5 | 12 |
| The same, but that partner may have one log more (chosen) | 2.8 | 12 |

On 12 machines at 4 M changes/s, pairs cut a node's packets from about 14,000 to 12,000 a second. We expected lower lag too,
and were wrong: p99 per 10 s was 53 to 64 ms before and 54 to 69 ms after, in one run each. Pairs stay for the smaller
cover. Their cost is that one node inherits all the leaderships and queries of its failed partner. The balancer does not
preserve pairs when it moves replicas.

## Lag while replicas move

Growing from 6 to 9 nodes had a p99 lag of 271 ms in version 0.1.0.

| Cause | Evidence | Change |
| --- | --- | --- |
| A restore downloaded its objects one by one, and restarted when a short-lived one had been deleted | A round of moves took 43 s, with `NoSuchFileException` on two of the new nodes | Restores are parallel and fetch columns on demand. |
| A node led sources before it had compiled its code | Not measured by itself | It becomes a preferred leader after serving for 20 s. Queries move with the leadership. |
| The successor of a transfer loaded the new placement during its election, and discarded the ballot | One source stalled for 640 ms, which made that minute's p99 188 ms. In the simulator, 1 of 30 such moves stalled for 665 ms. | The ballot survives, and gains the new members. |

## Traffic that grew with the square of the node count

The catalog costs each node one GET a second and one per version, and the balancer exchanges two messages with each node a
second. On 100 nodes, `CREATE SOURCE` took about 0.2 s, because every node loads the new version. The watermark exchange
was the quadratic part. With all 100 nodes as gateways, each polled all others ten times a second, and 2-core nodes
were saturated at 7,800 packets a second: median lag 305 ms, and 23% of the probes failed.

Now a peer whose changes arrive is polled at most every 600 ms, and the pause between reports follows the node count instead
of the subscriber count. With 25 gateways, median lag was 115 ms and 2% of the probes failed. That run changed the code and the
gateway count together, so the gain of each is unknown. The exchange is still all-to-all, with a bounded rate and so a
delay that grows with the cluster. Relaying along the rows and columns of a grid would cut a node's 99 messages per round to 18, for
one more hop; it was not built.
