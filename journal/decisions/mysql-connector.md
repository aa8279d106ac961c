# The MySQL connector

## Problem

MySQL has no exported snapshot, no slot, no ids for tables or columns, and a position of any length. Its DDL is SQL text. [The manual](../../docs/mysql.md) has the behavior.

## Decisions

| Question | Chosen | Not chosen, and not built |
| --- | --- | --- |
| Client | Debezium's binlog library for authentication, commands, GTID events and binary JSON. Packets and row images are parsed in one reused buffer. | Connector/J is GPL. The library's row decoder boxes every value, and its table map decodes enum labels without their character set. |
| Watermark | The clock, then the log's file and position. Of 3,623 such fences beside four writers, none missed a commit. | The same statement's GTID set missed one in 1,236, and the reverse order in 494. A heartbeat table needs write access. |
| Position | The offset counts consecutive GTIDs after a stored set. The fingerprint is the last commit's original timestamp, which replication keeps. | The server's check of the set accepts a replica that lacks a transaction, and a restored copy that has reused its GTIDs. |
| Load | One short statement per key range, then an idempotent replay | One snapshot per table holds a metadata lock, so a waiting `ALTER` blocks all writers, and it cannot be shared by connections without a global lock. |
| Replay in a load | A delete and an insert. A missed delete is no anomaly while its table loads. | An update as an upsert fails the table if it omits a column that only another shard has. |
| Definitions | An interpreter of the DDL that provably keeps rows. All other DDL reloads, with a reading of `information_schema`. | Readings alone are ahead of the stream, so two quick migrations would reload a large table. A full grammar would still not know which statements change rows. |
| When does a reading count? | Once the stream has passed a later fence with no DDL on that table. Each load, each DDL and a 10 s timer take one, and each table map is compared too. | Adopting it at once would apply the DDL in between twice. |
| DDL and crashes | The log saves the new definitions before the catalog follows them. | Offsets in the bindings, as [first planned](connector-runtime.md), need a catalog field. |
| Prepared XA rows | Memory, and otherwise the binary log again | Storing them costs an object write per transaction, and misses those prepared before the source. |
| `0000-00-00` | `-infinity` keeps the order, and differs from NULL. | Failing the table would exclude many old schemas. |

## Development figures

One run, with MySQL 8.4 (no syncs) and three nodes of 2 GiB on four cores of a busy machine, and a table of 2 million rows with 7 columns. The load took 11.5 s.
At 73,000 updates a second in transactions of 20, for 20 s, a sampled snapshot was 12 ms old at the median and 27 ms at p99. The connector's threads used 2.5 CPU seconds
per million changes. The first 10 s, which compile the code, had a p99 of 107 ms. Four shards and 292,000 changes a second were not run.

With a log file of about 250 MB, a killed leader made the snapshot 1,245 ms old (one kill), because the server scanned the file for the GTID set. With a stored
and verified file position, three kills cost 747, 262 and 280 ms. That position is a separate object, because a write of the state every 16 MiB would stall the stream.

The stream woke for each transaction, although only a fence makes one visible. It now pauses until a fence is ahead of it, for at most 4 ms. At 8,000 changes a second on a busy machine, in one run each,
its wake-ups fell from 820 to 267 a second, its socket reads from 101 to 47 profile samples, and the whole thread from 276 to 226. The median lag was 8.4 ms before and 9.8 after.

That thread is a twentieth of the nodes' CPU time there. The rest hardly depends on the rate: the log's loop and writes 0.37 cores, the JIT 0.23 after a minute, and the 200 probes a second 0.23.
A quarter of the probes' samples built the stack trace of an overflow in `extract(epoch FROM ...) * 1000000`; without it, they fell from 921 to 588.

## Wrong guesses

- A `bigint unsigned` below 2^63 was passed as a long to a `numeric(20,0)`, which is stored as bytes. The test of extreme values found it.
- A stream from a stored file position repeats the file's first event with its old offset, which read as a jump of 4 GiB. The random test found it.
- A new table appeared only at the next 10 s reading, because its reading was requested before the position passed the DDL. Tests that wait for an answer could not notice.
- Backups listed the connectors' states by the one prefix `postgres/`.

## Not done

A gh-ost cut-over reloads the table, although the stream has carried the new table's rows.
