# No timer on the path of a change

## Problem

A trace of single batches in 0.6.0 showed that timers caused most of the lag, and the disk little. The sender deferred a batch while the last one was unsaved, which turned a
tick of 4 ms into 8 or 12. The sender's loop slept for up to 1 ms, and the log thread for 0.5 to 1 ms at each of four hand-offs. The stages in `system.sources` hid that, because they
charged the interval between two batches to the stage that the second one was in.

## Changes

| Timer | Now |
| --- | --- |
| Deferral while a batch is unsaved | Deferral while four are, or [with many sources](many-sources.md) |
| The sender's tick of 1 ms, which an acknowledgement also used up | A frame leaves at once. |
| The log thread's cycle of 0.5 to 1 ms | None |
| Relays for any queue on the way to the log thread | A member subtracts a poll's wait inside the node from its round trip. Senders of 0.6.0 gain too. |

Twice as many batches then reach the nodes, so each must cost less.

- **A short path.** A replica's listener ran about five times for each batch, and checked its state, horizon, errors and memory each time. A batch, a sync, a notice and the end of a replay
  now run only the part that moves entries. Any other input, a backlog, or an entry that is not a complete batch runs the whole listener, as does the heartbeat interval.
- **Heartbeats** are applied by the log thread while the store is idle. They wake no thread and touch no table.

A trace now describes the batch that the gateway is waiting for, so the interval before it counts for the sender.

## Measurements

These are steering runs of 15 s on 7 cores of a busy machine, with 3 million rows and only the probes. The clients had one core.

| Sources, changes a second | Build | Lag p50; p99, ms | Node cores | Log threads | Replay |
| --- | --- | --- | --- | --- | --- |
| 12, 600,000 | 0.6.0, on an idle machine | 10.6; 21 | 2.6 | | |
| | Without timers | 6.2; 48 | 3.5 | 0.88 | 0.89 |
| 48, 200,000 | 0.6.0 | 11.6; 19 | 2.9 | 0.73 | 0.63 |
| | Without timers | 9.0; 27 | 4.4 | 1.20 | 1.04 |
| | Also the short path | 8.6; 23 | 4.5 | 1.02 | 1.11 |

The tails follow the machine's other load. The listener's share of the log thread fell from 47% to 33%.

## Pacing under load did not pay

The first build, 5f89dba0, kept two short timers: the log thread spaced its cycles by up to 1 ms from a fifth of a core on, and frames were 250 µs apart. The guess was that each
saves wake-ups. These are single runs of 30 s on 32 quiet cores, with 50 million rows, 48 sources, all clients and 3.5 million changes a second.

| Variant | Lag p50; p99, ms | CPU seconds per million | Sender; network; admission; sync; replay; report, ms |
| --- | --- | --- | --- |
| Both timers | 9.2; 20.0 | 3.68 | 4.3; 1.4; 1.0; 1.9; 0.8; 0.7 |
| No pacing of the log thread | 7.2; 15.8 | 3.70 | 3.6; 1.4; 0.9; 1.2; 0.7; 0.5 |
| No gap between frames | 8.2; 16.6 | 3.67 | 4.1; 0.8; 0.7; 1.9; 0.8; 0.7 |

Neither saved any CPU time, because a busy thread already takes many inputs at once. Both are gone.
