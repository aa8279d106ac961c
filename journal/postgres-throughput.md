# Throughput and lag with real PostgreSQL shards

The target is a p99 lag under 50 ms at 73,000 changes/s per shard. It is not met; docs/postgres.md has the results.

## The WAL sender is the limit

PostgreSQL 18 decodes a change in 2.3 µs, and needs 13 µs to decode and send it, because it writes each message as a packet.
Over loopback a sender reaches 14 MB/s. While the receive window is closed, the kernel merges its writes, and it reaches 26 to
31 MB/s. So `BatchingSocket` keeps a small window, and reads when that is full or the sender pauses. Catching up rose from
61,000-77,000 to 92,000-130,000 changes/s on 4 busy cores.

| Receive window, 4 shards on 4 machines, 3 ms round trips | Lag p50 | p99 |
| --- | --- | --- |
| The kernel's | 50 ms | 218 ms |
| 0.033 bytes per nanosecond of round trip | 29 ms | 437 ms |
| 0.05 | 28 ms | 65 ms |
| At most 5 polls per read instead of 24 | 35 ms | 134 ms |

These are single runs of 30 to 40 s, so their p99 is noisy, and all had the early flush below. The final window starts at 0.07
and grows while the stream is behind.

## Rejected

- pgoutput's binary format saves only 7%.
- Flushing each batch to the log before the next heartbeat: its commits advanced the watermark past DDL that only the heartbeat
  reports. The seeded test failed in 1 of 1,000 sequences.

## Open

- With 12 shards, heartbeats reach the connector 25 to 70 ms late on average, with gaps of 100 to 400 ms. The writers, two WAL
  senders and the test network's tunnel, about a core, share each source machine. The cause is not isolated.
- A sender catches up at less than twice the target rate, so an outage takes longer than its own length to drain.
