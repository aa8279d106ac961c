# Three leads that showed no bug

Independent tests had left these cases without a run. The scripts are in `tools/repro`, and use three nodes.

| Case | Script | Result |
| --- | --- | --- |
| [H220](h220-added-columns-expand-a-batch.md) with senders whose older batches are accepted | `clients/stale_client_batches_are_replayed.py` | After 1,000 added columns, the Java client's 30,955 rows and the 1,000,000 of `source load` were exact, also after a kill of all `1g` nodes. No heap was exhausted. |
| A fragment fails after 1 GiB | `sql/large_fragment_failover.py` | Each of 160,000 rows arrived once, after a kill and after a pause. |
| Trino under node faults | `clients/trino_fault_history.py`, seed 1 | All 85 answers were exact through seven kills and three pauses. No query failed, so the error path of a split is not covered. |
