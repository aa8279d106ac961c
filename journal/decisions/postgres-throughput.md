# Throughput and lag with real PostgreSQL shards

The target is a p99 lag under 50 ms at 73,000 changes/s per shard. It is not met; docs/postgres.md has the results.

## The WAL sender is the limit

PostgreSQL 18 decodes a change in 2.3 µs, and needs 13 µs to decode and send it, because it writes each message as a packet.
Over loopback a sender reaches 14 MB/s. While the receive window is closed, the kernel merges its writes, and it reaches 26 to
31 MB/s. So the first design kept a small window, and polled until that was full or the sender paused. Catching up rose from
61,000-77,000 to 92,000-130,000 changes/s on 4 busy cores.

| Receive window, 4 shards on 4 machines, 3 ms round trips | Lag p50 | p99 |
| --- | --- | --- |
| The kernel's | 50 ms | 218 ms |
| 0.033 bytes per nanosecond of round trip | 29 ms | 437 ms |
| 0.05 | 28 ms | 65 ms |
| At most 5 polls per read instead of 24 | 35 ms | 134 ms |

These are single runs of 30 to 40 s, so their p99 is noisy, and all had the early flush below. Its final window started at 0.07
and grew while the stream was behind. With it, 12 shards on several machines had a p50 of 123 ms and a p99 of 495 ms over 10
minutes, at 7.6 CPU seconds per million. With 4 shards there, a stall cost 946 ms and a killed node 640 ms.

## Pacing by send times

Polling closed the window only once a backlog existed. With four local shards every WAL sender used a whole core, and the kernel
dropped 1,030 packets from full receive queues in a minute. `StreamPacer` instead pauses after each heartbeat, until 11 ms after the
server sent it. The receive buffer is 16 KiB on a fast link, so most of the next burst is written to a closed window.

| 4 local shards at 73,000 changes/s, 25 s, WAL in memory | Lag p50 | p99 | Cores of 4 WAL senders | Drops | CPU s per million |
| --- | --- | --- | --- | --- | --- |
| Polling, heartbeats every 5 ms | 754 ms | 1,118 ms | 4.04 | 1,030 | 13.6 |
| Pacing, aligned heartbeats every 10 ms | 18 ms | 54 ms | 2.39 | 4 | 12.8 |

These are single runs, in which the host withheld 0.4 and 0.9 cores. The pacing, the interval and the alignment were not measured
separately. At a round trip of 3 ms the buffer is 180 kB, which is more than a burst, so pacing should help there only while the
sender catches up. That was not measured.

The nodes' CPU time in the second run, in hundredths of a core, of which the target allows 175:

| Stream | JIT | Log and its writer | Queries, sessions and their network | Replay | Storage | Heartbeats |
| --- | --- | --- | --- | --- | --- | --- |
| 69 | 65 | 71 | 85 | 41 | 11 | 8 |

In a profile of one shard, socket reads took 37% of the stream's thread and parsing values 17%, so a faster parser would gain little.

## Takeover

Members polled for the leadership every 100 ms, and now wait for it. The new leader also reads the publication while the server
decodes up to the saved position. The phases, in milliseconds:

| Fault | Election | Connections | Ending the old sender | Reaching the saved position | Catalog | Highest lag |
| --- | --- | --- | --- | --- | --- | --- |
| Stall | 385 | 43 | 44 | 171 | 40 | 711 |
| Kill | 77 | 40 | 1 | 131 | 29 | 316 |

## Rejected

- pgoutput's binary format saves only 7%.
- Flushing each batch to the log before the next heartbeat: its commits advanced the watermark past DDL that only the heartbeat
  reports. The seeded test failed in 1 of 1,000 sequences.

## Open

- With 12 shards, heartbeats reach the connector 25 to 70 ms late on average, with gaps of 100 to 400 ms. The writers, two WAL
  senders and the test network's tunnel, about a core, share each source machine. The cause is not isolated, and the run was not repeated with pacing.
- What sets the remaining tail of four local shards is not isolated.
- A planned restart still reconnects: a slot has one reader, so the next leader cannot open its stream early. One shard at 4,000 changes a second, on 4 cores of a saturated machine, reached
  535 ms after a kill, and 287, 1,377 and 195 ms during the three nodes' planned restarts. That run shows little beyond the absence of wrong answers among 39,979.
- With two shards at 20,000 changes a second, a minute after the start, the stream's threads had 7% of the nodes' profile samples, the JIT 32%, queries 23%, the log 10% and replay 8%.
  So the CPU target depends little on the connector.
