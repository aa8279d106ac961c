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

## The S3 cache

Storage maps whole files, so the cache holds whole objects and cannot evict one that is mapped. A node's disk must
therefore hold the files of its serving replicas, and a new replica downloads them before it serves. Fetching blocks on
demand into sparse files would lift the second limit; it was not built.
