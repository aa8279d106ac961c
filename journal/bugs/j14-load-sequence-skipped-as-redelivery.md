# J14: a transaction was skipped as a redelivery of a load's sequence

`source load` takes the source's next sequences. If the sender then sent its own transaction with one of them, the cluster skipped it, and `ingest` exited 0.
Only a timestamp later than the load's was refused, as a reset. A test of the manual's sentence that the log "continues with S + 1" found it.

| Option | Result |
| --- | --- |
| Mark the load's epoch, and keep its sequences in the log's state | Chosen. They are atomic with the transactions, and follow them through snapshots, backups and recoveries, at 16 bytes per load. |
| Record them in the catalog | Not built: an interrupted load or a recovery would leave the catalog and the log in disagreement. |
| Recognize a load by `load_begin` | Not built: a sender's own log can have loads, and may redeliver them. |
| Let a load take no sequence | Not built: every sender that continues with S + 1 would get a gap. |

A check on the nodes alone is not enough. `ingest` omits a saved sequence whose rows no longer match the definitions, so the nodes never see it. The client
therefore receives the ranges when it opens the source, and checks each `begin`. The nodes' check covers earlier clients. A load is exempt, because it resends its
own transactions after a failover.

Above 1,024 ranges, the two oldest are merged. That refuses a very old redelivery, where forgetting a range could lose a transaction.
A load by an earlier command, or below feature level 3, is not recorded.

Tests: `LoadedSequenceRulesTest` and `IngestAfterLoadTest`.
