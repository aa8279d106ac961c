# One platform thread per SQL connection

## Problem

A node serves hundreds of mostly idle connections. A few of them run the probes and dashboards whose latency counts
against the 50 ms limit, while others export millions of rows. Formatting those rows runs on the connection's thread: in a
profile of `SELECT *` over 500,000 rows of 8 columns, it took 82% of the node's CPU, and the scan 6%.

## Options

The code is the same blocking code in all three. Netty was not built: planning, DDL and formatting block or compute for
long, so they would need a second thread and one more hand-off per query.

One node on 3 cores of the shared 32-core machine, whose load average was 43 to 81, so only the ratios mean much. Six
pgbench clients ran the export in a loop. One more ran `SELECT count(*)` on a 3-row table in a closed loop
(`pgbench -M prepared -l`). Two runs of 6 s each:

| Option | Short query p50, ms | p99, ms | Short queries/s | Exports/s |
| --- | --- | --- | --- | --- |
| Virtual threads | 11.1; 0.58 | 247; 159 | 35; 77 | 5.6; 7.3 |
| Platform threads | 0.06; 0.07 | 13.9; 14.1 | 1,482; 1,085 | 5.8; 4.9 |
| Platform threads, nice 10 after 100,000 rows | 0.08; 0.07 | **3.8; 3.1** | 5,167; 5,789 | 5.4; 4.7 |

Virtual threads are not preempted. An export to a fast client rarely blocks, so three of them occupy all three carriers,
and every other connection waits.

The first guess was that 600 platform threads would cost too much memory. With 600 connections the node's anonymous
memory was 501 and 494 MB, against 477 MB with virtual threads. They did start slower: at 2,000 queries/s the first 6 s
after connecting averaged 22 and 8 ms per query, against 1 ms with virtual threads. A later run of 12 s on the same node
averaged 0.53 ms. The cause of that start was not isolated.

## Choice

Platform threads, lowered in priority once a reply passes 100,000 rows. An unprivileged process cannot raise a priority
again, so the connection keeps it.

A reply is one `write`. Statement timeouts are one pass over the sessions every 10 ms, because scheduling a timer for each
statement would wake the timer's thread each time. A blocked thread cannot see its client disconnect, so once a second a
monitor looks for the end of the stream on connections whose statement has run for over a second.

## A failure: unbounded syntax trees

Messages were limited to 16 MiB, which seemed enough. A 15 MB `IN` list then ended its connection on a node with 280 MB of
heap, the heap that replay also uses: tokens and syntax trees are tens of times larger than their text. Sessions now
reserve an estimate per token from a node-wide pool before parsing, and are refused with `53200`. Requests of up to 8 KiB
are not counted while they run, and each session has 64 KiB of its own, so a full pool does not stop dashboards.
