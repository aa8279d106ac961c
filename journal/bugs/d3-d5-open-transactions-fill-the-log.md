# D3, D5 and the nodes' part of D6: open transactions filled the log

Found by independent tests of the log and of its limits. With `log_budget = "512m"`, every source stopped without an error:

| Bug | Trigger | Script in `tools/repro` |
| --- | --- | --- |
| D3 | Three PostgreSQL shards commit 250 MiB each | `stress/postgres_transactions_deadlock_log.py` |
| D5 | One transaction of 600 MiB, or two of 70% of the budget | `stress/transaction_above_log_budget.py`, `log/concurrent_transactions_fill_log.py` |
| D6 | One transaction in more batches than the heap has room for headers | `log/streamed_transaction_fills_log.py` |

## Cause

A checkpoint cuts only between transactions, so the entries of an open one stay until it ends, and a full log refused the batches that
would end it. For a remote sender, the leader abandoned the transaction after 2 s, and the sender repeated it into the same state. For a
connector, nothing happened.

## Fix

The entries of open transactions no longer count against `log_budget` (`LogSpace`). A transaction's own growth thus never fills the
log, and whatever else fills it can be checkpointed. If a Checkpoint or Assign uploader entry lies inside the transaction, replay cannot
reach it, so the source's earlier entries count as pinned too. So do those of a source without a leader.

The disk and the entry count stay strict. At them, `TransactionArbiter` keeps the largest transaction, and has the others abandoned and
deferred until it ends. One that does not fit alone fails with `53100` or `54000`. The verdicts travel as member flags, which 0.3.0
ignores, because the leader is often not the node that is short of space. `StallMonitor` reports each wait in `system.sources.error`.

## Designs that were rejected by reasoning

- **Letting one chosen transaction exceed the budget.** All other sources would wait for its sender, for ever if that is idle.
- **Exempting every batch of a source that is inside a transaction.** A sender that cuts batches by size is always inside one, and would
  never feel backpressure.
- **Refusing a transaction the first time that the disk is full.** Another program may have filled it. The second attempt starts only once
  there is room, so it tells the two cases apart.
- **Acting only on a majority's verdict.** The members with more space would relay to the first full one until its disk had no room for the
  entry that commits a checkpoint. Beyond the budget, one member therefore stops the transaction.

## Tests

`FullLogTest`, with remote senders and connectors, and `SimulationTest.everySourceSavesUnderLogPressure`.

## Cost

`log_budget` is soft: the log can reach the budget plus three times the open transactions, within the disk's reserve. After a transaction
above the budget commits, the node's other senders wait until it is replayed and checkpointed. A transaction that exceeds the disk is
written twice before it is refused, and a PostgreSQL source tries it again with each new session.
