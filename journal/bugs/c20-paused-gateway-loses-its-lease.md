# C20: a gateway's pause of over two minutes ended its snapshots

**Found by** an independent test of the log: `tools/repro/log/paused_gateway_loses_lease.py`.

**How it showed.** After a pause of 150 s, a transaction failed with `40001`.

**Cause.** The balancer removed a silent node without replicas from the catalog, which ends its leases.

**Fix.** The balancer keeps a node that holds a durable lease, unless an operator has drained it.

**Rejected.** A longer timeout only moves the limit. Silence cannot tell a paused machine from one without power, so the latter's leases stay until it returns,
is drained, or a disk is nearly full.

**Test.** `SilentGatewayTest`.

**Cost.** A dead gateway with an open transaction stays in `system.nodes` and retains files until it is drained. The other documented ends of a running query
remain: a partition in a lease's first 500 ms followed by a replica's failure, and a failure after 1 GiB of a fragment that is not a scan.
